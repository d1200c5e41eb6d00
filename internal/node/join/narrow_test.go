package join

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/lab/bubble"
)

// A link of 100 Mbit/s and 80 ms is a queue that the sender sees a round trip late. Commits take a third of it,
// and later two thirds.
func TestBulkTakesWhatCommitsLeaveOfANarrowLink(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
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
		for _, commits := range []float64{1. / 3, 2. / 3, 0.9} {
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

func TestBulkIsNotHeldBackByADelayThatIsNoQueue(t *testing.T) {
	const ms = time.Millisecond
	random := rand.New(rand.NewPCG(1, 2))
	for name, test := range map[string]struct{ least, from, to time.Duration }{
		"jitter":                    {45 * ms, 55 * ms, 68 * ms},
		"jitter near the allowance": {45 * ms, 51 * ms, 58 * ms},
		"much jitter":               {45 * ms, 80 * ms, 130 * ms},
		"a longer route":            {16 * ms, 190 * ms, 191 * ms},
	} {
		bubble.Run(t, func(t *testing.T) {
			const width = 25e6 // of the sender's disk
			began, sent := time.Now(), 0
			present, drawn := test.least, began
			g := giveWay{trips: func() (time.Duration, time.Duration) {
				if time.Since(drawn) > 20*ms {
					present, drawn = test.from+time.Duration(random.Int64N(int64(test.to-test.from))), time.Now()
				}
				return present, test.least
			}}
			for time.Since(began) < 30*time.Second {
				turn := time.Now()
				bytes, _ := g.await(t.Context(), 256<<10)
				time.Sleep(time.Duration(float64(bytes)/width*float64(time.Second)) - time.Since(turn))
				sent += bytes
			}
			if share := float64(sent) / 30 / width; share < 0.5 {
				t.Errorf("%s: it sent %.3f of what it could", name, share)
			} else {
				t.Log(name, share)
			}
		})
	}
}

func TestBulkIsNotHeldBackWithinASite(t *testing.T) {
	g := giveWay{trips: func() (time.Duration, time.Duration) { return 40 * time.Millisecond, 100 * time.Microsecond }}
	if bytes, err := g.await(t.Context(), 2<<20); bytes != 2<<20 || err != nil {
		t.Fatal(bytes, err)
	}
}
