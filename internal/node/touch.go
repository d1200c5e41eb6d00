package node

import (
	"context"
	"sync/atomic"
	"time"
)

const touchPeriod = 2 * time.Second

// toucher tries the volumes that an idle node does not use.
type toucher struct {
	since atomic.Pointer[time.Time] // of the try under way
}

// run may outlast ctx, since a read that hangs cannot be given up.
func (t *toucher) run(ctx context.Context, touch func()) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(touchPeriod):
		}
		t.since.Store(new(time.Now()))
		touch()
		t.since.Store(nil)
	}
}

// wait returns for how long the volumes have not answered.
func (t *toucher) wait() time.Duration {
	if since := t.since.Load(); since != nil {
		return time.Since(*since)
	}
	return 0
}
