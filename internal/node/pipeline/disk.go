package pipeline

import (
	"context"
	"fmt"
	"sync"
	"time"

	"tidewater.example/tidewater/internal/node/ledger"
	"tidewater.example/tidewater/internal/node/platform"
	"tidewater.example/tidewater/internal/node/replica"
	"tidewater.example/tidewater/internal/wake"
)

// disk makes the ledger's batches durable in two stages: the ledger's sync, and then the platform
// counter's. Each stage takes all that has queued for it, and the counter's sync for one batch
// overlaps the ledger's for the next.
type disk struct {
	*Pipeline
	unwritten, uncounted stage
}

func newDisk(p *Pipeline) *disk {
	return &disk{Pipeline: p, unwritten: stage{filled: wake.New()}, uncounted: stage{filled: wake.New()}}
}

// stage is a queue whose writer never waits. The replica bounds what it leaves unsynced.
type stage struct {
	mu      sync.Mutex
	batches []*ledger.Batch
	filled  wake.Signal
}

func (s *stage) push(batches ...*ledger.Batch) {
	s.mu.Lock()
	s.batches = append(s.batches, batches...)
	s.mu.Unlock()
	s.filled.Raise()
}

// take waits for batches, and returns none once ctx ends.
func (s *stage) take(ctx context.Context) (batches []*ledger.Batch) {
	for len(batches) == 0 {
		select {
		case <-s.filled:
		case <-ctx.Done():
			return nil
		}
		s.mu.Lock()
		batches, s.batches = s.batches, nil
		s.mu.Unlock()
	}
	return batches
}

func (d *disk) write(ctx context.Context) error {
	for batches := d.unwritten.take(ctx); batches != nil; batches = d.unwritten.take(ctx) {
		began := time.Now()
		if err := d.Ledger.Write(batches...); err != nil {
			return fmt.Errorf("the ledger could not be synced, so this node stops; free or replace its disk and start it again: %w", err)
		}
		d.ObserveSync(time.Since(began))
		d.uncounted.push(batches...)
	}
	return nil
}

func (d *disk) count(ctx context.Context) error {
	for batches := d.uncounted.take(ctx); batches != nil; batches = d.uncounted.take(ctx) {
		var stamp platform.Stamp
		for _, batch := range batches {
			if batch.Stamp != (platform.Stamp{}) {
				stamp = batch.Stamp
			}
		}
		if stamp != (platform.Stamp{}) {
			if err := d.Counter.Advance(stamp); err != nil {
				return fmt.Errorf("the platform counter could not be advanced, so this node stops: %w", err)
			}
		}
		sequence := batches[len(batches)-1].Sequence
		d.do(func(now replica.Now) { d.Replica.Synced(now, sequence) })
	}
	return nil
}
