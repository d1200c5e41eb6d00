package consensus

import (
	"time"

	"tidewater.example/tidewater/entry"
)

// clock counts the time for which the node has been running. Ready is due at least once a heartbeat,
// so a longer step means that the node itself was paused or starved. That time says nothing about
// its peers, whose messages may be waiting, so it is left out and no timeout fires because of it.
type clock struct {
	reading     Now // its wall clock is the steady one
	wall        steadyWall
	check       crossCheck
	log         Log
	pace        entry.Time // the offset at which ledger time would be if it had only kept pace with the monotonic clock
	now         time.Duration
	longestStep time.Duration
	pausedAt    time.Duration // when the last longer step ended
	lateAt      time.Duration // when it last ran over a heartbeat later than it had asked to or, as leader, kept a ping waiting
	wake        time.Duration // the earliest timer that this Ready has found pending

	// Under version 5.
	earlyMedian, lateMedian entry.Time // offsets; see compareClocks
	lastAgreed              entry.Time // and the one that this node judged dates by at its last commit
	startedBy               entry.Time // and that of the date of its log, until it first signs; see committed
}

func (k *clock) advance(reading Now) {
	if step := reading.Elapsed - k.reading.Elapsed; step >= 0 {
		late := k.now+step > max(k.now, k.wake)+k.longestStep/2
		if k.now += min(step, k.longestStep); step > k.longestStep {
			k.pausedAt = k.now
		}
		if late {
			k.lateAt = k.now
		}
		k.reading = reading
		ledger, members := k.offsetOf(k.log.Time()), k.offsetOf(reading.Members)
		k.pace = max(k.pace, ledger)
		own := k.wall.read(k.offsetOf(reading.Wall), witnesses{ledger, k.pace, members}, reading.Elapsed)
		if !k.log.Clocks().InLog() {
			own = k.check.read(own, k.pace, members, reading.Members != 0)
		}
		k.reading.Wall = min(max(k.timeOf(own), 0), entry.MaxClock-1)
	}
}

// due tells whether the time has come, and otherwise asks to be woken when it does.
func (k *clock) due(at time.Duration) bool {
	if at > k.now {
		k.wake = min(k.wake, at)
	}
	return at <= k.now
}

func (k *clock) since(at time.Duration) time.Duration { return k.now - at }

// waited is how long a message has queued within this node. That time is no part of its way.
func (k *clock) waited(m *Message) time.Duration {
	if m.Arrived == 0 {
		return 0
	}
	return max(0, k.reading.Elapsed-m.Arrived)
}

// offsetOf relates a wall clock to this node's monotonic one, so that one reading serves from then on.
func (k *clock) offsetOf(wall entry.Time) entry.Time { return wall.Add(-k.reading.Elapsed) }

// timeOf is the reverse of offsetOf.
func (k *clock) timeOf(offset entry.Time) entry.Time { return offset.Add(k.reading.Elapsed) }

func (c *Core) jitter(limit time.Duration) time.Duration {
	return time.Duration(c.random.Int64N(int64(limit) + 1))
}

// Elapsed returns the last reading of the monotonic clock.
func (c *Core) Elapsed() time.Duration { return c.clock.reading.Elapsed }
