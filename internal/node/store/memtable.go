package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/maphash"
	"math/bits"
	"slices"
	"sync/atomic"
)

// changes is the rows that are not yet in a run. A Write only adds to both slices, so a view is a copy of them.
type changes struct {
	log    changeLog
	layers []layer // oldest first
}

// memtable is changes with a hash index. Its memory is used again after its flush, unless it has readers then.
type memtable struct {
	changes
	at Progress
	// A slot has a hash in its top half, and then the offset plus one of the latest change whose key has that hash. Each
	// change links to the one before in the same way. So a Write compares no keys.
	slots   []uint64
	used    int
	pending []uint64 // scratch for Write
	wider   []uint64 // the slots that index will move to, or nil
	readers atomic.Int32
}

var memtableSeed = maphash.MakeSeed()

func memtableHash(key []byte) uint32 { return uint32(maphash.Bytes(memtableSeed, key)) }

// hold returns the changes so far, which stay good until release. It needs the store's mutex. Nil is an empty memtable.
func (m *memtable) hold() changes {
	if m == nil {
		return changes{}
	}
	m.readers.Add(1)
	return changes{slices.Clip(m.log), m.layers}
}

func (m *memtable) release() {
	if m != nil {
		m.readers.Add(-1)
	}
}

// successor returns an empty memtable with room for about as much as this one holds. It may take the memory of one that
// has been flushed, unless that is nil.
func (m *memtable) successor(flushed *memtable) *memtable {
	const mostWasted = 3 // times what is needed, so that the memory of a rush is given back
	room, slots := min(4*len(m.log)/3, 64<<20), max(64, 2<<bits.Len(uint(m.used)))
	next := &memtable{at: m.at, pending: m.pending}
	if flushed != nil && flushed.readers.Load() == 0 && len(m.log) <= cap(flushed.log) && cap(flushed.log) <= mostWasted*room {
		next.log, next.slots = flushed.log[:0], flushed.slots
	} else {
		next.log = make(changeLog, 0, room)
	}
	if cap(next.slots) < slots {
		next.slots = newSlots(slots)
	} else {
		next.slots = next.slots[:slots]
		clear(next.slots)
	}
	return next
}

var errIndexRow = errors.New("a batch sets an index row, which only a posting may do")

// with returns the changes and a batch after them, and leaves in pending what index must then add. Every look-up waits
// for that step, so all the rest is done here.
func (m *memtable) with(b *Batch, c *Config) (changes, error) {
	added := m.changes
	if m.pending = m.pending[:0]; len(b.items) == 0 {
		return added, nil
	}
	if len(m.log)+len(b.log) > cap(m.log) {
		added.log = appendInPieces(make(changeLog, 0, len(m.log)+max(len(b.log), len(m.log)/2)), m.log)
	}
	log, y := b.appendSorted(added.log)
	for _, offset := range slices.Backward(y.sorted) { // the newest of a key last
		key := log.key(offset)
		if c.isIndex(key) {
			return added, errIndexRow
		}
		m.pending = append(m.pending, uint64(memtableHash(key))<<32|uint64(offset+1))
	}
	if needed := 2 * (m.used + len(m.pending)); needed > len(m.slots) {
		m.wider = m.rehashed(1 << bits.Len(uint(needed-1)))
	}
	return changes{log, append(added.layers, y)}, nil
}

// appendInPieces is append to a log that has room. Go cannot interrupt one copy, nor the clearing that append and slices.Grow
// do, and on new pages either takes 5 ms a megabyte. A collection that begins meanwhile waits for its end, and so does every
// goroutine that allocates. See journal/decisions/the-long-tail.md.
func appendInPieces(log, more changeLog) changeLog {
	const pieceBytes = 64 << 10
	for piece := range slices.Chunk(more, pieceBytes) {
		log = appendPiece(log, piece)
	}
	return log
}

// appendPiece is a call that needs a stack, since that is where a goroutine notices that it should stop.
//
//go:noinline
func appendPiece(log, piece changeLog) changeLog { return append(log, piece...) }

// slot returns the slot of a hash, or the empty one where it belongs.
func (m *memtable) slot(hash uint32) *uint64 {
	for i := hash; ; i++ {
		if slot := &m.slots[i&uint32(len(m.slots)-1)]; *slot == 0 || uint32(*slot>>32) == hash {
			return slot
		}
	}
}

// touch reads the slots for some hashes, each in the top half of a word, so that the processor waits for them together.
//
//go:noinline
func (m *memtable) touch(hashes []uint64) (sum uint64) {
	for _, hash := range hashes {
		sum += m.slots[hash>>32&uint64(len(m.slots)-1)]
	}
	return sum
}

// get returns the latest change to a key. Its bytes are good while the memtable is held.
func (m *memtable) get(key []byte, hash uint32) (r row, known bool) {
	for next := uint32(*m.slot(hash)); next != 0; next = binary.LittleEndian.Uint32(m.log.link(next - 1)) {
		if bytes.Equal(m.log.key(next-1), key) {
			_, value, end, deleted := m.log.parts(next - 1)
			return row{key, m.log[value:end], deleted}, true
		}
	}
	return r, false
}

// index makes each pending change the latest of its key.
func (m *memtable) index() {
	const together = 64
	if m.wider != nil {
		m.slots, m.wider = m.wider, nil
	}
	for some := range slices.Chunk(m.pending, together) {
		m.touch(some)
		for _, latest := range some {
			slot := m.slot(uint32(latest >> 32))
			if *slot == 0 {
				m.used++
			} else {
				binary.LittleEndian.PutUint32(m.log.link(uint32(latest)-1), uint32(*slot))
			}
			*slot = latest
		}
	}
}

// rehashed returns the slots in a larger table.
func (m *memtable) rehashed(size int) []uint64 {
	wider := memtable{slots: newSlots(size)}
	for _, slot := range m.slots {
		if slot != 0 {
			*wider.slot(uint32(slot >> 32)) = slot
		}
	}
	return wider.slots
}

// newSlots writes to each page, so that index meets no page fault while every look-up waits.
func newSlots(size int) []uint64 {
	const slotsPerPage = 512
	slots := make([]uint64, size)
	for i := 0; i < size; i += slotsPerPage {
		slots[i] = 0
	}
	return slots
}
