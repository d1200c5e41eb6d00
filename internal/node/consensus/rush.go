package consensus

import (
	"cmp"
	"slices"
	"time"
)

// After an outage, the writes that piled up must commit within the same 2 s as any other. Commit needs only
// a quorum, and every further follower takes as much of the leader's uplink, and of any processor that it
// shares. So while that backlog drains the leader feeds a quorum and one voter to spare, and the rest wait.
// So does a snapshot point, which costs every node a flush and sets transfers going.
//
// Only the end of a stall begins such a rush, and it lasts a limited time. Under a lasting flood the rest
// would otherwise fall ever further behind, and be of no use when a node fails.

const (
	// longestRush outlasts the 2 s, or a drain that is a little late would slow to half its pace just then.
	longestRush = 4 * time.Second
	// A backlog is a request that has waited this long for its turn, or this long more than the distance
	// explains for its commit, with many others.
	backlogWait    = 50 * time.Millisecond
	backlogEntries = 2 * manyEntries
	// A follower that lacks this much would be busy with it for as long as a backlog takes to show.
	longCatchUp = 16 * manyEntries
)

// rush is the leader's watch for stalls and backlogs.
type rush struct {
	on        bool
	commit    uint64
	flowedAt  time.Duration // by Now.Elapsed, so that a pause counts: when commit last moved or had nothing to do
	resumedAt time.Duration // when the last stall ended
	backlogAt time.Duration // when one was last seen; 0 if none has been
}

// backlogShowsWithin is how long after a stall the clients may need to find the leader and hand over their writes.
func (c *Core) backlogShowsWithin() time.Duration { return 4*backlogWait + 2*c.reach }

// chooseWaiting marks the followers that are sent no entries for now.
func (c *Core) chooseWaiting() {
	l := c.leading
	rushing, backlog := c.watchRush()
	l.rush.on = rushing && l.passing == nil
	var needed []*progress
	if l.rush.on {
		needed = c.crew()
	}
	merelyLate := l.rush.on && needed == nil && c.quorumIsMerelyLate()
	// A whole window can leave before a new leader has heard from its crew. A node that is not confirmed
	// had no part in the election, so a quorum does without it.
	justElected := c.clock.since(l.beganAt) < c.backlogShowsWithin()
	for _, p := range l.followers {
		p.waits = needed != nil && !slices.Contains(needed, p) && (backlog || p.next+longCatchUp < c.commit) ||
			p.heardAt > 0 && !p.confirmed && p.next+manyEntries < c.commit && (justElected || merelyLate && p.next < c.commit/2)
	}
}

// watchRush tells whether a rush is on, and whether its backlog has shown.
func (c *Core) watchRush() (rushing, backlog bool) {
	l, elapsed := c.leading, c.clock.reading.Elapsed
	r := &l.rush
	if c.commit != r.commit || c.commit == c.log.Size() {
		if elapsed-r.flowedAt > c.timing.ElectionTimeout+c.reach {
			r.resumedAt = c.clock.now
		}
		r.commit, r.flowedAt = c.commit, elapsed
	}
	late := len(c.tail.checkpoints) > 0 && c.clock.since(max(c.tail.checkpoints[0].at, l.beganAt)) > backlogWait+c.reach
	if l.backlog > backlogWait || late && c.log.Size()-c.commit > backlogEntries {
		r.backlogAt = c.clock.now
	}
	age := c.clock.since(max(l.beganAt, r.resumedAt))
	backlog = r.backlogAt > 0 && c.clock.since(r.backlogAt) < 2*backlogWait
	return age < longestRush && (backlog || age < c.backlogShowsWithin()), backlog
}

// crew returns the voters that make a quorum with the leader soonest, and one more. It returns nil if too
// few are at work. Those that are fed get ahead, so the choice stands until one of them fails.
func (c *Core) crew() []*progress {
	able := slices.DeleteFunc(slices.Clone(c.leading.followers), func(p *progress) bool { return !c.atWork(p) })
	slices.SortStableFunc(able, func(a, b *progress) int {
		return cmp.Or(cmp.Compare(b.next, a.next), cmp.Compare(a.link.roundTrip, b.link.roundTrip))
	})
	for count := 1; count <= len(able); count++ {
		if quorum(c.leading.roster, func(name string) bool {
			return name == c.name || slices.ContainsFunc(able[:count], func(p *progress) bool { return p.name == name })
		}) {
			return able[:min(count+1, len(able))]
		}
	}
	return nil
}

// atWork tells whether a follower's signatures count, and it has lately synced some of what it owes.
func (c *Core) atWork(p *progress) bool {
	return c.up(p) && c.syncsWithin(p, c.timing.SlowSync)
}

// quorumIsMerelyLate tells whether a quorum is still working, if too slowly for a crew. With no voter to
// spare, the backlog itself does that. A node that must replay most of the ledger would not be ready
// sooner than the late voter, and feeding it would make that voter later still.
func (c *Core) quorumIsMerelyLate() bool {
	return quorum(c.leading.roster, func(name string) bool {
		p := c.leading.byName[name]
		return name == c.name || c.answers(p) && c.syncsWithin(p, 2*c.timing.ElectionTimeout)
	})
}

func (c *Core) syncsWithin(p *progress, patience time.Duration) bool {
	stuck := len(p.window) > 0 && c.clock.since(max(p.window[0].sentAt, p.storedAt)) > patience+p.link.roundTrip
	return p.voter && p.confirmed && p.refusal == NotRefused && p.failedLoads == 0 && !stuck
}
