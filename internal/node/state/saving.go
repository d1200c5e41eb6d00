package state

import (
	"sync/atomic"
	"time"
)

// The store goes to disk by itself after so many entries, and counts on the ledger for the rest. The trailer makes it
// go sooner where a replay would be impossible, or slow.
const (
	// saveEvery bounds how long a row rests on the ledger alone, where damage may go unnoticed.
	saveEvery = 10 * time.Second
	// saveBytes bounds the rows that a replay must read and replace. A small entry can replace a large row.
	saveBytes = 128 << 20
)

// saving is when the store must next go to disk.
type saving struct {
	through atomic.Uint64 // the owner wants at least this size there

	// The last size that the trailer saw on disk, with the time and the stored bytes as of then.
	size  uint64
	at    time.Time
	bytes int64
}

// Saved returns the size of the state on disk, from which a start after a crash would replay. Any goroutine may call it.
func (m *Machine) Saved() uint64 { return m.store.saved() }

// SaveThrough has the state put on disk as soon as it is durable, until Saved has reached size. It does not wait.
// Any goroutine may call it.
func (m *Machine) SaveThrough(size uint64) {
	through := &m.trailer.saving.through
	for old := through.Load(); size > old; old = through.Load() {
		if through.CompareAndSwap(old, size) && !m.inline {
			m.trailer.due.Raise()
		}
	}
}

func (t *trailer) saveIfDue() error {
	if t.machine.inline {
		return nil
	}
	s, stored, saved := &t.saving, t.stored.Load(), t.machine.store.saved()
	if saved != s.size || saved == stored.size || s.at.IsZero() {
		s.size, s.at, s.bytes = saved, time.Now(), stored.bytes
	}
	lastChance := time.Since(s.at)+2*trailerTick >= saveEvery // the next tick may come too late
	if saved < stored.size && (saved < s.through.Load() || lastChance || stored.bytes-s.bytes >= saveBytes) {
		return t.machine.store.save()
	}
	return nil
}
