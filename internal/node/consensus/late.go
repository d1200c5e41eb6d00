package consensus

import (
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/node/placement"
)

// Followers time their leader, and tell each other in their pings when its messages come late. placement.Judge says what follows.

// watch is a follower's record of how its leader does.
type watch struct {
	placement.Watch
	excused bool          // see Excused
	timeAt  time.Duration // when to ping it next; a new leader is excused, and the election has just measured the way
}

// timeLeader pings the leader between the pings to all, while there are writes.
func (c *Core) timeLeader() {
	f := c.following
	if f == nil || f.lost || c.standing.key == nil || c.clock.since(c.committedAt) > c.timing.failAfter() {
		return
	}
	if c.clock.due(max(f.watch.timeAt, c.pingedAt+c.timing.doubtAfter())) {
		f.watch.timeAt = c.clock.now + c.timing.doubtAfter()
		c.sendPing(f.leader, entry.Nonce{})
	}
}

// leaderIsLate tells whether the leader's messages spend as long in its link as a silence that would cost it the lead. That
// is more than a lost packet costs. A leader that is paused or busy answers late too, but its answer then comes at once.
func (c *Core) leaderIsLate() bool {
	f := c.following
	return f != nil && c.peers.link(f.leader).longerBack() >= c.timing.Silence-c.timing.Heartbeat && c.peers.answersLate(f.leader)
}

// findsLeaderLate is what this node tells the others, who take it for a voter that could do without that leader.
func (c *Core) findsLeaderLate() bool {
	return c.leaderIsLate() && !c.following.watch.excused && c.counts() && c.idle() && !c.storageLags()
}

func (c *Core) heardLate(from string, ping *Message) {
	l := c.peers.link(from)
	if l.lateUntil = 0; ping.Traits.has(Late) && ping.Term == c.term {
		l.lateUntil = c.clock.now + 2*c.timing.doubtAfter()
	}
}

func (c *Core) saysLate(name string) bool {
	if name == c.name {
		return c.findsLeaderLate()
	}
	return c.clock.now < c.peers.link(name).lateUntil
}

// watchLateness does what placement decides about a leader whose answers are late.
func (c *Core) watchLateness() {
	f := c.following
	if f == nil {
		return
	}
	if f.watch.Measure(c.clock.now, c.tail.appended, c.timing.ofPlacement()); f.lost || !c.peers.answersLate(f.leader) {
		return
	}
	var verdict placement.Verdict
	switch verdict, f.watch.Watch = placement.Judge(c.sight(), f.watch.Watch); {
	case verdict.Try > 0:
		c.eventf("most voters hear leader %s late: trying this node's own links", f.leader)
		c.beginTrial(verdict.Try, true)
		f.trial.unasked = true
	case verdict.Oust:
		for name := range c.otherVoters() {
			c.send(name, &Message{Kind: KindOust})
		}
		c.onOust()
	}
}
