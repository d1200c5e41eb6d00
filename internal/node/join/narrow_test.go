package join

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

// A link of 100 Mbit/s and 80 ms is a queue that the sender sees a round trip late. Commits take a third of it,
// and later two thirds.
func TestBulkTakesWhatCommitsLeaveOfANarrowLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const capacity, least = 12.5e6, 80 * time.Millisecond
		type sample struct {
			at    time.Time
			queue time.Duration
		}
		samples := []sample{{at: time.Now()}}
		g := giveWay{trips: func() (time.Duration, time.Duration) {
			seen, _ := slices.BinarySearchFunc(samples, time.Now().Add(-least), func(s sample, at time.Time) int { return s.at.Compare(at) })
			return least + samples[max(0, seen-1)].queue, least
		}}
		for _, commits := range []float64{1. / 3, 2. / 3} {
			var sent float64
			var worst time.Duration
			for began := time.Now(); time.Since(began) < 25*time.Second; {
				bytes, _ := g.await(t.Context(), 256<<10)
				last := samples[len(samples)-1]
				drained := time.Duration(float64(time.Since(last.at)) * (1 - commits))
				queue := max(0, last.queue-drained) + time.Duration(float64(bytes)/capacity*float64(time.Second))
				if samples = append(samples, sample{time.Now(), queue}); time.Since(began) > 5*time.Second {
					sent, worst = sent+float64(bytes), max(worst, queue)
				}
			}
			if share := sent / 20 / (capacity * (1 - commits)); share < 0.7 || worst > least/2 {
				t.Errorf("beside commits at %.2f it uses %.2f of what is left, with a queue of up to %v", commits, share, worst)
			}
		}
	})
}

func TestBulkIsNotHeldBackWithinASite(t *testing.T) {
	g := giveWay{trips: func() (time.Duration, time.Duration) { return 40 * time.Millisecond, 100 * time.Microsecond }}
	if bytes, err := g.await(t.Context(), 2<<20); bytes != 2<<20 || err != nil {
		t.Fatal(bytes, err)
	}
}
