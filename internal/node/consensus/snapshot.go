package consensus

// AskSnapshot asks the leader, as soon as there is one, for a snapshot point. The request can be
// lost, so ask again if none appears.
func (c *Core) AskSnapshot(now Now) {
	c.clock.advance(now)
	c.wantSnapshot = true
}

func (c *Core) onAskSnapshot() {
	if l := c.leading; l != nil {
		l.snapshot = true
	}
}

// snapshotDue is false during a transition. A node that started from there would lack the
// transition entry's Merkle path, and so could not write the handover.
func (c *Core) snapshotDue() bool {
	l := c.leading
	return l.snapshot && c.log.Roster().Next == nil && c.clock.due(l.snapshotAt)
}

func (c *Core) needsSnapshot() bool {
	f := c.following
	return f != nil && c.standing.key != nil && f.leaderCommit > c.match() &&
		(f.leaderLacks || c.farBehind(c.match(), f.leaderCommit))
}

// farBehind tells whether a snapshot would beat the log. The state grows with the ledger, so the gap
// must be a good part of that too.
func (c *Core) farBehind(size, commit uint64) bool {
	return commit > size && commit-size > max(c.limits.SnapshotGap, commit/8)
}

// awaitsSnapshot tells whether a follower is about to start again from a snapshot, and commit can do
// without it meanwhile. Its feed then slows to a trickle. It never stops, since the snapshot may fail.
//
// At full speed a whole window leaves within milliseconds, so the answer must not turn on a passing
// moment. The others need only be ahead of this follower, not at the commit point, and a new leader
// gives them time to be heard. Of several that are far behind, those that a quorum needs keep full speed.
// The distance goes by where the stream stands, since match is 0 until the follower's first acknowledgement.
func (c *Core) awaitsSnapshot(p *progress) bool {
	roster := c.log.Roster()
	return c.farBehind(p.next, c.commit) && !p.retired && roster.Next == nil && quorum(roster, func(name string) bool {
		other := c.leading.byName[name]
		return name == c.name || c.maySign(other) && other.next > p.next
	})
}

// maySign tells whether a follower counts or, until its first acknowledgement, at least answers pings.
func (c *Core) maySign(p *progress) bool {
	return c.answers(p) && (p.confirmed || p.heardAt == 0 && c.inTouch(p.name))
}
