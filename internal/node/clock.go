package node

import (
	"strings"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/protocol"
)

// belief is a reading of the wall clock that the node trusts. It lasts as long as the process, so that a jump
// is still in doubt after the stores have been reopened.
type belief struct {
	taken time.Time // by the monotonic clock
	wall  entry.Time
}

func (b belief) at(moment time.Time) entry.Time { return b.wall.Add(moment.Sub(b.taken)) }

// keepBelief is for a session whose pipeline has ended.
func (s *session) keepBelief() {
	s.believed = belief{s.pipeline.Clock.Began, s.pipeline.Replica.FirstWall()}
}

// checkClock warns of clocks that ledger time does not follow.
func (s *session) checkClock(causes *protocol.Causes) {
	c := s.lastVitals().Clock
	if c.Jump > 0 {
		causes.Add(protocol.CauseClockJump, "its clock has jumped %v ahead, and it counts on from the time before. "+
			"Set the clock right. If it is right now, it is believed after an hour, or at the node's next start", c.Jump.Round(time.Minute))
	}
	if c.Off != 0 {
		causes.Add(protocol.CauseClockJump, "its clock is %v %s most voters'. Set whichever is wrong, since deadlines between them may wait",
			c.Off.Abs().Round(time.Second), map[bool]string{true: "ahead of", false: "behind"}[c.Off > 0])
	}
	if c.Held > 0 {
		slow := ""
		if len(c.SlowMembers) > 0 {
			slow = ", and the clocks of " + strings.Join(c.SlowMembers, ", ") + " are far behind them"
		}
		causes.Add(protocol.CauseClockHeld, "the voters' clocks are %v past ledger time%s. After an outage of that length this ends in an hour. "+
			"Otherwise set the wrong clocks", c.Held.Round(time.Second), slow)
	}
	if len(c.FastMembers) > 0 {
		causes.Add(protocol.CauseClockJump, "the voters' clocks are behind the dates in the log, and behind the clocks of %s. "+
			"Set whichever are wrong, since deadlines between them wait", strings.Join(c.FastMembers, ", "))
	}
	if c.PastMembers > 0 {
		causes.Add(protocol.CauseClockJump, "its clock is %v ahead of the clocks of the members' systems, and it goes by theirs. "+
			"Set whichever is wrong. If theirs are, credits expire late until then", c.PastMembers.Round(time.Minute))
	}
	if c.Leap > 0 {
		causes.Add(protocol.CauseClockLeap, "most voters' clocks are %v past the last entry, so it takes no writes for %v. "+
			"If the ledger has not been off for that long, set the clocks right before then", c.Leap.Round(time.Hour), c.LeapWait.Round(time.Second))
	}
	if c.LedgerAhead > 0 {
		causes.Add(protocol.CauseClockJump, "ledger time is %v ahead of its clock. "+
			"If the clock is right, ledger time stands still until then, and credits expire early. If it has leapt under version 6 of the rules, 'tidewater propose time' takes it back", c.LedgerAhead.Round(time.Minute))
	}
}
