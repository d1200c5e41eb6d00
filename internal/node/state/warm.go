package state

import (
	"bytes"
	"hash/maphash"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater.example/tidewater/internal/node/state/rowcache"
	rowstore "tidewater.example/tidewater/internal/node/store"
	"tidewater.example/tidewater/rules"
)

// A node that has just started is idle until it has links and a leader, and then meets a backlog with an empty cache. To read
// the recent rows in order costs a fraction of looking each up, so it does that meanwhile. See journal/decisions/cold-start.md.

const (
	// warmFor is about how long links and an election take between regions. After that the cores are needed.
	warmFor = 500 * time.Millisecond
	// warmBytes is about what a disk reads in that time.
	warmBytes = 512 << 20
	// changedBits leaves few false matches after a second of writes.
	changedBits = 1 << 22
)

// warming fills the cache from a view of the store, while later writes may change the same rows.
type warming struct {
	ended atomic.Bool
	done  sync.WaitGroup

	mutex   sync.RWMutex // is held for the whole of each write
	seed    maphash.Seed
	changed []uint64 // a bit for the hash of each key that has been written since the view; nil unless there is one
}

// Warm starts to fill the cache with the live rows that have changed lately. Call it at most once.
func (m *Machine) Warm() {
	if s, onDisk := m.store.(*diskStore); onDisk {
		s.warm(warmFor)
	}
}

func (s *diskStore) warm(limit time.Duration) {
	w := &s.warming
	w.done.Go(func() {
		view, err := s.beginWarming()
		if err != nil {
			return
		}
		defer view.Close()
		defer w.forget()
		defer time.AfterFunc(limit, func() { w.ended.Store(true) }).Stop()
		var readers errgroup.Group
		threads := max(1, runtime.GOMAXPROCS(0)*2/3) // the others shake hands
		readers.SetLimit(threads)
		for _, span := range view.Ranges(1<<20, 4*threads) {
			readers.Go(func() error { return s.warmRange(view, span) })
		}
		_ = readers.Wait() // Damage is reported by whoever needs the row, or by the scrub.
	})
}

func (s *diskStore) warmRange(view *rowstore.View, span rowstore.Range) error {
	const together = 64
	var (
		w    = &s.warming
		rows = make([]rowcache.Change, 0, together)
		room []byte
	)
	if w.ended.Load() {
		return nil
	}
	if index := []byte{rules.IndexPrefix}; len(span.End) == 0 || bytes.Compare(span.End, index) > 0 {
		span.End = index // no write looks those up
	}
	err := view.Scan(span.Start, span.End, func(key, value []byte) bool {
		if !isSpent(key, value) {
			room = append(append(room, key...), value...)
			row := room[len(room)-len(key)-len(value):]
			rows = append(rows, rowcache.Change{Key: row[:len(key)], Value: row[len(key):]})
		}
		if len(rows) == together {
			w.fill(s.cache, rows)
			rows, room = rows[:0], room[:0]
		}
		return !w.ended.Load()
	})
	w.fill(s.cache, rows)
	return err
}

func (s *diskStore) beginWarming() (*rowstore.View, error) {
	w := &s.warming
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.changed, w.seed = make([]uint64, changedBits/64), maphash.MakeSeed()
	return s.rows.RecentView(min(warmBytes, uint64(s.config.CacheBytes)))
}

func (w *warming) forget() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.changed = nil
}

func (w *warming) bitOf(key []byte) (word *uint64, bit uint64) {
	hash := maphash.Bytes(w.seed, key) % changedBits
	return &w.changed[hash/64], 1 << (hash % 64)
}

// fill gives the cache those of the view's rows that have not changed since.
func (w *warming) fill(cache *rowcache.Cache, rows []rowcache.Change) {
	w.mutex.RLock()
	defer w.mutex.RUnlock()
	unchanged := rows[:0]
	for _, row := range rows {
		if word, bit := w.bitOf(row.Key); *word&bit == 0 {
			unchanged = append(unchanged, row)
		}
	}
	cache.Put(unchanged...)
}

// passOver keeps the view's value of a row out of the cache from now on. It needs w.mutex.
func (w *warming) passOver(key []byte) {
	if w.changed != nil {
		word, bit := w.bitOf(key)
		*word |= bit
	}
}

func (w *warming) stop() {
	w.ended.Store(true)
	w.done.Wait()
}
