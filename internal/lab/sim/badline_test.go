package sim

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/lab/effort"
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

func TestALeadersBadLineHoldsNoWriteUp(t *testing.T) {
	effort.Long(t)
	t.Parallel()
	for _, loss := range []float64{0.28, 0.5, 0.7} {
		t.Run(fmt.Sprint(loss), func(t *testing.T) {
			t.Parallel()
			for seed := range badLineSeeds {
				if wait := leadOnABadLine(seed, loss, loss); wait >= promisedWait {
					t.Errorf("the wait of seed %d is %v", seed, wait)
				}
			}
		})
	}
}

func TestALeadersLineThatIsBadOneWayHoldsNoWriteUp(t *testing.T) {
	effort.Long(t)
	t.Parallel()
	for seed := range badLineSeeds {
		if wait := leadOnABadLine(seed, 0.7, 0); wait >= promisedWait {
			t.Errorf("the wait of seed %d is %v", seed, wait)
		}
	}
}
