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
func leadOnABadLine(loss float64) error {
	for seed := range uint64(6) {
		s := newStage(7, rand.New(rand.NewPCG(seed, 2)), nil, func(w *weather) { w.machines = 7 })
		load := s.leadOnLines()
		s.runFor(time.Second)
		for far := 1; far < regionCount; far++ {
			s.setPipe(0, far, lines.Quality{Loss: loss})
			s.setPipe(far, 0, lines.Quality{Loss: loss})
		}
		s.runFor(8 * time.Second)
		if max(load.longestWait, load.longestStall) >= promisedWait {
			return fmt.Errorf("in seed %d a write waited %v, none was saved for %v, and n%d leads", seed, load.longestWait, load.longestStall, s.leader())
		}
	}
	return nil
}

func TestALeadersBadLineHoldsNoWriteUp(t *testing.T) {
	effort.Long(t)
	t.Parallel()
	if err := leadOnABadLine(0.28); err != nil {
		t.Error(err)
	}
	known.Bug(t, "leader-stays-on-bad-line", func() error { return leadOnABadLine(0.7) })
}
