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
	lateUntil time.Duration // until then, its last late answer counts against it
	timeAt    time.Duration // when to ping it next; a new leader is excused, and the election has just measured the way
}

// timeLeader pings the leader between the pings to all. A write may be stuck on its way there, so an idle log is no reason to stop.
func (c *Core) timeLeader() {
	f := c.following
	if f == nil || f.lost || c.standing.key == nil {
		return
	}
	if c.clock.due(max(f.watch.timeAt, c.pingedAt+c.timing.doubtAfter())) {
		f.watch.timeAt = c.clock.now + c.timing.doubtAfter()
		c.sendPing(f.leader, entry.Nonce{})
	}
}

// lateTrip is how long a ping to the leader may take. A delay that grows slowly soon passes for the usual round trip,
// so that counts only up to what another leader would need.
func (c *Core) lateTrip() time.Duration {
	return min(c.peers.likelyTrip(c.following.leader), max(c.reach, c.timing.farTrip())) + c.timing.suddenDelay()
}

func (c *Core) leaderAnswersLate() bool {
	return c.peers.answersAfter(c.following.leader, c.lateTrip())
}

// leaderIsLate tells whether the leader has just answered late, while this node's other links are no slower than usual.
func (c *Core) leaderIsLate() bool {
	f := c.following
	return f != nil && c.clock.now < f.watch.lateUntil && !c.farther()
}

// findsLeaderLate is what this node tells the others in its pings.
func (c *Core) findsLeaderLate() bool { return c.leaderIsLate() && c.couldDoWithoutLeader() }

// findsCommitOverdue is what it tells them in its pongs. The leader's own word may take long to reach those who need it.
func (c *Core) findsCommitOverdue() bool {
	return c.following != nil && c.following.watch.overdue && c.couldDoWithoutLeader()
}

func (c *Core) couldDoWithoutLeader() bool {
	return !c.leaderIsExcused() && c.counts() && c.idle() && !c.storageLags()
}

// leaderIsExcused takes the leader's word only up to a point. A moment's wait for a processor excuses it for a second, and
// a slow way must not hide behind that.
func (c *Core) leaderIsExcused() bool {
	f := c.following
	return f.watch.excused && !c.peers.answersAfter(f.leader, c.lateTrip()+c.timing.Silence)
}

// wordUntil returns until when a ping or a pong holds something against the leader.
func (c *Core) wordUntil(m *Message, trait Traits) time.Duration {
	if m.Traits.has(trait) && m.Term == c.term {
		return c.clock.now + 2*c.timing.doubtAfter()
	}
	return 0
}

// complains tells whether a voter finds the leader late, or its commits.
func (c *Core) complains(name string) bool {
	return c.saysLate(name) || name != c.name && c.clock.now < c.peers.link(name).overdueUntil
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
	f.watch.Measure(c.clock.now, c.tail.appended, f.trickle.total, c.timing.ofPlacement())
	// A bad line lets some answers through in time, so while commits are overdue only their catching up ends the complaint.
	if c.leaderAnswersLate() || f.watch.overdue && c.clock.now < f.watch.lateUntil {
		f.watch.lateUntil = c.clock.now + c.timing.Silence
	}
	if f.lost && !f.watch.overdue || c.clock.now < f.deafUntil || c.clock.now >= f.watch.lateUntil {
		return
	}
	c.spreadBallast()
	var verdict placement.Verdict
	switch verdict, f.watch.Watch = placement.Judge(c.sight(), f.watch.Watch); {
	case verdict.Try > 0:
		c.eventf("most voters hear leader %s late: trying this node's own links", f.leader)
		c.beginTrial(verdict.Try, true)
	case verdict.Oust:
		for name := range c.otherVoters() {
			c.send(name, &Message{Kind: KindOust})
		}
		c.onOust()
	}
}
