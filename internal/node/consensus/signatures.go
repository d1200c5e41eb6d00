package consensus

import (
	"slices"

	"tidewater.example/tidewater/entry"
)

// A voter's signature goes to the leader and, where the leader is far, to the voters near it. The leader passes
// on what each far region needs besides. So a follower commits one round trip after a write has left it, if its
// region and the leader's hold a majority between them.

// maxEarly bounds the checkpoints for which signatures wait. A node that lags by more commits on the leader's certificates.
const maxEarly = 1024

// mostFarAudience bounds the far voters to which a follower sends its signatures itself.
const mostFarAudience = 4

// tallying is a node's work on the signatures of the present term.
type tallying struct {
	ripe uint64 // the size of the newest checkpoint with a quorum of signatures

	// Signatures that came before their entries, by size. Within a term a size names one checkpoint.
	early     map[uint64][]entry.Signer
	earlyTerm uint64
}

// takeSignature takes one that was made in the present term. signs is what it is known to hold for, or nil.
func (c *Core) takeSignature(size uint64, signer entry.Signer, signs *awaited) {
	if size <= c.commit {
		return
	}
	if p := c.tail.at(size); p != nil && p.root.Term == c.term {
		c.addToTally(p, tallied{Signer: signer, checked: signs.is(p)})
		return
	}
	t := &c.tallying
	if t.early == nil || t.earlyTerm != c.term || len(t.early) == maxEarly {
		t.early, t.earlyTerm = map[uint64][]entry.Signer{}, c.term
	}
	if len(t.early[size]) < 2*entry.MaxVoters {
		t.early[size] = append(t.early[size], signer)
	}
}

// takeEarly tallies the signatures that have waited for a new checkpoint.
func (c *Core) takeEarly(p *checkpoint) {
	t := &c.tallying
	if t.earlyTerm != p.root.Term {
		return
	}
	for _, signer := range t.early[p.Size] {
		c.addToTally(p, tallied{Signer: signer})
	}
	delete(t.early, p.Size)
}

func (c *Core) onSignatures(m *Message) {
	for i, s := range m.Signatures {
		var signs *awaited
		if i == len(m.Signatures)-1 {
			signs = m.signs
		}
		c.takeSignature(s.Size, s.Signer, signs)
	}
}

// shareSignatures gives a follower's new signatures to the other followers that should have them.
func (c *Core) shareSignatures(signatures []Signed) {
	f := c.following
	if c.clock.now >= f.audienceUntil {
		f.audience, f.audienceUntil, f.audienceSize = c.audience(), c.clock.now+c.timing.Heartbeat, c.log.Size()
	}
	if len(f.audience) == 0 {
		return
	}
	m := &Message{Kind: KindSignatures, Signatures: signatures}
	for _, name := range f.audience {
		c.send(name, m)
	}
}

func (c *Core) audience() []string {
	if leader := c.following.leader; c.peers.far(leader) {
		return append(c.nearerThan(leader), c.shortOfQuorum()...)
	}
	return c.pastBusyLeader()
}

// pastBusyLeader returns the far voters, for a neighbour of a leader that needs some of them. A busy leader takes
// milliseconds to pass a signature on. It returns none if they are many, or if the load is light.
func (c *Core) pastBusyLeader() (names []string) {
	f := c.following
	const busyEntries = 500 // in a heartbeat's time
	if c.reach < leastFarTrip || c.log.Size() < f.audienceSize+busyEntries || c.clock.since(f.audienceUntil) > c.timing.Heartbeat {
		return nil
	}
	for name := range c.otherVoters() {
		if c.peers.link(name).up && c.peers.far(name) {
			names = append(names, name)
		}
	}
	if len(names) > mostFarAudience {
		return nil
	}
	return names
}

// shortOfQuorum returns the voters of third regions that make no quorum with the leader's. By way of the leader a
// signature would take longer to reach them. It returns none if they are many, since every voter sends to each.
func (c *Core) shortOfQuorum() (names []string) {
	leader, near := c.following.leader, c.nearerThan(c.following.leader)
	beside := func(name, other string) bool { return name == other || slices.Contains(c.near[other], name) }
	for name := range c.otherVoters() {
		if c.peers.link(name).up && !beside(name, leader) && !slices.Contains(near, name) &&
			!quorum(c.log.Roster(), func(signer string) bool { return beside(signer, leader) || beside(signer, name) }) {
			names = append(names, name)
		}
	}
	if len(names) > mostFarAudience {
		return nil
	}
	return names
}

// passSignatures is the leader's part. It comes after certify, since a certificate makes them needless.
func (c *Core) passSignatures() {
	grown := c.leading.grown
	for _, r := range c.leading.regions {
		var news []Signed
		for _, p := range grown {
			if p.Size > c.commit {
				news = p.newsFor(r, news)
			}
		}
		if len(news) > 0 && !r.choked() {
			c.leading.sendTogether(r, &Message{Kind: KindSignatures, Signatures: news[max(0, len(news)-maxSignatures):]}, func(_, _ *progress) {})
		}
	}
	for _, p := range grown {
		for i := range p.tally {
			p.tally[i].passed = true
		}
	}
	clear(grown)
	c.leading.grown = grown[:0]
}

// newsFor appends the signatures that a region should be sent now. They are of no use until they make a quorum
// with its own voters, so the first few go together. Each later one saves it the wait for a slow disk.
func (p *checkpoint) newsFor(r region, news []Signed) []Signed {
	enough := func(withNew bool) bool {
		return quorum(p.roster, func(name string) bool {
			return r.has(name) || slices.ContainsFunc(p.tally, func(e tallied) bool { return e.Node == name && (withNew || e.passed) })
		})
	}
	if !enough(true) {
		return news
	}
	begun := enough(false)
	for _, e := range p.tally {
		if !r.has(e.Node) && (!begun || !e.passed) {
			news = append(news, Signed{p.Size, e.Signer})
		}
	}
	return news
}
