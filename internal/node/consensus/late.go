package consensus

import (
	"time"

	"tidewater.example/tidewater/entry"
)

// When a leader's links turn slow or fill up, all that it says waits in them, its request for a trial too. So its
// followers time it themselves, and tell each other in their pings. Once those that find it late are a quorum, the
// first of them makes the trial unasked. See trial.go for what follows from that.

// watch is a follower's record of how its leader does.
type watch struct {
	excused  bool          // see Excused
	timeAt   time.Duration // when to ping it next; a new leader is excused, and the election has just measured the way
	periodAt time.Duration
	appended uint64 // the count of bytes at periodAt
	// In bytes a second: what came in the last period, and the most that has lately come, fading.
	rate, load uint64
	// The first and last moment of the latest spell in which a quorum found the leader late; 0 if none has.
	lateSince, lateAt time.Duration
}

// timeLeader pings the leader between the pings to all, while there are writes.
func (c *Core) timeLeader() {
	f := c.following
	if f == nil || f.lost || c.standing.key == nil || c.clock.since(c.committedAt) > c.failAfter() {
		return
	}
	if c.clock.due(max(f.watch.timeAt, c.pingedAt+c.doubtAfter())) {
		f.watch.timeAt = c.clock.now + c.doubtAfter()
		c.sendPing(f.leader, entry.Nonce{})
	}
}

// answersLate tells whether the last ping to a node, or one that is still out, has taken far longer than usual.
func (c *Core) answersLate(name string) bool {
	return !c.owesAtMost(name, c.suddenDelay()) || c.link(name).latestTrip > c.likelyTrip(name)+c.suddenDelay()
}

// leaderIsLate tells whether the leader's messages spend as long in its link as a silence that would cost it the lead. That
// is more than a lost packet costs. A leader that is paused or busy answers late too, but its answer then comes at once.
func (c *Core) leaderIsLate() bool {
	f := c.following
	return f != nil && c.link(f.leader).longerBack() >= c.timing.Silence-c.timing.Heartbeat && c.answersLate(f.leader)
}

// findsLeaderLate is what this node tells the others, who take it for a voter that could do without that leader.
func (c *Core) findsLeaderLate() bool {
	return c.leaderIsLate() && !c.following.watch.excused && c.counts() && c.idle() && !c.storageLags()
}

func (c *Core) heardLate(from string, ping *Message) {
	l := c.link(from)
	if l.lateUntil = 0; ping.Traits.has(Late) && ping.Term == c.term {
		l.lateUntil = c.clock.now + 2*c.doubtAfter()
	}
}

func (c *Core) saysLate(name string) bool {
	if name == c.name {
		return c.findsLeaderLate()
	}
	return c.clock.now < c.link(name).lateUntil
}

// watchLateness begins a trial at the onset of the trouble, since only then does one decide by itself.
func (c *Core) watchLateness() {
	f, roster := c.following, c.log.Roster()
	if f == nil {
		return
	}
	w := &f.watch
	if period := c.clock.since(w.periodAt); period >= paceSlack*c.timing.Heartbeat {
		w.rate = uint64(float64(c.tail.appended-min(w.appended, c.tail.appended)) / period.Seconds())
		w.periodAt, w.appended, w.load = c.clock.now, c.tail.appended, max(w.rate, w.load*7/8)
	}
	if f.lost || !c.findsLeaderLate() || !quorum(roster, c.saysLate) {
		return
	}
	onset := w.lateAt == 0 || c.clock.since(w.lateAt) > recoveryTime
	if w.lateAt = c.clock.now; !onset {
		return
	}
	// Links that have stopped carry little. The ballast must then still be more than the load.
	rate := max(w.rate, w.load/(trialFactor-1))
	if w.lateSince = c.clock.now; rate == 0 || rate > mostTrialRate {
		return
	}
	for name := range voters(roster) {
		if name == c.name {
			break
		}
		if c.saysLate(name) {
			return
		}
	}
	if f.trial.rate == 0 || c.clock.reading.Elapsed-f.trial.beganAt > recoveryTime {
		c.eventf("most voters hear leader %s late: trying this node's own links", f.leader)
		c.beginTrial(max(rate, leastTrialRate), true)
		f.trial.unasked = true
	}
}

// pastOnset tells whether a request for a decisive trial has waited too long in the leader's links. The followers have made
// that trial by now, and a path that has widened since would pass another.
func (c *Core) pastOnset() bool {
	w := &c.following.watch
	return w.lateAt > 0 && c.clock.since(w.lateAt) < c.failAfter() && c.clock.since(w.lateSince) > c.timing.ElectionTimeout
}

// excused tells whether this leader would itself take no first trial for proof just now.
func (c *Core) excused() bool { return c.blamesNoLine() || !c.atOnset() }

// atOnset tells whether writes have been held back for under a second, if at all. A new leader has a backlog and cold links,
// and any voter's would look wider.
func (c *Core) atOnset() bool {
	n := &c.leading.lateness
	return n.didWell && (c.clock.since(n.heldAt) > c.failAfter() || c.clock.since(n.heldSince) < c.failAfter())
}
