package wake

import (
	"context"
	"time"
)

// Sleep waits, and tells whether ctx is still alive.
func Sleep(ctx context.Context, wait time.Duration) bool {
	if wait > 0 {
		select {
		case <-time.After(wait):
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}
