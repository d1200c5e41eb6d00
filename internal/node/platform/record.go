package platform

import (
	"encoding/binary"

	"tidewater.example/tidewater/internal/node/disk"
)

// The counter's file has two pages, which are written in turn, so a torn write leaves the value
// before it. A page holds its record twice, so a flipped bit does not set the counter back.
const (
	counterFormat    = 2
	counterPageBytes = 4096
	secondRecord     = 1024 // its offset in the page
)

// value is all that a counter knows.
type value struct {
	writes   uint64 // 0 if the counter is missing or unreadable
	start    uint64 // 0 until the first
	last     Stamp  // until the first advance, sync 0 of the first start
	founding bool   // it has stamped a founder's first disk, and counted no start since
	extent   Extent // at the last advance; zero if it is not known
	votedIn  uint64 // the term of a vote that no stamp covers, until the next advance
	vouched  vouching

	inherited     inheritance
	unprovenUntil uint64 // release 0.1.0 may have signed after this counter's stamps of starts up to this one
}

// record is a value as it is stored, in little-endian order, before its checksum.
type record struct {
	Format        uint8
	Writes, Start uint64
	Last          Stamp
	Founding      bool
	Extent        Extent
	VotedIn       uint64
	Vouched       vouching
	Inherited     inheritance
	UnprovenUntil uint64
}

// encode fills a page with the value, and returns where in the file that page goes.
func (v *value) encode(page *[counterPageBytes]byte, place uint64) (offset int64) {
	r := record{counterFormat, v.writes, v.start, v.last, v.founding, v.extent, v.votedIn, v.vouched, v.inherited, v.unprovenUntil}
	encoded, _ := binary.Append(page[:0], binary.LittleEndian, &r) // its size is fixed
	copy(page[secondRecord:], disk.Seal(encoded, 0, place))
	return int64(v.writes%2) * counterPageBytes
}

// decode returns the newest intact value in a counter's file, whichever release wrote it.
func decode(data []byte, place uint64) (v value) {
	for _, offset := range [...]int{0, secondRecord, counterPageBytes, counterPageBytes + secondRecord} {
		if r, ok := unseal[record](data, offset, place); ok && r.Format == counterFormat && r.Writes > v.writes {
			v = value{r.Writes, r.Start, r.Last, r.Founding, r.Extent, r.VotedIn, r.Vouched, r.Inherited, r.UnprovenUntil}
		}
	}
	if v.writes == 0 {
		return decodeEarlier(data, place)
	}
	return v
}

// unseal reads a structure of fixed size that is followed by its checksum.
func unseal[T any](data []byte, offset int, place uint64) (read T, intact bool) {
	end := offset + binary.Size(read) + disk.ChecksumBytes
	if end > len(data) {
		return read, false
	}
	encoded, intact := disk.Unseal(data[offset:end], place)
	if intact {
		_, _ = binary.Decode(encoded, binary.LittleEndian, &read) // it has the right size
	}
	return read, intact
}
