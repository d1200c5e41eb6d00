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
	excused   bool          // see Excused
	overdue   bool          // see Overdue
	toldUntil time.Duration // until then, some other voter finds it late
	timeAt    time.Duration // when to ping it next; a new leader is excused, and the election has just measured the way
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

// leaderIsLate tells whether the leader's answers are late, and more than a pause or a lost packet explains that. Either its commits are
// overdue, and this node's other links are no slower than usual, or its messages spend as long in its link as a silence that would
// cost it the lead. Little gets through a bad line, so another voter's word for that will do.
func (c *Core) leaderIsLate() bool {
	f := c.following
	if f == nil || !c.peers.answersLate(f.leader) {
		return false
	}
	overdue := f.watch.overdue || c.clock.now < f.watch.toldUntil
	return overdue && !c.farther() || c.peers.link(f.leader).longerBack() >= c.timing.Silence-c.timing.Heartbeat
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
	if f := c.following; f != nil && isVoter(c.log.Roster(), from) {
		f.watch.toldUntil = max(f.watch.toldUntil, l.lateUntil)
	}
}

func (c *Core) saysLate(name string) bool {
	if name == c.name {
		return c.findsLeaderLate()
	}
	return c.clock.now < c.peers.link(name).lateUntil
}

// watchLateness does what placement decides about a leader whose answers are late. On a bad line that leader is often silent too.
func (c *Core) watchLateness() {
	f := c.following
	if f == nil {
		return
	}
	if f.watch.Measure(c.clock.now, c.tail.appended, c.timing.ofPlacement()); f.lost && !f.watch.overdue || !c.peers.answersLate(f.leader) {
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
