package sim

import (
	"testing"
	"time"

	"tidewater.example/tidewater/internal/node/consensus"
)

// A relay that is cut off from its neighbours says so in its pings, and the leader then counts it to another region.
func TestRegionOutlastsARelayThatHasLeftIt(t *testing.T) {
	steadyRelay(t, func(s *stage) {
		s.load(10 * ms)
		s.runFor(200 * ms)
		left := false
		s.tamper(func(l letter) { l.Near, left = nil, true }, kind(consensus.KindPing), sentBy(4))
		s.block(sentTo(4), func(l letter) bool { return left && l.InStream() })
		lag := s.longestLag(7)
		s.runFor(5 * time.Second)
		s.expect(left && lag() <= time.Second && s.counts["elections"] == 1, "n7 waited %v, after %d elections", lag(), s.counts["elections"]-1)
	})
}
