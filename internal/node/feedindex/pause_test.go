package feedindex

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/internal/budget"
	"tidewater.example/tidewater/internal/lab/bubble"
)

func TestTheIndexLooksAgainOnceASegmentHasCome(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		const perMillisecond = 600
		began := time.Now()
		x := &Index{Config: Config{SegmentHeight: 16, StateSize: func() uint64 { return uint64(time.Since(began).Milliseconds()) * perMillisecond }}}
		if !x.pause(t.Context()) || x.StateSize() > 2<<x.SegmentHeight {
			t.Errorf("the index let %d entries pass", x.StateSize())
		}
	})
}

func TestAStartReadsNoEarlierEntriesWhileABacklogMayBeDraining(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		h := newHistory(1)
		config := h.index(t, vfs.NewMem()).Config
		config.FS, h.reads = vfs.NewMem(), 0
		x := New(config)
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		go x.Run(ctx)
		time.Sleep(budget.Drain - time.Millisecond)
		if synctest.Wait(); h.reads > 0 {
			t.Errorf("it has read the ledger %d times", h.reads)
		}
		time.Sleep(2 * lookEvery)
		if x.segment(0) == nil {
			t.Error("it has not indexed them later either")
		}
	})
}
