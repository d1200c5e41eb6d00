package consensus

import (
	"cmp"
	"time"
)

// A connection that is open may still carry nothing, in one direction or both. A node that cannot hear a
// quorum cannot win, yet those who hear it would give way to it. So a voter that doubts its leader, or as
// leader its followers, pings the others often, and knows by the time of the election whom it can reach.
// Pinging that often all the time would cost a large idle network too much.
//
// A voter that still hears a failing leader has no doubt of its own, and it holds the best log. So it
// pings whenever its leader does.

// doubtAfter is the silence that raises doubt, and then the time between pings.
func (c *Core) doubtAfter() time.Duration { return 2 * c.timing.Heartbeat }

// doubts tells whether an election may be near.
func (c *Core) doubts() bool {
	lately := func(at time.Duration) bool { return c.clock.since(at) < c.doubtAfter() }
	if l := c.leading; l != nil {
		return !quorum(l.roster, func(name string) bool { return name == c.name || lately(l.byName[name].countedAt) })
	}
	return c.leader() == "" || c.clock.due(c.election.heardAt+c.doubtAfter()) || c.leaderIsLate()
}

// probe brings the next ping forward.
func (c *Core) probe() {
	if c.clock.due(c.pingedAt+c.doubtAfter()) && isVoter(c.log.Roster(), c.name) {
		c.pingAt = c.clock.now
	}
}

// inTouch tells whether messages get to a node and back, for all that this one knows.
func (c *Core) inTouch(name string) bool { return c.owesAtMost(name, c.doubtAfter()) }

// answersOnTime is inTouch with no benefit of the doubt. The first pings after a leader's last word are
// only just due when it is given up.
func (c *Core) answersOnTime(name string) bool { return c.owesAtMost(name, c.timing.Stagger) }

func (c *Core) owesAtMost(name string, slack time.Duration) bool {
	if name == c.name {
		return true
	}
	l := c.link(name)
	return l.up && (!l.owesPong || c.clock.since(l.owesSince) < c.likelyTrip(name)+slack)
}

// suddenDelay is how much longer than usual a message must take to show that its link has turned slow.
func (c *Core) suddenDelay() time.Duration { return c.timing.ofPlacement().SuddenDelay() }

// shakyTime is for how long a link's failure is held against a node. The others can elect one of their
// own meanwhile, and there is time left for an election should they fail.
func (c *Core) shakyTime() time.Duration { return 2 * c.timing.ElectionTimeout }

// shaky tells whether the link to a node has closed of late, and so may close again.
func (c *Core) shaky(name string) bool { return c.clock.now < c.link(name).shakyUntil }

// noteDelay takes the time that a ping's answer took.
func (c *Core) noteDelay(name string, took time.Duration) {
	l := c.link(name)
	l.latestTrip, l.recentTrip = took, max(min(took, c.failAfter()), l.recentTrip*3/4)
	switch {
	case took <= c.likelyTrip(name)+c.suddenDelay():
		l.usualOffset, l.slowBackSince = l.clockOffset, 0
	case l.longerBack() < c.suddenDelay()/2:
		l.slowBackSince = 0
	default:
		l.slowBackSince = cmp.Or(l.slowBackSince, c.clock.now)
	}
}

// shuns tells whether to ignore a node's campaign. A shaky node that has just led holds the best log, and
// would win and lose the lead time after time. It is heard all the same if the rest are no quorum, as
// after an outage. Otherwise the best of those can win.
func (c *Core) shuns(name string) bool {
	return c.shaky(name) && quorum(c.log.Roster(), c.dependable)
}

// dependable tells whether a voter should be able to help elect another. One that says it is starting may
// be unconfirmed, unless it has campaigned.
func (c *Core) dependable(name string) bool {
	l := c.link(name)
	return c.inTouch(name) && !c.shaky(name) && (l.campaigned || c.clock.now >= l.startingUntil)
}

// likelyTrip is the round trip to a node. Until that is measured, it takes the node to be far.
func (c *Core) likelyTrip(name string) time.Duration {
	return cmp.Or(c.link(name).roundTrip, c.farTrip())
}

// farTrip stands in for a round trip that this node does not know.
func (c *Core) farTrip() time.Duration { return c.timing.ElectionTimeout * 2 / 5 }
