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

	spentBit = 1 << 15 // of a record's tag
)

// page holds the rows whose keys hash to it, oldest first. Each record is the length of its key in
// one byte, the key and the value. All zeros is an empty page.
type page struct {
	// Record i is data[marks[i].end:marks[i+1].end], and marks[i+1].tag is part of its key's hash,
	// with spentBit. The first mark's tag is the number of records.
	marks [maxRecords + 1]struct{ tag, end uint16 }
	data  [dataBytes]byte
}

func (p *page) count() int { return int(p.marks[0].tag) }

func (p *page) record(i int) (key, value []byte) {
	record := p.data[p.marks[i].end:p.marks[i+1].end]
	return record[1 : 1+int(record[0])], record[1+int(record[0]):]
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

// oldestSpent returns the index of the first spent record, or -1.
func (p *page) oldestSpent() int {
	for i := range p.count() {
		if p.isSpent(i) {
			return i
		}
	}
	return -1
}

func (p *page) hasRoom(bytes int) bool {
	return p.count() < maxRecords && int(p.marks[p.count()].end)+bytes <= dataBytes
}

func (p *page) add(h hash, key, value []byte, spent bool) {
	n := p.count()
	record := append(append(append(p.data[:p.marks[n].end], byte(len(key))), key...), value...)
	p.marks[n+1].tag, p.marks[n+1].end = h.tag(), uint16(len(record))
	if spent {
		p.marks[n+1].tag |= spentBit
	}
	p.marks[0].tag++
}

func (p *page) remove(i int) {
	n, start, end := p.count(), p.marks[i].end, p.marks[i+1].end
	copy(p.data[start:], p.data[end:p.marks[n].end])
	for i++; i < n; i++ {
		p.marks[i] = p.marks[i+1]
		p.marks[i].end -= end - start
	}
	p.marks[0].tag--
}
