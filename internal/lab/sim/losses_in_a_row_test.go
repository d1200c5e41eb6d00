package sim

import (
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
		known.Bug(t, "faults-in-a-row", func() error { return known.Excess("the longest wait", longestWait(), promisedWait, 3800*ms) })
	})
}
