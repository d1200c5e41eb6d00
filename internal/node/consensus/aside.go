package consensus

import (
	"cmp"
	"errors"
	"math"
	"slices"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/node/election"
)

// Some of a leader's entries may enter the log only together with later ones.
//
//   - Those that would replace a root entry. This node may have signed that, so it gives it up only for a log that ends in
//     a later term, or that is certified at least as far in the same term. It swaps them in one step. Otherwise a false
//     leader could strip saved writes from every log, and two crashes could leave nobody who can be elected.
//   - Those that are dated too late or find the tail full, but that the leader says are committed. A certificate must bear that out.
//
// They wait in memory, and are acknowledged as received, so that the stream goes on. A node that has no room for them fetches a snapshot.
// No snapshot holds an uncommitted tail, so there must be room for any tail that another voter can have taken: see tailFull.

var errNotCertified = errors.New("the certificate that came with it is not for these entries")

// yieldsToCertificate tells whether admit would have taken the unit, had it been certified.
func yieldsToCertificate(refusal Refusal, why error) bool {
	return refusal == RefusedForNow || errors.Is(why, errTailFull)
}

// aside is the entries that wait.
type aside struct {
	from             uint64     // the position of the first
	mark             entry.Mark // the one that they would replace, if any
	needsCertificate bool       // a later term does not let them in
	relayed          bool       // some came through another node

	units   []Unit
	entries uint64
	bytes   int // without the units that begin a term on a majority's votes
	// The ends of the first root entry of a later term than the mark, and of the first that is not below it; 0 until there is one.
	newTerm, level uint64
}

// end is the size of the log that the entries would make, or 0 if none wait.
func (a *aside) end() uint64 {
	if a == nil {
		return 0
	}
	return a.from + a.entries
}

func (a *aside) add(unit Unit) {
	parts := unit.Parts()
	a.units, a.entries = append(a.units, unit), a.entries+uint64(len(parts.Entries))
	if root := parts.Root; root != nil && root.Term > a.mark.Term {
		a.newTerm, a.level = cmp.Or(a.newTerm, a.end()), cmp.Or(a.level, a.end())
	} else if root != nil && root.Term == a.mark.Term && a.end() >= a.mark.Size {
		a.level = cmp.Or(a.level, a.end())
	}
}

// ripe splits the units into those that may now enter the log together, if any, and the rest. It returns the
// certificate only if they rest on it.
func (a *aside) ripe(offered *entry.Certificate) (ripe, rest []Unit, certificate *entry.Certificate) {
	through := a.newTerm
	if offered != nil && 0 < a.level && a.level <= offered.Size && offered.Size <= a.end() {
		through, certificate = offered.Size, offered
	} else if a.needsCertificate {
		through = 0
	}
	n := 0
	for size := a.from; size < through; n++ {
		size += uint64(len(a.units[n].Parts().Entries))
	}
	return a.units[:n], a.units[n:], certificate
}

func (c *Core) putAside(unit Unit, relayed bool) bool {
	f := c.following
	if relayed && f.aside.mark.Size > 0 { // only the leader itself may have a root entry replaced
		f.direct = true
		return false
	}
	if parts := unit.Parts(); !c.wonAt(f.aside.end(), parts.Election) {
		f.aside.bytes += sizeOf(parts.Entries)
	}
	f.aside.add(unit)
	if f.aside.relayed = f.aside.relayed || relayed; f.aside.bytes > c.limits.AsideBytes {
		f.aside, f.tooMuchAside = nil, true
	}
	return f.aside != nil
}

// wonAt tells whether a majority has voted for an election entry at that position. A full tail takes any number of those, so they
// must take no room aside. Each costs the leader a real election, since a vote signs the position, and a voter gives one in a term.
//
// The entry's own roster is not known before it is applied. But a set goes out of force only on a certificate, and the leader's
// log has none past the point where it parts from this one. So one of the sets at this log's tip has voted in each of its elections.
func (c *Core) wonAt(position uint64, e *entry.Election) bool {
	roster := c.log.Roster()
	return e != nil && e.Size == position && slices.ContainsFunc(setsOf(roster), func(set entry.NodeSet) bool {
		return majority(&set, func(name string) bool {
			i := slices.IndexFunc(e.Votes, func(vote entry.Vote) bool { return vote.Node == name })
			return i >= 0 && election.CheckVote(c.config.Ledger, e.Campaign, e.Votes[i], roster) == nil
		})
	})
}

// settleAside lets the waiting entries into the log, if an append has brought what they wait for. It is false if they are refused.
func (c *Core) settleAside(m *Message) bool {
	f := c.following
	for f.aside != nil {
		a := f.aside
		ripe, rest, certificate := a.ripe(m.Certificate)
		if len(ripe) == 0 {
			break
		}
		position, refusal, err := c.swapTail(a.from, ripe, certificate)
		if yieldsToCertificate(refusal, err) && position < f.leaderCommit {
			a.needsCertificate = true
			break
		}
		if f.aside = nil; err != nil {
			c.refuse(position, a.relayed || m.Origin != "", refusal, err)
			return false
		}
		if f.matchTo(position, a.relayed); !c.takeUnits(position, rest, a.relayed) {
			return false
		}
	}
	return true
}

// swapTail replaces the log from a position on with units, and commits them if there is a certificate. If any of that
// fails, it puts the old entries back. It returns the position that it got to.
func (c *Core) swapTail(from uint64, units []Unit, certificate *entry.Certificate) (position uint64, refusal Refusal, err error) {
	var old [][]byte
	if from < c.log.Size() {
		old, _ = c.log.Recent(from, c.log.Size(), math.MaxInt) // what is uncommitted is in memory
		c.truncate(from)
	}
	for i := 0; i < len(units) && err == nil; i++ {
		refusal, err = c.admit(units[i], false, certificate != nil)
	}
	position = c.log.Size()
	if err == nil && certificate != nil {
		if c.onCertificate(&Message{Certificate: certificate}); c.commit < position {
			position, refusal, err = from, RefusedInvalid, errNotCertified
		}
	}
	if err == nil {
		return position, NotRefused, nil
	}
	if from < c.log.Size() {
		c.truncate(from)
	}
	if len(old) > 0 {
		c.eventf("putting its own entries back from position %d", from)
	}
	for len(old) > 0 {
		n := entry.UnitLength(old[0])
		c.appendOwn(old[:n]...)
		old = old[n:]
	}
	return position, refusal, err
}
