package state

import (
	"errors"
	"runtime"

	"tidewater.example/tidewater/internal/state/rowcache"
	"tidewater.example/tidewater/rules"
	"tidewater.example/tidewater/trade"
)

var errCacheFull = errors.New("the cache can learn no more")

// warm shows the cache every row, in order, so that it can also tell which rows do not exist. It ends
// early if the store closes or fails, or has more rows than the cache's filters can hold.
func (s *diskStore) warm() {
	defer close(s.warmed)
	w := warmer{cache: s.cache}
	for _, span := range stateSpans {
		err := walk(s, span, w.add, func(next []byte) error {
			w.show()
			if s.cache.ShownBefore(next); w.shown > s.cache.Capacity() {
				return errCacheFull
			}
			runtime.Gosched()
			return nil
		})
		if err != nil {
			return
		}
	}
	w.show()
	s.cache.Complete()
}

// warmer shows rows to the cache a few at a time, so that their waits for memory overlap.
type warmer struct {
	cache   *rowcache.Cache
	rows    [rowcache.TouchRows]Row
	waiting int
	shown   int
}

func (w *warmer) add(key, value []byte) {
	row := &w.rows[w.waiting]
	row.Key, row.Value = append(row.Key[:0], key...), append(row.Value[:0], value...)
	if w.waiting++; w.waiting == len(w.rows) {
		w.show()
	}
}

func (w *warmer) show() {
	w.cache.Touch(w.waiting, func(i int) []byte { return w.rows[i].Key })
	for _, row := range w.rows[:w.waiting] {
		w.cache.Show(row.Key, row.Value)
	}
	w.shown, w.waiting = w.shown+w.waiting, 0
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
