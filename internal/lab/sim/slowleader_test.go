package sim

import (
	"testing"
	"time"

	"tidewater.example/tidewater/internal/lab/known"
)

// Each write waits for such a leader's links, and then for its handover, and any other fault in that time adds its own wait.
// The simulator has no connections for a firewall to forget, so this shows only how long that time is.
func TestALeaderWhoseLinksTurnFairlySlowIsSoonReplaced(t *testing.T) {
	var took time.Duration
	story(t, 7, func(s *stage) {
		threeRegions(s, 160*ms)
		s.load(60 * ms)
		s.runFor(time.Second)
		s.delay(nodes(1), nodes(2, 3, 4, 5, 6, 7), 185*ms)
		began := s.now
		s.expect(s.runUntil(6*time.Second, func() bool { return s.leader() > 1 }), "another node leads")
		took = s.now - began
	}, sevenMachines)
	known.Bug(t, "slow-leader-and-firewall", func() error { return known.Excess("the time that it leads on", took, promisedWait-1, 3500*ms) })
}
