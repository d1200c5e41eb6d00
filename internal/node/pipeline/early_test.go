package pipeline

import (
	"sync/atomic"
	"testing"
	"testing/synctest"

	"tidewater.example/tidewater/internal/lab/bubble"
)

func TestOnlyTheNextFewAppendsHoldTheirRows(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		const appends = 10 * earlyAppends
		e, stopped := make(early, appends), make(chan struct{})
		defer close(stopped)
		for range earlyAppends {
			go e.run(stopped)
		}
		var prepared atomic.Int64
		var finishes []func()
		for range appends {
			finishes = append(finishes, e.add(func() { prepared.Add(1) }))
		}
		for taken, finish := range finishes {
			if synctest.Wait(); int(prepared.Load()) != min(taken+earlyAppends, appends) {
				t.Fatalf("%d are prepared when %d have been taken", prepared.Load(), taken)
			}
			finish()
		}
	})
}

// Appends from two links may be taken in another order than they were added in.
func TestAnAppendWhoseTurnHasComeWaitsForNoOther(t *testing.T) {
	e, prepared := make(early, 1), 0
	for range 2 {
		e.add(func() { prepared++ })()
	}
	if prepared != 2 {
		t.Errorf("%d were prepared", prepared)
	}
}
