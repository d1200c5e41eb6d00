package consensus

import "time"

// Traits is what a node says of itself, so that its peer need not guess.
type Traits uint8

// The traits of an ack.
const (
	Said     Traits = 1 << iota // every set of traits has this
	SlowDisk                    // its storage lags just now
	Idle                        // it spends most of its time waiting for entries
	Fetching                    // it is fetching a snapshot
	Failed                      // its storage has lately cost it the lead
	Narrow                      // and its line
	Wider                       // its links have just passed the leader's trial
	Farther                     // its links to the other voters have grown longer; only a leader of release 0.5.0 reads this
)

// The traits of a heartbeat, beside Said. They use the same bits. A resignation may have Beside too.
const (
	Excused  Traits = Idle     // the cause of any lateness would go with the lead, so followers must not start a trial unasked
	Beside   Traits = Narrow   // the follower gets its entries in time while a quorum does not, so it would lead behind the same line
	Decisive Traits = Wider    // a voter that passes this trial may oust the leader
	Overdue  Traits = SlowDisk // a commit is taking far longer than the round trip to a majority
	Stalled  Traits = Farther  // writes wait at the leader, and have long got nowhere
)

// The traits of a ping, beside Said.
const (
	Late        Traits = Narrow   // see findsLeaderLate
	Receiving   Traits = Fetching // a large message from its leader is still arriving
	Disputes    Traits = Failed   // it has long refused its leader's entries
	OfSeveral   Traits = SlowDisk // its members' time is the median of two members or more
	OwnerAgrees Traits = Farther  // the clock of the member that owns it has reached that time
	Named       Traits = Idle     // the ping has Heard and OwnerClock
)

// Proved is a trait of a vote, a pre-vote, a request for one, or a pong. The candidate's log needs an election
// entry, or for a pong the sender's, and the message has further fields.
const Proved Traits = Wider

// Doubts is a trait of a pong. Its sender finds that an election may be near.
const Doubts Traits = Idle

// Settled is a trait of a pong. Its sender's log holds no change of nodes that has yet to commit. Releases before 0.6.0 never say so.
const Settled Traits = SlowDisk

// HeardOverdue is a trait of a pong. Its sender's leader says that a commit is overdue.
const HeardOverdue Traits = Narrow

// Foraged is the one trait of a request for entries that no leader has prompted, and of the appends that answer it, beside Said.
const Foraged Traits = Fetching

func (t Traits) has(trait Traits) bool { return t&trait != 0 }

func (t Traits) when(holds bool) Traits {
	if holds {
		return t
	}
	return 0
}

// ownTraits is for an ack.
func (c *Core) ownTraits() Traits {
	f := c.following
	return Said | SlowDisk.when(c.storageLags()) | Idle.when(c.idle()) | Fetching.when(c.fetchesSnapshot()) |
		Failed.when(c.record.Failed(c.clock.now)) | Narrow.when(c.record.Narrow(c.clock.now)) |
		Wider.when(c.clock.now < f.trial.passedUntil) | Farther.when(c.farther())
}

// toil measures how much of its time a follower spends on entries, from their arrival to the end of the step that takes them.
// Entries that reach an idle follower late were late in the link.
type toil struct {
	// These are readings of Now.Elapsed.
	from, until time.Duration // of the last stretch of work; until is the smaller while that lasts
	periodAt    time.Duration

	spent  time.Duration // in this period
	busyAt time.Duration // the end of the last period of which that was over a third
}

// begin is for an append with entries.
func (t *toil) begin(m *Message) {
	if t.from <= t.until && m.Arrived > 0 {
		t.from = max(m.Arrived, t.until+1)
	}
}

// end is for the end of each step.
func (t *toil) end(k *clock, heartbeat time.Duration) {
	now := k.reading.Elapsed
	if t.from > t.until {
		t.spent, t.until = t.spent+now-t.from, max(now, t.from)
	}
	if period := now - t.periodAt; period >= paceSlack*heartbeat {
		if t.spent > period/3 {
			t.busyAt = k.now
		}
		t.spent, t.periodAt = 0, now
	}
}

func (c *Core) idle() bool {
	return c.clock.since(c.following.toil.busyAt) > c.timing.failAfter() && !c.shortOfTime()
}

// farther tells whether every quorum without the leader needs a link whose last ping took clearly longer than its round trip.
// That is the least of several samples, so it takes seconds to show a longer route. A small part of the leader's delay is noise.
func (c *Core) farther() bool {
	leader := c.peers.link(c.following.leader)
	noise := max(c.timing.Heartbeat, (leader.latestTrip-leader.roundTrip)/4)
	return !quorum(c.log.Roster(), func(name string) bool {
		l := c.peers.links[name]
		return name != c.following.leader && (l == nil || !c.peers.hasAnswered(l) || l.latestTrip <= l.roundTrip+noise)
	})
}

// shortOfTime tells whether this node has lately had to wait for a processor. Its links' goroutines have then waited too.
func (c *Core) shortOfTime() bool {
	return c.clock.lateAt > 0 && c.clock.since(c.clock.lateAt) < c.timing.failAfter()
}
