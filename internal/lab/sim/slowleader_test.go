package sim

import (
	"testing"
	"time"
)

// Each write waits for such a leader's links, and then for its handover, and any other fault in that time adds its own wait.
// The simulator has no connections for a firewall to forget, so this shows only how long that time is.
func TestALeaderWhoseLinksTurnFairlySlowIsSoonReplaced(t *testing.T) {
	story(t, 7, func(s *stage) {
		threeRegions(s, 160*ms)
		s.load(60 * ms)
		s.runFor(time.Second)
		s.delay(nodes(1), nodes(2, 3, 4, 5, 6, 7), 185*ms)
		began := s.now
		s.expect(s.runUntil(6*time.Second, func() bool { return s.leader() > 1 }), "another node leads")
		s.expect(s.now-began < promisedWait, "n1 has led on for %v", s.now-began)
	}, sevenMachines)
}
