package sim

import (
	"fmt"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/lab/effort"
	"tidewater.example/tidewater/internal/lab/known"
)

// Four of the seven voters are up and connected throughout.
func TestThreeLeadersFallSilentInARowBetweenRegions(t *testing.T) {
	effort.Medium(t)
	story(t, 7, func(s *stage) {
		threeRegions(s, 180*ms)
		longestWait := s.load(60 * ms)
		s.runFor(time.Second)
		for range 3 {
			leader := s.leader()
			s.pause(s.machine(leader), 10*time.Second)
			s.until("another leader", func() bool { return s.leader() != 0 && s.leader() != leader })
		}
		s.runFor(2 * time.Second)
		s.expect(longestWait() < 2*promisedWait, "a write waits %v", longestWait())
		known.Bug(t, "faults-in-a-row", func() error {
			if wait := longestWait(); wait > promisedWait {
				return fmt.Errorf("a write waits %v", wait)
			}
			return nil
		})
	})
}
