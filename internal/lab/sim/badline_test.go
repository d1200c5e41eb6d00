package sim

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/lab/effort"
	"tidewater.example/tidewater/internal/lab/known"
	"tidewater.example/tidewater/internal/lab/lines"
)

const badLineSeeds uint64 = 6

// leadOnABadLine has the pipes of the leader's region lose a share of their packets. The other two regions are a sound majority.
// It returns the longest that a write has waited, or that none was saved.
func leadOnABadLine(seed uint64, loss, lossBack float64) time.Duration {
	s := newStage(7, rand.New(rand.NewPCG(seed, 2)), nil, func(w *weather) { w.machines = 7 })
	load := s.leadOnLines()
	s.runFor(time.Second)
	for far := 1; far < regionCount; far++ {
		s.setPipe(0, far, lines.Quality{Loss: loss})
		s.setPipe(far, 0, lines.Quality{Loss: lossBack})
	}
	s.runFor(8 * time.Second)
	return max(load.longestWait, load.longestStall)
}

// expectLeftLate excuses a seed's wait up to a ceiling. journal/bugs/links/tails-of-bad-lines.md has the traces.
func expectLeftLate(t *testing.T, seed uint64, wait, ceiling time.Duration) {
	t.Helper()
	known.Bug(t, "bad-line-left-late", func() error {
		return known.Excess(fmt.Sprint("the wait of seed ", seed), wait, promisedWait-1, ceiling)
	})
}

func TestALeadersBadLineHoldsNoWriteUp(t *testing.T) {
	effort.Long(t)
	t.Parallel()
	for _, loss := range []float64{0.28, 0.5, 0.7} {
		t.Run(fmt.Sprint(loss), func(t *testing.T) {
			t.Parallel()
			for seed := range badLineSeeds {
				switch wait := leadOnABadLine(seed, loss, loss); {
				case loss == 0.28 && seed == 4: // the links fall to their least rate after the first trial
					expectLeftLate(t, seed, wait, 2400*ms)
				case wait >= promisedWait:
					t.Errorf("the wait of seed %d is %v", seed, wait)
				}
			}
		})
	}
}

func TestALeadersLineThatIsBadOneWayHoldsNoWriteUp(t *testing.T) {
	effort.Long(t)
	t.Parallel()
	var worst time.Duration
	for seed := range badLineSeeds {
		if wait := leadOnABadLine(seed, 0.7, 0); seed == 4 { // two prompt pongs undo the first trial
			expectLeftLate(t, seed, wait, 6100*ms)
		} else {
			worst = max(worst, wait)
		}
	}
	known.Bug(t, "bad-line-left-late", func() error {
		return known.Excess("the worst wait of the other seeds", worst, promisedWait-1, 3*time.Second)
	})
}
