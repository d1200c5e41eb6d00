package join

import (
	"context"
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/tidewater/internal/lab/bubble"
)

func TestHistoryWaitsOnlyWhileTheNodeCatchesUpQuickly(t *testing.T) {
	const never = time.Hour
	for name, c := range map[string]struct {
		rate           uint64
		caughtUp, want time.Duration
	}{
		"a node that follows":         {rate: 200_000},
		"one that catches up":         {rate: 200_000, caughtUp: 30 * time.Second, want: 30 * time.Second},
		"one that gets nowhere":       {caughtUp: never, want: time.Second},
		"one that is never confirmed": {rate: 25_000, caughtUp: never, want: time.Second},
	} {
		bubble.Run(t, func(t *testing.T) {
			began := time.Now()
			committed := func() uint64 { return uint64(time.Since(began).Seconds() * float64(c.rate)) }
			outwaitCatchingUp(context.Background(), committed, func() bool { return time.Since(began) >= c.caughtUp })
			if took := time.Since(began); took != c.want {
				t.Errorf("%s waits for %v, want %v", name, took, c.want)
			}
		})
	}
}

func TestChecksLeaveABusyNodeSomeCores(t *testing.T) {
	for _, idle := range []bool{true, false} {
		bubble.Run(t, func(t *testing.T) {
			cores := runtime.GOMAXPROCS(0) // Under the race detector a bubble has only one.
			want := map[bool]int{true: 2 * cores, false: max(1, cores*3/4)}[idle]
			var c spareCores
			var checking atomic.Int32
			for range 2 * cores {
				go func() {
					defer c.take(idle)()
					checking.Add(1)
					<-t.Context().Done()
				}()
			}
			if synctest.Wait(); int(checking.Load()) != want {
				t.Errorf("%d checks run at once on %d cores, want %d", checking.Load(), cores, want)
			}
		})
	}
}
