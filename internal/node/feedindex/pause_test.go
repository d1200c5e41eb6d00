package feedindex

import (
	"context"
	"testing"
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

func TestAStartIndexesNoEarlierEntriesWhileABacklogMayBeDraining(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		config := newHistory(1).index(t, vfs.NewMem()).Config
		config.FS = vfs.NewMem()
		x := New(config)
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		go x.Run(ctx)
		time.Sleep(budget.Drain - time.Millisecond)
		if x.segment(0) != nil {
			t.Error("it has indexed them at once")
		}
		time.Sleep(2 * lookEvery)
		if x.segment(0) == nil {
			t.Error("it has not indexed them later either")
		}
	})
}
