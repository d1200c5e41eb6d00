package consensus

import "time"

// A connection that is open may still carry nothing, in one direction or both. A node that cannot hear a
// quorum cannot win, yet those who hear it would give way to it. So a voter that doubts its leader, or as
// leader its followers, pings the others often, and knows by the time of the election whom it can reach.
// Pinging that often all the time would cost a large idle network too much.
//
// A voter that still hears a failing leader has no doubt of its own, and it holds the best log. So it
// pings whenever its leader does.

// doubts tells whether an election may be near.
func (c *Core) doubts() bool {
	lately := func(at time.Duration) bool { return c.clock.since(at) < c.timing.doubtAfter() }
	if l := c.leading; l != nil {
		return !quorum(l.roster, func(name string) bool { return name == c.name || lately(l.byName[name].countedAt) })
	}
	return c.leader() == "" || c.clock.due(c.election.heardAt+c.timing.doubtAfter()) || c.leaderIsLate()
}

// probe brings the next ping forward.
func (c *Core) probe() {
	if c.clock.due(c.pingedAt+c.timing.doubtAfter()) && isVoter(c.log.Roster(), c.name) {
		c.pingAt = c.clock.now
	}
}

// shuns tells whether to ignore a node's campaign. A shaky node that has just led holds the best log, and
// would win and lose the lead time after time. It is heard all the same if the rest are no quorum, as
// after an outage. Otherwise the best of those can win.
func (c *Core) shuns(name string) bool {
	return c.peers.shaky(name) && quorum(c.log.Roster(), c.peers.dependable)
}
