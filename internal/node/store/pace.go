package store

import (
	"context"
	"time"
)

// pace holds background work to a rate, so that the reads and syncs of commits do not queue behind it.
type pace struct {
	ctx            context.Context
	bytesPerSecond int64 // 0 for any
	due            time.Time
}

// spend waits until so many bytes have had their time, or the context ends.
func (p *pace) spend(bytes int) error {
	if p.bytesPerSecond > 0 {
		// A sleep that lasts too long is made up for, but a long stall earns no burst.
		const mostCredit = 20 * time.Millisecond
		if earliest := time.Now().Add(-mostCredit); p.due.Before(earliest) {
			p.due = earliest
		}
		p.due = p.due.Add(time.Duration(int64(bytes) * int64(time.Second) / p.bytesPerSecond))
		sleep(p.ctx, time.Until(p.due))
	}
	return p.ctx.Err()
}

func sleep(ctx context.Context, d time.Duration) {
	if d > 0 {
		select {
		case <-time.After(d):
		case <-ctx.Done():
		}
	}
}
