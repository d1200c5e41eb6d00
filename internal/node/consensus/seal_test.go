package consensus

import (
	"testing"
	"time"
)

func TestRoundsGrowWithTheRateOfRequestsAndShrinkAgain(t *testing.T) {
	c := &Core{leading: new(leadership)}
	c.timing.RootInterval = time.Millisecond
	for _, stage := range []struct {
		perSecond int
		round     time.Duration
	}{{63, 0}, {1500, 0}, {3200, 3 * time.Millisecond}, {25_000, longestLoadedRound * time.Millisecond}, {63, 0}} {
		for range stage.perSecond {
			c.clock.now += time.Second / time.Duration(stage.perSecond)
			c.leading.load.add(c.clock.now, 1)
		}
		if got := c.loadedRound(); got != stage.round {
			t.Errorf("at %d requests a second a round takes at least %v, and not %v", stage.perSecond, got, stage.round)
		}
	}
}
