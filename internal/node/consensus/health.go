package consensus

import "time"

// Health is what the core knows of whether commits can go on. No rule depends on it.
type Health struct {
	Size, Commit uint64
	OldDisk      bool          // only the others can confirm this start
	CutShort     bool          // but it has only lost its last frames, so a voter that has them will do
	ByMark       bool          // and it votes for such a voter without waiting for the rest
	Refusing     bool          // the leader's latest entry
	Congested    bool          // the state store is too far behind for the node to take more
	SyncWait     time.Duration // of the oldest sync under way or, if that is less, of a slow one that has just ended
	ReadWait     time.Duration // of the read that is most overdue
	LeaderStalls bool          // this node follows a leader which says that its writes get nowhere
	// Stalled are, at the leader, the followers that answer but do not store what they are sent.
	Stalled []string
	// Unheard are the voters that this node must hear from, since its disk is unproven or cut short.
	Unheard []string
	Clock   ClockHealth
	// Sets has the voters of both sets during a transition.
	Sets [][]string
}

// Health takes a wait of more than patience for a stall.
func (c *Core) Health(patience time.Duration) Health {
	h := Health{
		Size: c.log.Size(), Commit: c.commit, OldDisk: !c.config.Trusted && !c.config.Unproven, CutShort: c.config.Lost != Extent{},
		Congested: c.log.Congested() && !c.log.Overfull(),
		ReadWait:  max(c.batchWait(), c.loadWait()), LeaderStalls: c.following != nil && !c.following.lost && c.following.leaderStalls,
		Refusing: c.following != nil && c.following.refusal != NotRefused, Unheard: c.unheard(), ByMark: c.config.ByMark, Clock: c.clockHealth(),
	}
	if c.disk.slowAt > 0 && c.clock.since(c.disk.slowAt) < patience {
		h.SyncWait = c.disk.syncTook
	}
	h.SyncWait = max(h.SyncWait, c.disk.waits(c.clock.now))
	if c.leading != nil {
		for _, p := range c.leading.followers {
			if c.up(p) && (p.refusal != NotRefused || len(p.window) > 0 && c.clock.since(p.window[0].sentAt) > patience) {
				h.Stalled = append(h.Stalled, p.name)
			}
		}
	}
	if roster := c.log.Roster(); roster.Next != nil {
		for _, set := range setsOf(roster) {
			var names []string
			for _, voter := range set.Voters {
				names = append(names, voter.Name)
			}
			h.Sets = append(h.Sets, names)
		}
	}
	return h
}
