package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
)

// changeLog is changes, one after the other:
//
//	the key's length (2) ‖ the number of postings (2) ‖ twice the value's length, plus one if deleted (4) ‖ link (4) ‖
//	key ‖ postings (4 each) ‖ value
//
// Only the memtable's hash index uses the link.
type changeLog []byte

const (
	changeHead   = 12
	postingBytes = 4
)

func (l changeLog) key(offset uint32) []byte {
	b := l[offset:]
	return b[changeHead : changeHead+int(binary.LittleEndian.Uint16(b))]
}

func (l changeLog) postings(offset uint32) []byte {
	b := l[offset:]
	return b[changeHead+int(binary.LittleEndian.Uint16(b)):][:postingBytes*int(binary.LittleEndian.Uint16(b[2:]))]
}

// parts returns where a change's key ends, and where its value begins and ends.
func (l changeLog) parts(offset uint32) (keyEnd, value, end int, deleted bool) {
	head := binary.LittleEndian.Uint64(l[offset:])
	keyEnd = int(offset) + changeHead + int(uint16(head))
	value = keyEnd + postingBytes*int(uint16(head>>16))
	return keyEnd, value, value + int(head>>33), head>>32&1 == 1
}

func (l changeLog) link(offset uint32) []byte { return l[offset+8:][:4] }

// touchedChanges is how many changes are fetched from memory together.
const touchedChanges = 16

// touch reads some changes. In a loop this short the processor waits for many misses together.
//
//go:norace
//go:noinline
func (l changeLog) touch(offsets []uint32) (sum byte) {
	for _, offset := range offsets {
		sum += l[offset] + l[min(int(offset)+lineBytes, len(l)-1)] + l[min(int(offset)+2*lineBytes, len(l)-1)]
	}
	return sum
}

// Posting says that a row joins a list or leaves it. While it is in the list there is an empty index row, whose key is the
// list's name and then the row's key.
type Posting uint32

func (p Posting) list() int    { return int(p >> 1) }
func (p Posting) leaves() bool { return p&1 == 1 }

func firstPosting(b []byte) Posting { return Posting(binary.LittleEndian.Uint32(b)) }

// maxBatchBytes keeps a memtable's offsets within 32 bits.
const maxBatchBytes = 2 << 30

// Batch is changes in any order, of which the last to a key counts. It copies them. Its zero value is ready.
type Batch struct {
	log     changeLog
	items   []sortItem
	scratch []sortItem
	err     error // for Write to return

	// Lists keep their numbers through a Reset.
	numbers map[string]int
	names   []string // only ever grows, so layers share it
	counts  []uint32 // of postings
}

// Posting returns that of a row which joins a list, or leaves it. It is good for this batch only. The list's name must
// begin with Config.IndexPrefix, and must not begin another list's name. A row may only join a list that it is not in, and leave
// one that it is in.
func (b *Batch) Posting(list []byte, joins bool) Posting {
	number, known := b.numbers[string(list)]
	if !known {
		if b.numbers == nil {
			b.numbers = map[string]int{}
		}
		number, b.names, b.counts = len(b.names), append(b.names, string(list)), append(b.counts, 0)
		b.numbers[b.names[number]] = number
	}
	if joins {
		return Posting(number << 1)
	}
	return Posting(number<<1 | 1)
}

// Set adds or replaces a row, which must not be an index row. A nil value is an empty one.
func (b *Batch) Set(key, value []byte, postings ...Posting) { b.add(key, value, 0, postings) }

// Delete removes a row, if there is one.
func (b *Batch) Delete(key []byte, postings ...Posting) { b.add(key, nil, 1, postings) }

func (b *Batch) add(key, value []byte, deleted uint64, postings []Posting) {
	if err := checkRow(key, value); err != nil {
		b.err = err
		return
	}
	offset := len(b.log)
	b.items = append(b.items, sortItem{offset: uint32(offset), length: uint32(len(key))})
	b.items[len(b.items)-1].carry(slices.Clip(key))
	if size := changeHead + len(key) + postingBytes*len(postings) + len(value); offset+size > cap(b.log) {
		b.log = slices.Grow(b.log, size)
	}
	change := b.log[offset : offset+changeHead]
	binary.LittleEndian.PutUint64(change, uint64(len(key))|uint64(len(postings))<<16|deleted<<32|uint64(len(value))<<33)
	binary.LittleEndian.PutUint32(change.link(0), 0)
	change = append(change, key...)
	for _, p := range postings {
		if len(b.names[p.list()])+len(key) > MaxKeyBytes || len(postings) > math.MaxUint16 {
			b.err = fmt.Errorf("the row %.60q has too long a key for a list, or is in too many", key)
		}
		b.counts[p.list()]++
		change = binary.LittleEndian.AppendUint32(change, uint32(p))
	}
	b.log = b.log[:offset+len(append(change, value...))]
}

// Rows yields the key and the value of each change, in the order in which they were added. The bytes are the batch's.
func (b *Batch) Rows(yield func(key, value []byte) bool) {
	for offset := 0; offset < len(b.log); {
		keyEnd, value, end, _ := b.log.parts(uint32(offset))
		if !yield(b.log[offset+changeHead:keyEnd], b.log[value:end]) {
			return
		}
		offset = end
	}
}

// Reset empties the batch, and keeps its memory.
func (b *Batch) Reset() {
	b.log, b.items, b.err = b.log[:0], b.items[:0], nil
	clear(b.counts)
}

// check returns why a store cannot take the batch.
func (b *Batch) check(c *Config) error {
	switch {
	case b.err != nil:
		return b.err
	case len(b.log) > maxBatchBytes:
		return fmt.Errorf("a batch of %d bytes is above the store's limit of %d", len(b.log), maxBatchBytes)
	case slices.ContainsFunc(b.names, func(name string) bool { return name == "" || !c.isIndex([]byte(name[:1])) }):
		return errors.New("the name of a list does not begin as index rows do")
	}
	return nil
}

// layer is the order of one Write's changes. It never changes.
type layer struct {
	sorted []uint32 // offsets, in the order of their keys, and the newest first for each key
	// The changes with a posting for the list names[i] are listed[starts[i]:starts[i+1]], in the same order.
	names          []string
	starts, listed []uint32
}

// appendSorted adds the batch's changes to a log that has room for them, in the order of their layer. So a flush or a scan reads
// each layer from one end to the other. Index rows need no sorting, since a list has them in the order of their rows.
func (b *Batch) appendSorted(log changeLog) (changeLog, layer) {
	slices.Reverse(b.items)
	b.scratch = slices.Grow(b.scratch[:0], len(b.items))
	b.log.sort(b.items, b.scratch[:len(b.items)], 0)
	y := layer{sorted: make([]uint32, len(b.items)), names: b.names, starts: make([]uint32, len(b.names)+1)}
	total := uint32(0)
	for i, count := range b.counts {
		y.starts[i+1], total = total, total+count // each moves on to its list's end, which is the next one's start
	}
	y.listed = make([]uint32, total)
	for i, item := range b.items {
		y.sorted[i] = item.offset
	}
	for some := range slices.Chunk(y.sorted, touchedChanges) {
		b.log.touch(some)
		for i, offset := range some {
			keyEnd, value, end, _ := b.log.parts(offset)
			some[i], log = uint32(len(log)), append(log, b.log[offset:end]...)
			for postings := b.log[keyEnd:value]; len(postings) > 0; postings = postings[postingBytes:] {
				next := &y.starts[firstPosting(postings).list()+1]
				y.listed[*next], *next = some[i], *next+1
			}
		}
	}
	return log, y
}
