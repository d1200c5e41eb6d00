package state

import (
	"bytes"
	"cmp"
	"slices"
	"sync"
	"sync/atomic"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/rules"
)

// Row is a key and its value. Neither may be changed.
type Row struct{ Key, Value []byte }

// View is the committed state at exactly one size. It never delays commit or the store, but later
// changes stay in memory until it is released.
type View struct {
	machine *Machine
	at      *batch
}

// View returns the newest committed state. Any goroutine may call it, and must then call Release once.
func (m *Machine) View() View { return View{m, hold(&m.committed)} }

// hold keeps the trailer from dropping the batch at a mark, and so any later one.
func hold(mark *atomic.Pointer[batch]) *batch {
	for {
		b := mark.Load()
		b.views.Add(1)
		if mark.Load() == b { // otherwise the trailer may have passed b before it was counted
			return b
		}
		b.views.Add(-1)
	}
}

// Release ends the view.
func (v View) Release() { v.at.views.Add(-1) }

// Size returns the number of entries that the view reflects.
func (v View) Size() uint64 { return v.at.size }

// Time returns the ledger time of the view.
func (v View) Time() entry.Time { return v.at.time }

// Roster returns the roster of the view, or nil before the genesis is committed.
func (v View) Roster() *governance.Roster { return v.at.roster }

// Get returns a state row's value, or nil if there is no such row. Index rows are seen only by Scan.
func (v View) Get(key []byte) ([]byte, error) {
	if !isStateKey(key) {
		return nil, nil
	}
	m, stored := v.machine, hold(&v.machine.trailer.stored)
	defer stored.views.Add(-1)
	from := min(stored.end, v.at.end)
	if value, found := m.log.valueAt(key, from, v.at.end); found {
		return value, nil
	}
	// A row that changes after the view stays in the log. So if it is still not there after the read,
	// the store cannot have been ahead of the view.
	value, err := m.store.get(key)
	if logged, found := m.log.valueAt(key, from, v.at.end); found {
		return logged, nil
	}
	return value, err
}

// GetAll is Get for many keys of state rows. It issues their reads together, and leaves the cache to rows in use.
func (v View) GetAll(keys [][]byte) ([][]byte, error) {
	m, stored := v.machine, hold(&v.machine.trailer.stored)
	defer stored.views.Add(-1)
	values := make([][]byte, len(keys))
	if err := m.store.load(keys, func(i int, value []byte) { values[i] = bytes.Clone(value) }); err != nil {
		return nil, err
	}
	for i, key := range keys { // As in Get, the log is asked after the store.
		if logged, found := m.log.valueAt(key, min(stored.end, v.at.end), v.at.end); found {
			values[i] = logged
		}
	}
	return values, nil
}

// Scan returns up to limit rows, in order, whose keys begin with prefix and are greater than after.
// A prefix that begins with rules.IndexPrefix gives index rows, whose values are empty.
func (v View) Scan(prefix, after []byte, limit int) ([]Row, error) {
	if len(prefix) == 0 || prefix[0] == progressPrefix {
		return nil, errScanPrefix
	}
	span := KeyRange{Start: prefix, End: prefixEnd(prefix)}
	if bytes.Compare(after, prefix) >= 0 {
		span.Start = append(slices.Clip(after), 0)
	}
	if limit <= 0 || !span.contains(span.Start) {
		return nil, nil
	}
	var rows []Row
	err := v.Visit(span, func(key, value []byte) bool {
		rows = append(rows, Row{bytes.Clone(key), append([]byte{}, value...)})
		return len(rows) < limit
	})
	if err != nil {
		return nil, err
	}
	return rows, nil
}

// Visit shows the rows of a span in order, until visit returns false. The span holds only index rows, or none. The bytes
// are only lent.
func (v View) Visit(span KeyRange, visit func(key, value []byte) bool) error {
	oldest := hold(&v.machine.trailer.stored) // the store is at or past this from now on
	defer oldest.views.Add(-1)
	if v.at.size < oldest.size {
		oldest = v.at
	}
	var corrections []correction
	memory := scratchCorrections.Get().(*[]correction)
	defer scratchCorrections.Put(memory)
	more := true
	// visitCorrected visits the corrected rows up to and including a key, or all of them for nil. It tells whether
	// that key was among them.
	visitCorrected := func(through []byte) (corrected bool) {
		for ; more && len(corrections) > 0 && (through == nil || bytes.Compare(corrections[0].Key, through) <= 0); corrections = corrections[1:] {
			c := &corrections[0]
			more, corrected = c.Value == nil || visit(c.Key, c.Value), bytes.Equal(c.Key, through)
		}
		return corrected
	}
	err := v.machine.store.scan(span, func(stored uint64) {
		corrections = v.corrections((*memory)[:0], oldest, stored, span)
		*memory = corrections
	}, func(key, value []byte) bool {
		if !visitCorrected(key) && more {
			more = visit(key, value)
		}
		return more
	})
	if err == nil {
		visitCorrected(nil)
	}
	return err
}

// correction is a row that differs between the store and a view. Its value is nil if the view lacks it.
type correction struct {
	Row
	distance int // of its version from the view; the nearest of a key's counts
}

var scratchCorrections = sync.Pool{New: func() any { return new([]correction) }}

// corrections fills an empty slice with those in span for the store at size stored, in order.
func (v View) corrections(rows []correction, oldest *batch, stored uint64, span KeyRange) []correction {
	b := oldest
	for b.size < stored {
		b = b.next.Load()
	}
	var index indexer
	var indexKey []byte
	distance := 0
	for _, c := range v.machine.log.between(min(b.end, v.at.end), max(b.end, v.at.end)) {
		key, from, to, step := c.key(), c.previous(), c.value(), -1
		if v.at.end < b.end { // The store is ahead, so the change is undone.
			from, to, step = to, from, 1
		}
		if distance += step; span.Start[0] == rules.IndexPrefix {
			index.change(key, from, to, func(list []byte, joins bool) {
				if indexKey = append(append(indexKey[:0], list...), key...); span.contains(indexKey) {
					rows = append(rows, correction{Row{Key: bytes.Clone(indexKey)}, distance})
					if joins {
						rows[len(rows)-1].Value = []byte{}
					}
				}
			})
		} else if span.contains(key) {
			rows = append(rows, correction{Row{key, to}, distance})
		}
	}
	slices.SortFunc(rows, func(a, b correction) int { return cmp.Or(bytes.Compare(a.Key, b.Key), a.distance-b.distance) })
	return slices.CompactFunc(rows, func(a, b correction) bool { return bytes.Equal(a.Key, b.Key) })
}
