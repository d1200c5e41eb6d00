package platform

import (
	"encoding/binary"

	"tidewater.example/tidewater/internal/node/disk"
)

// Notes follow the records in a page of the counter, and hold only for that write. Release 0.2.0 reads none, and
// clears them. Each is there twice, like the record.
const (
	findingOffset = 2 * counterRecordBytes
	voteOffset    = 256
	reachOffset   = 320
	secondNotes   = 1024
)

type note interface{ finding | vote | Reach }

// keptNote returns the note that was saved with the given write, or the zero one.
func keptNote[N note](data []byte, offset int, place, writes uint64) (n N) {
	page := int(writes%2) * counterPageBytes
	for _, from := range [...]int{page + offset, page + secondNotes + offset} {
		if end := from + binary.Size(n) + disk.ChecksumBytes; end <= len(data) {
			if record, ok := disk.Unseal(data[from:end], place+writes); ok {
				_, _ = binary.Decode(record, binary.LittleEndian, &n) // it has the right size
				break
			}
		}
	}
	return n
}

func putNote[N note](c *Counter, offset int, n N) {
	if n != *new(N) {
		record, _ := binary.Append(c.page[:offset], binary.LittleEndian, n) // its size is fixed
		copy(c.page[secondNotes+offset:], disk.Seal(record, offset, c.place+c.writes)[offset:])
	}
}
