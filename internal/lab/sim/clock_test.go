package sim

import (
	"testing"
	"time"

	"tidewater.example/tidewater/internal/node/consensus"
)

// A winner first knows only the clocks of those who voted for it, and time cannot be turned back.
func TestMinorityOfFastClocksCannotMoveLedgerTime(t *testing.T) {
	clockStory(t, 7, func(s *stage) {
		for n := 2; n <= 4; n++ {
			s.machine(n).skew = 48 * time.Hour
		}
		s.settle()
		s.kill(1)
		s.block(kind(consensus.KindVote), sentBy(6, 7))
		s.elect(5)
		s.settle()
		s.save(5)
		ahead := s.node(5).state.Time() - epoch.Add(s.now)
		s.expect(ahead <= 0, "ledger time keeps to the majority's clocks, but is %d ms ahead", ahead)
	})
}

// The leader may be one of the fast ones. It once trusted its own clock as far as the median of those
// that it knew, so three fast clocks of seven could commit a date an hour ahead.
func TestLeaderWithAFastClockCannotMoveLedgerTime(t *testing.T) {
	clockStory(t, 7, func(s *stage) {
		s.settle()
		for _, n := range []int{1, 6, 7} {
			s.kill(n)
		}
		for n := 2; n <= 4; n++ {
			s.machine(n).skew = time.Hour
		}
		s.elect(2)
		s.settle()
		ahead := s.node(2).state.Time() - epoch.Add(s.now)
		s.expect(ahead <= 0, "ledger time keeps to the majority's clocks, but is %d ms ahead", ahead)
		s.save(2)
	})
}
