package state

import (
	"context"
	"hash/maphash"
	"runtime"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"tidewater.example/tidewater/internal/budget"
	"tidewater.example/tidewater/internal/node/state/rowcache"
	rowstore "tidewater.example/tidewater/internal/node/store"
	"tidewater.example/tidewater/rules"
)

// A node that has just started is idle until it has links and a leader, and then meets a backlog with an empty cache. To read
// a row for each of those writes would take the disk seconds. So the node reads the live rows in order meanwhile, in two ways:
//
//   - The store preloads them into the system's page cache. That takes the disk's time, but little of the processors'.
//   - Idle cores copy the most recent ones into the row cache, where a look-up costs a tenth as much. They stop at the first write.
//
// See journal/decisions/drain-on-a-large-ledger.md.

const (
	// warmBytes of the newest runs have about as many live rows as idle cores copy before an election ends.
	warmBytes = 512 << 20
	// changedBits leaves few false matches after a second of writes.
	changedBits = 1 << 22
)

// wantedByWrites is the keys of the rows that writes find. The others are history, index rows, and references, which a new
// write does not have yet.
var wantedByWrites = []rowstore.Range{
	{Start: []byte{rules.BillPrefix}, End: []byte{rules.HistoryPrefix}},
	{Start: []byte{rules.HistoryPrefix + 1}, End: []byte{rules.BystandersPrefix}},
	{Start: []byte{rules.GuardPrefix}, End: []byte{rules.GuardPrefix + 1}},
}

// warming is the work that Warm has begun. It fills the cache from a view of the store, while later writes may change the same rows.
type warming struct {
	cancel context.CancelFunc // or nil
	busy   atomic.Bool        // the cores are needed, so only the preloading goes on
	done   sync.WaitGroup

	mutex   sync.RWMutex // is held for the whole of each write
	seed    maphash.Seed
	changed []uint64 // a bit for the hash of each key that has been written since the view; nil unless there is one
}

// Warm starts to get the store ready for a backlog. Call it at most once, after the replay.
func (m *Machine) Warm() {
	s, onDisk := m.store.(*diskStore)
	if !onDisk {
		return
	}
	w := &s.warming
	ctx, cancel := context.WithTimeout(context.Background(), budget.Drain)
	w.cancel = cancel
	w.busy.Store(false)
	context.AfterFunc(ctx, w.giveWay)
	// Damage is reported by whoever needs the row, or by the scrub.
	w.done.Go(func() { _ = s.rows.Preload(ctx, wantedByWrites, s.config.CacheBytes) })
	w.done.Go(func() { _ = s.fillCache() })
}

func (s *diskStore) fillCache() error {
	view, err := s.beginWarming()
	if err != nil {
		return err
	}
	defer view.Close()
	defer s.warming.forget()
	var readers errgroup.Group
	threads := max(1, runtime.GOMAXPROCS(0)/2) // the others preload, and shake hands
	readers.SetLimit(threads)
	for _, part := range view.Ranges(1<<20, 4*threads) {
		for _, wanted := range wantedByWrites {
			if span, some := part.Within(wanted); some {
				readers.Go(func() error { return s.warmRange(view, span) })
			}
		}
	}
	return readers.Wait()
}

func (s *diskStore) warmRange(view *rowstore.View, span rowstore.Range) error {
	const together = 64
	var (
		w    = &s.warming
		rows = make([]rowcache.Change, 0, together)
		room []byte
	)
	if w.busy.Load() {
		return nil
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
		return !w.busy.Load()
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

func (w *warming) giveWay() {
	if !w.busy.Load() { // Every batch comes by, and a store would take the line from the other cores.
		w.busy.Store(true)
	}
}

func (w *warming) stop() {
	if w.cancel != nil {
		w.cancel()
	}
	w.done.Wait()
}
