package plateau

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestOnlyADelayThatStaysPutIsAPlateau(t *testing.T) {
	const ms = time.Millisecond
	random := rand.New(rand.NewPCG(1, 2))
	for name, test := range map[string]struct {
		delay func(now time.Duration) time.Duration
		found bool
	}{
		"a longer route":      {func(time.Duration) time.Duration { return 90 * ms }, true},
		"jitter":              {func(time.Duration) time.Duration { return time.Duration(15+random.IntN(15)) * ms }, true},
		"a growing queue":     {func(now time.Duration) time.Duration { return 15*ms + now/10 }, false},
		"a deep queue drains": {func(now time.Duration) time.Duration { return 2*time.Second - now/10 }, false},
		"it drains slowly":    {func(now time.Duration) time.Duration { return time.Second - now/100 }, false},
		"it rises and drains": {func(now time.Duration) time.Duration { return 150*ms - (now-300*ms).Abs()/5 }, false},
	} {
		var f Finder
		found := false
		for now := ms; now < 900*ms && !found; now += 10 * ms {
			_, found = f.Add(now, 160*ms, test.delay(now))
		}
		if found != test.found {
			t.Errorf("%s: found is %v", name, found)
		}
	}
}
