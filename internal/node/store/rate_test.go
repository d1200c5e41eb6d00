package store

import "testing"

func TestAMergeSpeedsUpAsItsTierFills(t *testing.T) {
	s := &Store{folder: &folder{Config: Config{}.withDefaults()}}
	for _, tier := range mergedTiers {
		due, last := s.fanIn(tier), int64(0)
		for runs := due; runs < 2*due; runs++ {
			rate := s.mergeRate(tier, runs)
			if rate <= last {
				t.Errorf("with %d runs tier %d merges at %d bytes a second, and with one fewer at %d", runs, tier, rate, last)
			}
			last = rate
		}
		// Writes wait for a young tier that goes on filling. Nothing waits for the bottom, whose merge takes hours.
		if unlimited := s.mergeRate(tier, 2*due) == 0; unlimited == (tier == oldestTier) {
			t.Errorf("tier %d has fallen behind, and its merge is unlimited: %v", tier, unlimited)
		}
		if s.mergeRate(tier, 1) != s.mergeRate(tier, due) {
			t.Errorf("tier %d merges more slowly than at the start", tier)
		}
	}
}
