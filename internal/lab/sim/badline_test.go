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

// leadOnABadLine has the pipes of the leader's region lose a share of their packets. The other two regions are a sound majority.
// It returns the longest that a write has waited, or that none was saved.
func leadOnABadLine(loss, lossBack float64, version func(*weather)) (worst time.Duration) {
	for seed := range uint64(6) {
		s := newStage(7, rand.New(rand.NewPCG(seed, 2)), nil, func(w *weather) { w.machines = 7 }, version)
		load := s.leadOnLines()
		s.runFor(time.Second)
		for far := 1; far < regionCount; far++ {
			s.setPipe(0, far, lines.Quality{Loss: loss})
			s.setPipe(far, 0, lines.Quality{Loss: lossBack})
		}
		s.runFor(8 * time.Second)
		worst = max(worst, load.longestWait, load.longestStall)
	}
	return worst
}

func TestALeadersBadLineHoldsNoWriteUp(t *testing.T) {
	effort.Long(t)
	t.Parallel()
	for _, loss := range []float64{0.28, 0.5, 0.7} {
		t.Run(fmt.Sprint(loss), func(t *testing.T) {
			t.Parallel()
			if worst := leadOnABadLine(loss, loss, atVersion5); worst >= promisedWait {
				t.Errorf("the worst wait is %v", worst)
			}
		})
	}
}

func TestALeadersLineThatIsBadOneWayHoldsNoWriteUp(t *testing.T) {
	effort.Long(t)
	t.Parallel()
	known.Bug(t, "bad-line-left-late", func() error {
		return known.Excess("the worst wait", leadOnABadLine(0.7, 0, atVersion5), promisedWait-1, 3*time.Second)
	})
}

// The first clock entry shifts every random draw, and one of these seeds then meets the bug's long tail. Release 0.5.0 has it too, on other seeds.
func TestTheSameBadLinesUnderTheNewestVersion(t *testing.T) {
	effort.Long(t)
	t.Parallel()
	for _, c := range []struct {
		loss, back float64
		most       time.Duration
	}{{0.28, 0.28, 2500 * ms}, {0.7, 0, 8 * time.Second}} {
		known.Bug(t, "bad-line-left-late", func() error {
			return known.Excess("the worst wait", leadOnABadLine(c.loss, c.back, func(*weather) {}), promisedWait-1, c.most)
		})
	}
}
