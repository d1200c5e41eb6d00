package rowcache

import (
	"bytes"
	"math"
)

// The layout of a page. Its head and its data together take one page of memory.
const (
	pageBytes  = 4096
	maxRecords = 63
	headBytes  = 3 * (maxRecords + 1)
	dataBytes  = pageBytes - headBytes

	// A larger row would push out too many others.
	maxRecordBytes = dataBytes / 4
	maxKeyBytes    = math.MaxUint8

	// growthBytes are left free after a new record. A bill's row grows by about three with each event, and is
	// changed in place while it fits.
	growthBytes = 12
	recordHead  = 2

	deadTag = 0 // that of a record that only takes up room, and of those past the last
)

// A mark says where a record ends, and has three more bits of its key's hash than the tag has.
const (
	endBits   = 1<<12 - 1
	checkBits = 7 << 12
	spentBit  = 1 << 15
)

// shardMemory is the pages of one shard. Their heads lie together. At the start of each page of memory they would all
// compete for the same few places in the processor's caches. See journal/decisions/less-for-each-write.md.
type shardMemory struct {
	heads [maxShardPages]head
	data  [maxShardPages][dataBytes]byte
}

// head describes a page's records. Record i has tags[i], and is the data from the end in marks[i] to that in marks[i+1],
// whose other bits are its own. All zeros is an empty page.
type head struct {
	tags  [maxRecords]byte
	count byte
	marks [maxRecords + 1]uint16
}

// page holds the rows whose keys hash to it, oldest first. Each record is a byte for the length of its key, a byte for
// the room that is free at its end, the key, the value and that room.
type page struct {
	*head
	data []byte // Go would check a pointer to an array by reading its first byte, which costs a miss
}

func recordBytes(key, value []byte) int { return recordHead + len(key) + len(value) + growthBytes }

// start returns where a record begins, which is where the one before ends.
//
//go:norace
func (p *head) start(i int) int { return int(p.marks[i] & endBits) }

// candidate returns the first record from an index on that has a hash's tag and check, or -1.
//
//go:norace
func (p *head) candidate(h hash, from int) int {
	for {
		i := bytes.IndexByte(p.tags[from:], h.tag())
		if i < 0 {
			return -1
		}
		if from += i + 1; p.marks[from]&checkBits == h.check() {
			return from - 1
		}
	}
}

func (p page) bytes(i int) []byte { return p.data[p.start(i):p.start(i+1)] }

func (p page) record(i int) (key, value []byte) {
	b := p.bytes(i)
	keyEnd := recordHead + int(b[0])
	return b[recordHead:keyEnd], b[keyEnd : len(b)-int(b[1])]
}

// find returns the index of a key's record, or -1.
func (p page) find(h hash, key []byte) int {
	for i := p.candidate(h, 0); i >= 0; i = p.candidate(h, i+1) {
		if found, _ := p.record(i); string(found) == string(key) {
			return i
		}
	}
	return -1
}

func (p *head) isSpent(i int) bool { return p.marks[i+1]&spentBit != 0 }
func (p *head) isDead(i int) bool  { return p.tags[i] == deadTag }
func (p *head) kill(i int)         { p.tags[i] = deadTag }

// overwrite gives a record a value that is not spent, if that fits.
func (p page) overwrite(i int, value []byte) (fits bool) {
	b := p.bytes(i)
	room := b[recordHead+int(b[0]):]
	if free := len(room) - len(value); len(value) == 0 || free < 0 || free > math.MaxUint8 {
		return false
	}
	b[1] = byte(len(room) - copy(room, value))
	p.marks[i+1] &^= spentBit
	return true
}

func (p *head) hasRoom(bytes int) bool {
	return p.count < maxRecords && p.start(int(p.count))+bytes <= dataBytes
}

// push adds a record with the bits of a mark, and returns its bytes for the caller to fill.
func (p page) push(tag byte, mark uint16, size int) []byte {
	n := int(p.count)
	p.tags[n], p.marks[n+1] = tag, mark&^endBits|uint16(p.start(n)+size)
	p.count++
	return p.bytes(n)
}

func (p page) add(h hash, key, value []byte, spent bool) {
	mark := h.check()
	if spent {
		mark |= spentBit
	}
	b := p.push(h.tag(), mark, recordBytes(key, value))
	b[0], b[1] = byte(copy(b[recordHead:], key)), growthBytes
	copy(b[recordHead+len(key):], value)
}

// compact takes out the dead records.
func (p page) compact() {
	first := bytes.IndexByte(p.tags[:p.count], deadTag)
	if first < 0 {
		return
	}
	old := *p.head
	p.count = byte(first)
	clear(p.tags[first:])
	for i := first; i < int(old.count); i++ {
		if record := p.data[old.start(i):old.start(i+1)]; !old.isDead(i) {
			copy(p.push(old.tags[i], old.marks[i+1], len(record)), record)
		}
	}
}

// evict lets go of records that have at least this many bytes: the spent ones first, and then the oldest.
func (p page) evict(bytes int) {
	for _, spent := range [...]bool{true, false} {
		for i := 0; i < int(p.count) && bytes > 0; i++ {
			if !p.isDead(i) && p.isSpent(i) == spent {
				bytes -= len(p.bytes(i))
				p.kill(i)
			}
		}
	}
	p.compact()
}
