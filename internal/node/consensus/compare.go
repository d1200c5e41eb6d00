package consensus

import (
	"cmp"
	"slices"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
)

// A disk that release 0.1.0 stamped, and that has been moved since, may be this node's own or another's. If
// the others can commit, they confirm the node as usual. If not, it asks every other voter what it holds.
// Whatever this node signed and saw committed, another voter signed too, so the best of their logs has it.
// Whomever it voted for has entered that term, so the highest of their terms covers its votes.
//
// A signature of its last start may still be on its way, and the entry with it, so a voter that lacks the entry
// now may yet complete a certificate. So the node asks twice. The first answers give a term that is past all in
// which it can have signed. It moves the voters into that, and only their answers from there show the best log.

// A node whose last frames are damaged compares too. The others that signed with it may have lost the same frames, so
// their logs are no measure. Its counter knows how far it had got, and it takes no log for the best that falls short of that.
// The counter alone would do, but it may have been restored with the disk.

// Where nothing suggests that, the node goes by its counter alone, and asks nobody. It votes by the mark that the counter
// has kept, and counts once its log covers that.

// compares tells whether the node may be confirmed by a comparison.
func (c *Core) compares() bool { return c.config.Unproven || c.config.Lost != Extent{} }

// comparison is what a node with such a disk has learned from the other voters.
type comparison struct {
	sound      map[string]bool // by each voter that has answered
	term       uint64          // the highest
	best       campaign        // the best log
	countsFrom uint64          // the term from which answers count; 0 until all have answered once
	complete   bool
}

// soundDisk tells whether nothing shows this node's disk to be empty, damaged or old.
func (c *Core) soundDisk() bool { return c.standing.confirmed || c.config.Trusted || c.config.Unproven }

// heardLog takes a voter's accounts of its log since this start, up to the first from a sound disk.
func (c *Core) heardLog(from string, m *Message) {
	k := &c.standing.comparison
	if !c.compares() || c.config.ByMark || m.Nonce != c.config.Nonce || k.sound[from] {
		return
	}
	if m.Term < k.countsFrom {
		c.sayOutdated(from)
		return
	}
	if k.sound == nil {
		k.sound = map[string]bool{}
	}
	k.sound[from], k.term = m.Sound, max(k.term, m.Term)
	// An unsound voter cannot stand. Only an unproven node, which has no other measure, must wait for a log like its.
	if log := (campaign{lastTerm: m.LastTerm, size: m.Size}); log.compareLog(k.best) > 0 && (m.Sound || c.config.Unproven) {
		k.best = log
	}
}

// unheard returns the voters that a comparison still waits for.
func (c *Core) unheard() (names []string) {
	if !c.compares() || c.standing.confirmed || c.config.ByMark {
		return nil
	}
	k := &c.standing.comparison
	// Every majority must include two sound disks, since one of them may be in the wrong place.
	enough := !c.config.Unproven || !slices.ContainsFunc(setsOf(c.log.Roster()), func(set entry.NodeSet) bool {
		unsound := slices.DeleteFunc(governance.Names(set), func(name string) bool { return name == c.name || k.sound[name] })
		return len(unsound) > set.Majority()-2
	})
	for name := range c.otherVoters() {
		if sound, heard := k.sound[name]; !heard || !sound && !enough {
			names = append(names, name)
		}
	}
	return names
}

// confirmByComparison confirms the node once it has heard every voter, and its log is as good as any of theirs.
func (c *Core) confirmByComparison() {
	k := &c.standing.comparison
	if !c.compares() || c.standing.confirmed || len(c.unheard()) > 0 {
		return
	}
	by := "comparing its log with every other voter's"
	if lost := c.config.Lost; c.config.ByMark {
		if !k.complete && !c.clock.due(c.standing.ownDiskAt) {
			return
		}
		by, k.best = "the mark in its platform counter", campaign{lastTerm: lost.LastTerm, size: cmp.Or(lost.MarkSize, lost.Size)}
	} else if k.countsFrom == 0 {
		// A new term would depose a leader, who may well confirm this node without that.
		if c.leader() == "" && c.clock.due(c.standing.ownDiskAt) {
			k.countsFrom, k.sound, k.best = max(k.term, c.term)+1, nil, campaign{lastTerm: c.config.Lost.LastTerm, size: c.config.Lost.Size}
			c.enterTerm(k.countsFrom)
		}
		return
	}
	if !k.complete {
		if k.complete = true; k.term > c.term {
			c.enterTerm(k.term)
		}
		c.spendVote()
	}
	if c.ownCampaign().compareLog(k.best) >= 0 && c.regained() {
		c.confirm(by)
	}
}

// mayElect lets a node whose log is not the best help elect one that is. Only a leader can bring it up to that log.
func (c *Core) mayElect(other campaign) bool {
	k := &c.standing.comparison
	return k.complete && !c.standing.confirmed && c.standing.key != nil && other.compareLog(k.best) >= 0
}

// awaitsElector tells whether a follower has voted for this leader in that way, and is still catching up. Its replies do
// not count yet, but a new election would only begin that anew.
func (c *Core) awaitsElector(p *progress) bool {
	l := c.leading
	sameStart := p.link.greetedAt <= l.beganAt
	return l.electors.has(p.name) && sameStart && c.up(p) && !p.confirmed && c.clock.since(l.beganAt) < 10*c.timing.ElectionTimeout
}
