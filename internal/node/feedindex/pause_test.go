package feedindex

import (
	"testing"
	"time"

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
