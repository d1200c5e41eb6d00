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

// fetchedRows is the rows that a batch will read, as the log or else the store had them. With the log from since on, it
// gives each of them as it is at the tip, however many entries have been applied or undone meanwhile.
type fetchedRows struct {
	log     *versionLog
	since   address // the store was at or past this
	rewinds uint64  // that the log had had
	rows    []fetchedRow
	slots   []int32 // a hash table of indexes into rows, plus one
	bytes   []byte
	room    int // how many more bytes of values it may take

	// What the store is asked for.
	keys    [][]byte
	indexes []int32
	onFound func(int, []byte) // found
}

// fetchedRow gives its key and value as parts of fetchedRows.bytes.
type fetchedRow struct {
	hash                   uint64
	head                   address // of its bucket, when it was fetched
	version                address // that it was taken from, or 0 for the store
	key, value             int
	keyLength, valueLength int32
	size                   int32 // also if it is not loaded
	loaded                 bool  // never if an earlier write of the batch has asked for the row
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

// find returns what the store had of a row.
func (f *fetchedRows) find(hash uint64, key []byte) (value []byte, loaded bool) {
	if f == nil {
		return nil, false
	}
	if index := *f.slot(hash, key); index != 0 {
		row := &f.rows[index-1]
		return f.valueOf(row), row.loaded && row.version == 0
	}
	return nil, false
}

// isCurrent tells whether a row that was loaded is the same at the tip.
func (f *fetchedRows) isCurrent(row *fetchedRow) bool {
	head := address(f.log.head(row.hash).Load())
	if f.rewinds != f.log.rewinds {
		return row.version == 0 && f.log.search(head, row.hash, f.keyOf(row), f.since) == 0
	}
	return f.log.search(head, row.hash, f.keyOf(row), max(f.since, row.head+1)) == 0
}

// fetch reads the wanted rows together. It ignores
// a failure: apply finds the row unloaded, reads it again and stops the node.
func (m *Machine) fetch(f *fetchedRows) {
	size := 2 << bits.Len(uint(len(f.rows)))
	f.slots, f.keys, f.indexes = slices.Grow(f.slots[:0], size)[:size], f.keys[:0], f.indexes[:0]
	if clear(f.slots); len(f.rows) == 0 {
		return
	}
	if s, onDisk := m.store.(*diskStore); onDisk {
		s.warming.giveWay()
	}
	stored := hold(&m.trailer.stored)
	f.since, f.room = stored.end, fetchBytesPerRow*len(f.rows)
	f.touchBuckets()
	m.log.rewinding.RLock()
	f.rewinds = m.log.rewinds
	for i := range f.rows {
		row := &f.rows[i]
		key := f.keyOf(row)
		if slot := f.slot(row.hash, key); *slot == 0 {
			*slot, row.loaded, row.head = int32(i+1), false, address(m.log.head(row.hash).Load())
			if row.version = m.log.search(row.head, row.hash, key, f.since); row.version == 0 {
				f.keys, f.indexes = append(f.keys, key), append(f.indexes, int32(i))
			} else {
				f.keep(row, m.log.at(row.version).value())
			}
		}
	}
	m.log.rewinding.RUnlock()
	stored.views.Add(-1)
	if len(f.keys) > 0 {
		_ = m.store.load(f.keys, f.onFound)
	}
}

func (f *fetchedRows) found(i int, value []byte) { f.keep(&f.rows[f.indexes[i]], value) }

func (f *fetchedRows) keep(row *fetchedRow, value []byte) {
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
		w.roster = nil // the sketches rest on the rows as they were
	}
	if m.touched != w.serial {
		m.touched = w.serial
		w.touch()
		f.claimBuckets()
		m.log.touchRoom(w)
	}
	m.txn.fetched = f
}
