// Package memtable holds the changes that a store has not yet written.
package memtable

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"tidewater.example/tidewater/journal/store-prototype/kv"
)

// Table is a log of changes with a hash index. Index rows are not in that, since nothing looks them up.
type Table struct {
	Position uint64 // after its last change

	log     []byte   // each change: class, key length, two bytes of value length, key, value
	offsets []uint32 // of the changes
	slots   []uint64 // the top half of a key's hash, then its latest offset plus one
	order   []sortKey
}

const headBytes = 4

func newTable(writes int) *Table {
	slots := 1 << 13
	for slots < 4*writes {
		slots *= 2
	}
	return &Table{log: make([]byte, 0, 200*writes), slots: make([]uint64, slots)}
}

func (t *Table) at(offset uint32) kv.Row {
	b := t.log[offset:]
	keyEnd := headBytes + int(b[1])
	return kv.Row{Class: kv.Class(b[0]), Key: b[headBytes:keyEnd], Value: b[keyEnd : keyEnd+int(binary.LittleEndian.Uint16(b[2:]))]}
}

// slot returns the key's slot, or the empty one where it belongs.
func (t *Table) slot(key []byte, hash uint64) *uint64 {
	for i := hash; ; i++ {
		slot := &t.slots[i&uint64(len(t.slots)-1)]
		if *slot == 0 || *slot>>32 == hash>>32 && bytes.Equal(t.at(uint32(*slot)-1).Key, key) {
			return slot
		}
	}
}

func (t *Table) put(row kv.Row) {
	offset := uint32(len(t.log))
	t.log = binary.LittleEndian.AppendUint16(append(t.log, byte(row.Class), byte(len(row.Key))), uint16(len(row.Value)))
	t.log, t.offsets = append(append(t.log, row.Key...), row.Value...), append(t.offsets, offset)
	if row.Key[0] != kv.IndexPrefix {
		hash := kv.Hash(row.Key)
		*t.slot(row.Key, hash) = hash>>32<<32 | uint64(offset+1)
	}
}

// sortKey holds enough of a key to settle nearly every comparison without reading the log.
type sortKey struct {
	words  [4]uint64
	offset uint32
}

// Rows yields the latest change to each key, in order. It may run beside Get.
func (t *Table) Rows(yield func(kv.Row) bool) {
	t.order = t.order[:0]
	for _, offset := range t.offsets {
		var padded [32]byte
		copy(padded[:], t.at(offset).Key)
		k := sortKey{offset: offset}
		for i := range k.words {
			k.words[i] = binary.BigEndian.Uint64(padded[8*i:])
		}
		t.order = append(t.order, k)
	}
	slices.SortFunc(t.order, func(a, b sortKey) int {
		for i, word := range a.words {
			if word != b.words[i] {
				return cmp.Compare(word, b.words[i])
			}
		}
		return cmp.Or(bytes.Compare(t.at(a.offset).Key, t.at(b.offset).Key), cmp.Compare(b.offset, a.offset))
	})
	var last []byte
	for _, k := range t.order {
		if row := t.at(k.offset); !bytes.Equal(row.Key, last) {
			if last = row.Key; !yield(row) {
				return
			}
		}
	}
}

// Pair takes changes in one table while the other is written out.
type Pair struct {
	active, previous *Table
	writes           uint64
	write            func(*Table) error
	written          chan error // holds the outcome of the last write, once that is over
}

// NewPair returns a pair that calls write in the background after each so many writes.
func NewPair(position uint64, writes int, write func(*Table) error) *Pair {
	p := &Pair{active: newTable(writes), previous: newTable(writes), writes: uint64(writes), write: write, written: make(chan error, 1)}
	p.active.Position, p.previous.Position = position, position
	p.written <- nil
	return p
}

// Get returns the latest change to a key, which is valid until the next Apply.
func (p *Pair) Get(key []byte, hash uint64) (kv.Row, bool) {
	for _, t := range [...]*Table{p.active, p.previous} {
		if slot := *t.slot(key, hash); slot != 0 {
			return t.at(uint32(slot) - 1), true
		}
	}
	return kv.Row{}, false
}

// Put adds a change of the batch that the next Advance ends.
func (p *Pair) Put(row kv.Row) { p.active.put(row) }

// Due reports whether Advance to this position would start a write.
func (p *Pair) Due(position uint64) bool { return position-p.previous.Position >= p.writes }

// Advance ends a batch. It waits if both tables are full.
func (p *Pair) Advance(position uint64) error {
	if p.active.Position = position; !p.Due(position) {
		return nil
	}
	return p.swap()
}

func (p *Pair) swap() error {
	if err := <-p.written; err != nil {
		return err
	}
	full, empty := p.active, p.previous
	empty.log, empty.offsets, empty.Position = empty.log[:0], empty.offsets[:0], full.Position
	clear(empty.slots)
	p.active, p.previous = empty, full
	go func() { p.written <- p.write(full) }()
	return nil
}

// Flush returns once all changes have been written.
func (p *Pair) Flush() error {
	if err := p.swap(); err != nil {
		return err
	}
	err := <-p.written
	p.written <- err
	return err
}
