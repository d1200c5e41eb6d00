package store

import (
	"bytes"
	"encoding/binary"
	"hash/maphash"
	"runtime"
	"slices"
)

// changeLog is changes, one after the other. Each is two bytes of its key's length, four of twice its value's length
// plus one if deleted, a byte that is set once it has replaced another change, the key and the value. Only the writer and
// the flush use that byte.
type changeLog []byte

const (
	replacedByte = 6
	changeHead   = 7
)

func (l changeLog) key(offset uint32) []byte {
	b := l[offset:]
	return b[changeHead : changeHead+int(binary.LittleEndian.Uint16(b))]
}

func (l changeLog) row(offset uint32) row {
	key, size := l.key(offset), binary.LittleEndian.Uint32(l[offset+2:])
	return row{key, l[int(offset)+changeHead+len(key):][:size>>1], size&1 == 1}
}

// next returns the offset of the change after one.
func (l changeLog) next(offset uint32) uint32 {
	head := l[offset:][:changeHead]
	return offset + changeHead + uint32(binary.LittleEndian.Uint16(head)) + binary.LittleEndian.Uint32(head[2:])>>1
}

// touchedChanges is how many changes are fetched from memory together.
const touchedChanges = 64

// touch reads some changes. In a loop this short the processor waits for many misses together.
//
//go:noinline
func (l changeLog) touch(items []sortItem) (sum byte) {
	for i := range items {
		sum += l[items[i].offset] + l[min(int(items[i].offset)+64, len(l)-1)]
	}
	return sum
}

// maxBatchBytes keeps a memtable's offsets within 32 bits.
const maxBatchBytes = 2 << 30

// Batch is changes in any order, of which the last to a key counts. It copies them. Its zero value is ready.
type Batch struct {
	log     changeLog
	items   []sortItem
	scratch []sortItem
	err     error // for Write to return
}

// Set adds or replaces a row. A nil value is an empty one.
func (b *Batch) Set(key, value []byte) { b.add(key, value, 0) }

// Delete removes a row, if there is one.
func (b *Batch) Delete(key []byte) { b.add(key, nil, 1) }

func (b *Batch) add(key, value []byte, deleted uint32) {
	if err := checkRow(key, value); err != nil {
		b.err = err
		return
	}
	b.items = append(b.items, sortItem{offset: uint32(len(b.log)), length: uint32(len(key))})
	b.log = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint16(b.log, uint16(len(key))), uint32(len(value))<<1|deleted)
	b.log = append(append(append(b.log, 0), key...), value...)
}

// Reset empties the batch, and keeps its memory.
func (b *Batch) Reset() { *b = Batch{log: b.log[:0], items: b.items[:0], scratch: b.scratch} }

// changes is the rows that are not yet in a run. A value of it never changes: adding makes a new one, which shares
// most of its memory. So a view is a copy of a few slices.
type changes struct {
	log changeLog
	// sorted is lists of offsets, oldest first, each in the order of its keys and with one change for each.
	// Lists of similar length are merged as they come, which is the sorting that a flush needs anyway.
	sorted [][]uint32
}

// longestMerge bounds the time that one Write spends on sorting.
const longestMerge = 1 << 15

// with returns the changes and a batch after them. It may be called once on a value. The batch goes into the
// log in the order of its keys, so that whatever walks a list later reads a few streams, and not all over.
func (c changes) with(b *Batch) changes {
	if len(b.items) == 0 {
		return c
	}
	b.scratch = slices.Grow(b.scratch[:0], len(b.items))
	b.log.sort(b.items, b.scratch[:len(b.items)], 0)
	list := make([]uint32, 0, len(b.items))
	if len(c.log)+len(b.log) > cap(c.log) {
		c.log = slices.Grow(c.log, max(len(b.log), len(c.log)/2)) // Go would add only a quarter.
	}
	for i, item := range b.items {
		if i%touchedChanges == 0 {
			b.log.touch(b.items[i:min(i+touchedChanges, len(b.items))])
		}
		offset, added := item.offset, uint32(len(c.log))
		c.log = append(c.log, b.log[offset:b.log.next(offset)]...)
		if last := len(list) - 1; last >= 0 && bytes.Equal(c.log.key(list[last]), c.log.key(added)) {
			list = list[:last]
			c.replaces(added)
		}
		list = append(list, added)
	}
	kept := len(c.sorted)
	for ; kept > 0 && len(c.sorted[kept-1]) < 2*len(list) && len(c.sorted[kept-1])+len(list) <= longestMerge; kept-- {
		list = c.merge(c.sorted[kept-1], list)
	}
	c.sorted = append(c.sorted[:kept:kept], list)
	return c
}

// replaces notes that the change at an offset has replaced another.
func (c *changes) replaces(offset uint32) {
	c.log[offset+replacedByte] = 1
}

func (c *changes) merge(older, newer []uint32) []uint32 {
	l, merged := c.log, make([]uint32, 0, len(older)+len(newer))
	for len(older) > 0 && len(newer) > 0 {
		order := bytes.Compare(l.key(older[0]), l.key(newer[0]))
		if order == 0 {
			c.replaces(newer[0])
		}
		if order < 0 {
			merged = append(merged, older[0])
		} else {
			merged, newer = append(merged, newer[0]), newer[1:]
		}
		if order <= 0 {
			older = older[1:]
		}
	}
	return append(append(merged, older...), newer...)
}

// memtable is changes with a hash index.
type memtable struct {
	changes
	at      Progress
	slots   []uint64 // the top half of a key's hash, then its latest offset plus one
	keys    int
	scratch []uint64
}

var memtableSeed = maphash.MakeSeed()

func memtableHash(key []byte) uint32 { return uint32(maphash.Bytes(memtableSeed, key)) }

// successor returns an empty memtable with room for about as much as this one holds.
func (m *memtable) successor() *memtable {
	slots := 64
	for slots < 2*m.keys {
		slots *= 2
	}
	return &memtable{changes: changes{log: make(changeLog, 0, min(4*len(m.log)/3, 64<<20))}, at: m.at, slots: make([]uint64, slots), scratch: m.scratch}
}

// slot returns the key's slot, or the empty one where it belongs.
func (m *memtable) slot(key []byte, hash uint32) *uint64 {
	for i := hash; ; i++ {
		slot := &m.slots[i&uint32(len(m.slots)-1)]
		if *slot == 0 || uint32(*slot>>32) == hash && bytes.Equal(m.log.key(uint32(*slot)-1), key) {
			return slot
		}
	}
}

// get returns the latest change to a key. Its bytes never change.
func (m *memtable) get(key []byte, hash uint32) (row, bool) {
	if slot := *m.slot(key, hash); slot != 0 {
		return m.log.row(uint32(slot) - 1), true
	}
	return row{}, false
}

// expect returns the slots' contents for the changes from an offset on, but for index rows, and brings their
// places into the cache. Every look-up waits while they are indexed, so that should find little left to do.
func (m *memtable) expect(log changeLog, from uint32, isIndex func(key []byte) bool) (latest []uint64) {
	for offset := from; int(offset) < len(log); offset = log.next(offset) {
		if key := log.key(offset); !isIndex(key) {
			m.scratch = append(m.scratch, uint64(memtableHash(key))<<32|uint64(offset+1))
		}
	}
	latest, m.scratch = m.scratch, m.scratch[:0]
	var sum uint64
	for _, slot := range latest {
		sum += m.slots[slot>>32&uint64(len(m.slots)-1)]
	}
	runtime.KeepAlive(sum)
	return latest
}

// index makes a change that expect has returned the latest of its key.
func (m *memtable) index(latest uint64) {
	if 2*m.keys > len(m.slots) {
		m.grow()
	}
	slot := m.slot(m.log.key(uint32(latest)-1), uint32(latest>>32))
	if *slot == 0 {
		m.keys++
	}
	*slot = latest
}

func (m *memtable) grow() {
	slots := make([]uint64, 2*len(m.slots))
	mask := uint64(len(slots) - 1)
	for _, slot := range m.slots {
		if slot != 0 {
			i := slot >> 32 & mask
			for slots[i] != 0 {
				i = (i + 1) & mask
			}
			slots[i] = slot
		}
	}
	m.slots = slots
}
