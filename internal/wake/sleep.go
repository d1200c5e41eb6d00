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

// began differs from process to process, so nodes do not poll in step with each other.
var began = time.Now()

// Poll is Sleep for a loop that looks at something once a period. It ends at the next multiple of the period, so that all
// such loops wake together. Waking an idle process costs far more than any of their looks.
func Poll(ctx context.Context, period time.Duration) bool {
	return Sleep(ctx, period-time.Since(began)%period)
}
