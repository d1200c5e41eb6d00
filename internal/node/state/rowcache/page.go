package rowcache

import "math"

// The layout of a page, which is one page of memory.
const (
	pageBytes  = 4096
	maxRecords = 63
	dataBytes  = pageBytes - 4*(maxRecords+1)

	// A larger row would push out too many others.
	maxRecordBytes = dataBytes / 4
	maxKeyBytes    = math.MaxUint8

	// growthBytes are left free after a new record. A bill's row grows by about three with each event, and is
	// changed in place while it fits.
	growthBytes = 12
	recordHead  = 2

	spentBit = 1 << 15 // of a record's tag
	deadTag  = 0       // that of a record that only takes up room
)

// page holds the rows whose keys hash to it, oldest first. Each record is a byte for the length of its key, a byte for
// the room that is free at its end, the key, the value and that room. All zeros is an empty page.
type page struct {
	// Record i is data[marks[i].end:marks[i+1].end], and marks[i+1].tag is part of its key's hash,
	// with spentBit. The first mark's tag is the number of records.
	marks [maxRecords + 1]struct{ tag, end uint16 }
	data  [dataBytes]byte
}

func recordBytes(key, value []byte) int { return recordHead + len(key) + len(value) + growthBytes }

func (p *page) count() int { return int(p.marks[0].tag) }

func (p *page) bytes(i int) []byte { return p.data[p.marks[i].end:p.marks[i+1].end] }

func (p *page) record(i int) (key, value []byte) {
	b := p.bytes(i)
	keyEnd := recordHead + int(b[0])
	return b[recordHead:keyEnd], b[keyEnd : len(b)-int(b[1])]
}

// find returns the index of a key's record, or -1.
func (p *page) find(h hash, key []byte) int {
	tag := h.tag()
	for i, mark := range p.marks[1 : 1+p.count()] {
		if mark.tag&^spentBit == tag {
			if found, _ := p.record(i); string(found) == string(key) {
				return i
			}
		}
	}
	return -1
}

func (p *page) isSpent(i int) bool { return p.marks[i+1].tag&spentBit != 0 }
func (p *page) isDead(i int) bool  { return p.marks[i+1].tag == deadTag }
func (p *page) kill(i int)         { p.marks[i+1].tag = deadTag }

// overwrite gives a record a value that is not spent, if that fits.
func (p *page) overwrite(i int, value []byte) (fits bool) {
	b := p.bytes(i)
	room := b[recordHead+int(b[0]):]
	if free := len(room) - len(value); len(value) == 0 || free < 0 || free > math.MaxUint8 {
		return false
	}
	b[1] = byte(len(room) - copy(room, value))
	p.marks[i+1].tag &^= spentBit
	return true
}

func (p *page) hasRoom(bytes int) bool {
	return p.count() < maxRecords && int(p.marks[p.count()].end)+bytes <= dataBytes
}

// push adds a record, and returns its bytes for the caller to fill.
func (p *page) push(tag uint16, size int) []byte {
	n := p.count()
	p.marks[n+1].tag, p.marks[n+1].end = tag, p.marks[n].end+uint16(size)
	p.marks[0].tag++
	return p.bytes(n)
}

func (p *page) add(h hash, key, value []byte, spent bool) {
	tag := h.tag()
	if spent {
		tag |= spentBit
	}
	b := p.push(tag, recordBytes(key, value))
	b[0], b[1] = byte(copy(b[recordHead:], key)), growthBytes
	copy(b[recordHead+len(key):], value)
}

// compact takes out the dead records.
func (p *page) compact() {
	count, start := p.count(), uint16(0)
	p.marks[0].tag = 0
	for _, mark := range p.marks[1 : 1+count] {
		if record := p.data[start:mark.end]; mark.tag != deadTag {
			copy(p.push(mark.tag, len(record)), record)
		}
		start = mark.end
	}
}

// evict lets go of records that have at least this many bytes: the spent ones first, and then the oldest.
func (p *page) evict(bytes int) {
	for _, spent := range [...]bool{true, false} {
		for i := 0; i < p.count() && bytes > 0; i++ {
			if !p.isDead(i) && p.isSpent(i) == spent {
				bytes -= len(p.bytes(i))
				p.kill(i)
			}
		}
	}
	p.compact()
}
