package state

import (
	"bytes"
	"math/bits"
	"slices"
	"time"
)

// fetchBytesPerRow is what a batch may hold for each row that it wants, on average. A write of 30 bytes can name a row
// of 64 KB, and thousands of them wait at once. Rows that do not fit are read when their turn comes.
const fetchBytesPerRow = 512

// fetchedRows is what the store had of the rows that a batch will read. With the log from since on, it
// gives each of them as it is at the tip, however many entries have been applied or undone meanwhile.
type fetchedRows struct {
	log   *versionLog
	since place // the store was at or past this
	rows  []fetchedRow
	slots []int32 // a hash table of indexes into rows, plus one
	bytes []byte
	room  int // how many more bytes of values it may take

	// What the store is asked for.
	keys    [][]byte
	indexes []int32
	onFound func(int, []byte) // found

	inUse bool // the ordered goroutine has begun on it
}

// fetchedRow gives its key and value as parts of fetchedRows.bytes.
type fetchedRow struct {
	hash                   uint64
	key, value             int
	keyLength, valueLength int32
	size                   int32 // in the store, also if it is not loaded
	loaded                 bool
}

func (f *fetchedRows) want(key []byte) {
	f.rows = append(f.rows, fetchedRow{hash: f.log.hash(key), key: len(f.bytes), keyLength: int32(len(key))})
	f.bytes = append(f.bytes, key...)
}

func (f *fetchedRows) keyOf(row *fetchedRow) []byte { return f.bytes[row.key:][:row.keyLength] }

func (f *fetchedRows) valueOf(row *fetchedRow) []byte {
	return rowIn(f.bytes[row.value:], int(row.valueLength))
}

// slot returns where a key is in the table, or would be.
func (f *fetchedRows) slot(hash uint64, key []byte) *int32 {
	for i := hash >> 32; ; i++ {
		slot := &f.slots[i&uint64(len(f.slots)-1)]
		if *slot == 0 {
			return slot
		}
		if row := &f.rows[*slot-1]; row.hash == hash && bytes.Equal(f.keyOf(row), key) {
			return slot
		}
	}
}

func (f *fetchedRows) find(hash uint64, key []byte) (value []byte, loaded bool) {
	if f == nil {
		return nil, false
	}
	if index := *f.slot(hash, key); index != 0 {
		row := &f.rows[index-1]
		return f.valueOf(row), row.loaded
	}
	return nil, false
}

// fetch reads the wanted rows together, except those that the log is ahead of the store on. It ignores
// a failure: apply finds the row unloaded, reads it again and stops the node.
func (m *Machine) fetch(f *fetchedRows) {
	size := 2 << bits.Len(uint(len(f.rows)))
	f.slots, f.keys, f.indexes = slices.Grow(f.slots[:0], size)[:size], f.keys[:0], f.indexes[:0]
	if clear(f.slots); len(f.rows) == 0 {
		return
	}
	stored := hold(&m.trailer.stored)
	f.since, f.inUse, f.room = stored.end, false, fetchBytesPerRow*len(f.rows)
	f.touch()
	m.log.rewinding.RLock()
	for i := range f.rows {
		row := &f.rows[i]
		key := f.keyOf(row)
		if slot := f.slot(row.hash, key); *slot == 0 {
			*slot, row.loaded = int32(i+1), false
			if m.log.newest(row.hash, key, f.since) == 0 {
				f.keys, f.indexes = append(f.keys, key), append(f.indexes, int32(i))
			}
		}
	}
	m.log.rewinding.RUnlock()
	stored.views.Add(-1)
	if len(f.keys) > 0 {
		_ = m.store.load(f.keys, f.onFound)
	}
}

func (f *fetchedRows) found(i int, value []byte) {
	row := &f.rows[f.indexes[i]]
	if row.size = int32(len(value)); len(value) > f.room {
		return
	}
	f.room -= len(value)
	row.value, row.valueLength, row.loaded = len(f.bytes), int32(len(value)), true
	f.bytes = append(f.bytes, value...)
}

// fetchWork returns about how long the store takes to read rows: a microsecond each, and a nanosecond a byte.
func fetchWork(rows []fetchedRow) (work time.Duration) {
	for i := range rows {
		work += time.Microsecond + time.Duration(rows[i].size)
	}
	return work
}

// use makes a batch's rows those that the rules see. If the batch has waited so long that the log no longer
// reaches back to them, they are read again.
func (m *Machine) use(w *workspace) {
	f := &w.rows
	if f.log != m.log || len(f.rows) == 0 {
		return
	}
	if f.since < m.log.floor() {
		m.fetch(f)
	}
	if !f.inUse {
		f.inUse = true
		w.touch()
	}
	m.txn.fetched = f
}

const cacheLine = 64

// touch brings what another core has prepared into this one's cache.
//
//go:noinline
func (w *workspace) touch() (sum uint64) {
	for i := range w.signed {
		s := &w.signed[i]
		sum += uint64(s.key) + uint64(s.check.Key[0]) + uint64(len(s.check.Message))
	}
	for i := range w.writes {
		if write := &w.writes[i]; write.Document != "" {
			sum += uint64(write.Document[0]) + uint64(len(write.Payload)) + uint64(write.rows)
		}
	}
	for i := 0; i < len(w.drafts); i += cacheLine {
		sum += uint64(w.drafts[i])
	}
	return sum + w.rows.touch()
}

// touch brings the rows and their buckets into this core's cache. In loops this short the processor waits
// for all the misses together, where the rules would meet them one by one.
//
//go:noinline
func (f *fetchedRows) touch() (sum uint64) {
	for i := 0; i < len(f.bytes); i += cacheLine {
		sum += uint64(f.bytes[i])
	}
	for i := 0; i < len(f.slots); i += cacheLine / 4 {
		sum += uint64(f.slots[i])
	}
	for i := range f.rows {
		sum += f.log.head(f.rows[i].hash).Load()
	}
	return sum
}
