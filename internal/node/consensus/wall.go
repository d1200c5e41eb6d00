package consensus

import (
	"time"

	"tidewater.example/tidewater/entry"
)

const (
	// clockSlack is how far honest clocks may differ.
	clockSlack = 5 * time.Minute
	// longestStepOfWall is how far the wall clock may go ahead in one period of the wait for a jump, and be believed at once.
	longestStepOfWall = 30 * time.Second
)

// steadyWall checks the wall clock against the monotonic one. One bad time server can carry every voter's
// clock off together, and no median helps then. So a jump ahead counts only once it has lasted, and
// meanwhile the node counts on from the time before. Times here are offsets, as from clock.offsetOf.
type steadyWall struct {
	wait time.Duration // Timing.JumpWait

	believed, latest entry.Time
	jumpedAt         time.Duration // by the monotonic clock

	// Steps ahead are measured from the offset that was believed when this period of the wait began, so that small ones add up.
	base   entry.Time
	baseAt time.Duration
}

// witnesses are the other times that can bear a step out.
type witnesses struct {
	ledger, steady entry.Time // the last entry's date, and that date had it kept pace
	members        entry.Time // far in the past if none has spoken
}

// read takes the wall clock's offset, and returns the one to go by. A jump back is followed at once, since
// it can only make ledger time wait. The offset before it is remembered, so that the way back is no jump.
//
// A clock that was behind the ledger was wrong, as after a boot with no battery, and any setting is better. A step of
// a few minutes also counts at once if the clock was behind the ledger's pace, or if the members' clocks agree.
func (s *steadyWall) read(offset entry.Time, w witnesses, elapsed time.Duration) entry.Time {
	isSmall := func(o entry.Time) bool {
		longest := longestStepOfWall
		if between(w.members, o) <= longestStepOfWall {
			longest = clockSlack
		}
		return between(s.base, o) <= longest && between(o, s.believed) <= clockSlack
	}
	if between(s.latest, offset).Abs() > clockSlack || isSmall(s.latest) {
		s.jumpedAt = elapsed
	}
	s.latest = offset
	wasSlow := between(s.believed, w.ledger) > clockSlack
	caughtUp := between(s.base, w.steady) > longestStepOfWall && between(w.steady, offset) <= clockSlack && !isSmall(offset) && offset > s.believed
	settled := !isSmall(offset) && elapsed-s.jumpedAt >= s.wait || wasSlow && offset > s.believed || caughtUp
	if settled || isSmall(offset) {
		s.believed = offset
	}
	if settled || elapsed-s.baseAt >= s.wait {
		s.base, s.baseAt = s.believed, elapsed
	}
	return min(offset, s.believed)
}

// pendingJump returns the length of a jump ahead that is not yet believed, or 0.
func (s *steadyWall) pendingJump() time.Duration { return max(0, between(s.believed, s.latest)) }

// FirstWall returns the wall time at which Now.Elapsed was 0, as the node believes it now. A core believes its first
// reading, so the next one of this process must count on from that.
func (c *Core) FirstWall() entry.Time { return c.clock.wall.believed }

// between returns the time from a to b, or some centuries if it is more.
func between(a, b entry.Time) time.Duration {
	const most = entry.Time(250 * 365 * 24 * time.Hour / time.Millisecond)
	return time.Duration(max(-most, min(b-a, most))) * time.Millisecond
}
