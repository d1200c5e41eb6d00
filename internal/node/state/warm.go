package state

import (
	"context"
	"sync"

	"tidewater.example/tidewater/internal/budget"
	rowstore "tidewater.example/tidewater/internal/node/store"
	"tidewater.example/tidewater/rules"
)

// A node that has just started is idle until it has links and a leader, and then meets a backlog with an empty cache. To read
// a row for each of those writes would take the disk seconds, so the store reads the live rows in order meanwhile.
// See journal/decisions/drain-on-a-large-ledger.md.

// wantedByWrites is the keys of the rows that writes find. The others are history, index rows, and references, which a new
// write does not have yet.
var wantedByWrites = []rowstore.Range{
	{Start: []byte{rules.BillPrefix}, End: []byte{rules.HistoryPrefix}},
	{Start: []byte{rules.HistoryPrefix + 1}, End: []byte{rules.BystandersPrefix}},
	{Start: []byte{rules.GuardPrefix}, End: []byte{rules.GuardPrefix + 1}},
}

// warming is the work that Warm has begun.
type warming struct {
	cancel context.CancelFunc // or nil
	done   sync.WaitGroup
}

// Warm starts to get the store ready for a backlog. Call it at most once.
func (m *Machine) Warm() {
	s, onDisk := m.store.(*diskStore)
	if !onDisk {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), budget.Drain)
	s.warming.cancel = cancel
	s.warming.done.Go(func() {
		defer cancel()
		_ = s.rows.Preload(ctx, wantedByWrites, s.config.CacheBytes) // Damage is reported by whoever needs the row, or by the scrub.
	})
}

func (w *warming) stop() {
	if w.cancel != nil {
		w.cancel()
	}
	w.done.Wait()
}
