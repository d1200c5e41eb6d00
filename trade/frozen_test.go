package trade_test

import (
	"crypto/sha256"
	"fmt"
	"testing"

	"tidewater.example/tidewater/internal/lab/effort"
)

// Ledgers hold entries of these versions, so what they do to a write can never change. Each digest covers the rows and
// the counts of each outcome after 60,000 random events, as commit 37537ab gave them. If you change how the events are drawn,
// take the new digests from a checkout of that commit with the same change, and never from the rules at hand.
func TestReleasedVersionsOfTheRulesAreFrozen(t *testing.T) {
	effort.Medium(t)
	for version, want := range map[int]string{
		1: "18775ed2deb17309aa35f8a82f2a0d3a",
		2: "8c715ad096732b71fb856805e33993b6",
		3: "9498ab8c749e6283dd45b2e0774cbf2d",
	} {
		digest := sha256.New()
		for seed := range uint64(30) {
			r := newRun(t, seed, version, map[string]int{})
			r.onlyVersion1 = version == 1 && seed%2 == 0 // The other runs of version 1 may rise to version 2.
			for range 2000 {
				r.step()
			}
			fmt.Fprintf(digest, "%x %v\n", r.world.rows, r.reached)
		}
		if got := fmt.Sprintf("%x", digest.Sum(nil)[:16]); got != want {
			t.Errorf("version %d gives %s, and once gave %s", version, got, want)
		}
	}
}
