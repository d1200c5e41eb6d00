package state

import (
	"errors"
	"math"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/tidewater/internal/state/rowcache"
	"tidewater.example/tidewater/rules"
	"tidewater.example/tidewater/trade"
)

const (
	// maxWarmers bounds the goroutines that fill the cache.
	maxWarmers = 8
	// A store of this size takes as long to show as the rows for 100,000 writes take to read one by one.
	largeStoreBytes = 256 << 20
	// maxGiveWay bounds the wait after each piece, so that the warm-up ends under any load.
	maxGiveWay = 20 * time.Millisecond
)

var errCacheFull = errors.New("the cache can learn no more")

// warmUp shows the cache every row after a start, so that it can also tell which rows do not exist.
type warmUp struct {
	store       *diskStore
	respite     *respite
	spans       []KeyRange // in order; all state rows
	large       bool
	taken       atomic.Int64
	rows, bytes atomic.Int64 // shown

	mutex    sync.Mutex
	finished []bool
	passed   int // spans before the first that is not finished
}

// warm ends early if the store closes or fails, or has more rows than the cache's filters can hold.
//
// A read that misses the cache costs as much as showing it eighty rows, and a node that restarts under
// load has tens of thousands of those to make. So most cores help for as long as rows find room. The
// rest only adds to the filters, and is left to one goroutine.
func (s *diskStore) warm(r *respite) {
	defer close(s.warmed)
	w := &warmUp{store: s, respite: r}
	if s.use(w.plan) != nil {
		return
	}
	var helpers sync.WaitGroup
	defer helpers.Wait()
	for range min(runtime.GOMAXPROCS(0)-1, maxWarmers) - 1 {
		helpers.Go(func() { w.showUpTo(s.config.rowCacheBytes()) })
	}
	w.showUpTo(math.MaxInt64)
}

func (w *warmUp) plan() error {
	cuts, bytes, err := tableStarts(w.store.db)
	w.large = bytes > largeStoreBytes
	var start []byte
	for _, end := range append(cuts, nil) {
		w.spans, start = append(w.spans, stateParts(KeyRange{Start: start, End: end})...), end
	}
	w.finished = make([]bool, len(w.spans))
	return err
}

// showUpTo takes one span after another, until the cache has been shown some bytes in all.
func (w *warmUp) showUpTo(bytes int64) {
	group := rowGroup{warmUp: w}
	for w.bytes.Load() < bytes {
		i := int(w.taken.Add(1)) - 1
		if i >= len(w.spans) || walk(w.store, w.spans[i], group.add, w.pause) != nil {
			return
		}
		group.show()
		w.finish(i)
	}
}

func (w *warmUp) pause() error {
	if w.rows.Load() > int64(w.store.cache.Capacity()) {
		return errCacheFull
	}
	runtime.Gosched()
	w.giveWay()
	for w.respite.lasts() {
		time.Sleep(respiteLength / 10)
	}
	return nil
}

// giveWay waits while writes have a use for every core. A large store takes too long to show for that
// to help a node that is catching up.
func (w *warmUp) giveWay() {
	for end := time.Now().Add(maxGiveWay); w.large && int(w.store.coldReaders.Load()) >= runtime.GOMAXPROCS(0) && time.Now().Before(end); {
		time.Sleep(time.Millisecond)
	}
}

func (w *warmUp) finish(span int) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for w.finished[span] = true; w.passed < len(w.spans) && w.finished[w.passed]; {
		w.passed++
	}
	if w.passed == len(w.spans) {
		w.store.cache.Complete()
	} else {
		w.store.cache.ShownBefore(w.spans[w.passed].Start)
	}
}

// rowGroup shows rows to the cache a few at a time, so that their waits for memory overlap.
type rowGroup struct {
	warmUp *warmUp
	rows   [rowcache.TouchRows]Row
	count  int
}

func (g *rowGroup) add(key, value []byte) {
	row := &g.rows[g.count]
	row.Key, row.Value = append(row.Key[:0], key...), append(row.Value[:0], value...)
	if g.count++; g.count == len(g.rows) {
		g.show()
	}
}

func (g *rowGroup) show() {
	cache, bytes := g.warmUp.store.cache, 0
	cache.Touch(g.count, func(i int) []byte { return g.rows[i].Key })
	for _, row := range g.rows[:g.count] {
		cache.Show(row.Key, row.Value)
		bytes += len(row.Key) + len(row.Value)
	}
	g.warmUp.rows.Add(int64(g.count))
	g.warmUp.bytes.Add(int64(bytes))
	g.count = 0
}

// isSpent tells whether only a repeated write, or a reader of history, is likely to want a row. Most
// rows of an old ledger are spent, and must not push the documents in use out of the cache.
func isSpent(key, value []byte) bool {
	switch key[0] {
	case rules.ReferencePrefix, rules.HistoryPrefix:
		return true
	case rules.BillPrefix, rules.CreditPrefix, rules.DrawingPrefix: // nobody holds it, and it waits for nobody
		var scratch [8]trade.Listing
		return len(trade.AppendListings(scratch[:0], key, value)) == 0
	}
	return false
}
