package platform

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/internal/disk"
)

// Stamp names one sync of one start of a node. The zero stamp is that of a disk that was never stamped.
type Stamp struct{ Start, Sync uint64 }

// Before tells whether s is older than other.
func (s Stamp) Before(other Stamp) bool {
	return s.Start < other.Start || s.Start == other.Start && s.Sync < other.Sync
}

// The counter's file has two pages, which are written in turn, so a torn write leaves the value
// before it. A page holds its record twice, so a flipped bit does not set the counter back.
const (
	counterFormat      = 1
	counterPageBytes   = 4096
	counterRecordBytes = 1 + 4*8 + disk.ChecksumBytes
	// startBits is the room for starts below the random part of a start number.
	startBits = 20
)

// Counter stands in for the monotonic counter of secure hardware. It is kept outside the node's
// folder, so it shows when that folder has been wiped or restored. It is for one goroutine at a time.
type Counter struct {
	// Random is read when the counter turns out to be missing. The default is crypto/rand.
	Random io.Reader

	file   vfs.File
	writes uint64 // 0 if the counter is missing or unreadable
	start  uint64
	last   Stamp
	failed error
	page   [counterPageBytes]byte
}

// OpenCounter opens a node's counter in the platform's folder.
func OpenCounter(fs vfs.FS, dir, node string) (*Counter, error) {
	if err := disk.MakeDir(fs, dir); err != nil {
		return nil, fmt.Errorf("opening the platform counter: %w", err)
	}
	file, err := fs.OpenReadWrite(fs.PathJoin(dir, node+".counter"), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, fmt.Errorf("opening the platform counter: %w", err)
	}
	data, err := disk.ReadAll(file)
	// The last process may have died before its sync. What is relied on here must be durable first.
	if err = errors.Join(err, file.SyncData(), disk.SyncDir(fs, dir)); err != nil {
		return nil, errors.Join(fmt.Errorf("reading the platform counter: %w", err), file.Close())
	}
	c := &Counter{Random: rand.Reader, file: file}
	for _, offset := range []int{0, counterRecordBytes, counterPageBytes, counterPageBytes + counterRecordBytes} {
		if offset+counterRecordBytes <= len(data) {
			c.load(data[offset : offset+counterRecordBytes])
		}
	}
	return c, nil
}

func (c *Counter) load(sealed []byte) {
	record, ok := disk.Unseal(sealed, 0)
	if !ok || record[0] != counterFormat {
		return
	}
	field := func(i int) uint64 { return binary.LittleEndian.Uint64(record[1+8*i:]) }
	if field(0) > c.writes {
		c.writes, c.start, c.last = field(0), field(1), Stamp{Start: field(2), Sync: field(3)}
	}
}

func (c *Counter) save() error {
	if c.failed != nil {
		return c.failed
	}
	c.writes++
	record := append(c.page[:0], counterFormat)
	for _, field := range [...]uint64{c.writes, c.start, c.last.Start, c.last.Sync} {
		record = binary.LittleEndian.AppendUint64(record, field)
	}
	copy(c.page[counterRecordBytes:], disk.Seal(record, 0, 0))
	if err := disk.Overwrite(c.file, c.page[:], int64(c.writes%2)*counterPageBytes); err != nil {
		c.failed = fmt.Errorf("advancing the platform counter: %w", err)
	}
	return c.failed
}

// Found begins the counter of a founding node, and returns the stamp for its first disk. It refuses a
// counter that has been used, because a second founding would pass an emptied disk off as whole.
func (c *Counter) Found() (Stamp, error) {
	first := Stamp{Start: 1, Sync: 1}
	if c.start > first.Start || first.Before(c.last) {
		return Stamp{}, errors.New("the platform counter shows that this node has run before: just start it, and it catches up from the others")
	}
	c.start, c.last = first.Start, first
	return first, c.save()
}

// Begin durably counts a start, and returns its number.
//
// A counter that was lost begins again at a random number, so that no stamp from before the loss
// falls among those that it hands out.
func (c *Counter) Begin() (start uint64, err error) {
	if c.writes == 0 {
		var random uint32
		if err := binary.Read(c.Random, binary.LittleEndian, &random); err != nil {
			return 0, fmt.Errorf("beginning the platform counter: %w", err)
		}
		c.start = (uint64(random) + 1) << startBits
	}
	c.start++
	return c.start, c.save()
}

// Trusts tells whether a disk with this stamp holds all that its node ever vouched for: the stamp is
// from an earlier start of this counter, and not behind it. Call it after Begin and before Advance.
func (c *Counter) Trusts(stamp Stamp) bool {
	return c.last != Stamp{} && !stamp.Before(c.last) && stamp.Start < c.start
}

// Advance moves the counter to a stamp that is already on the node's disk. It is durable when Advance
// returns. A stamp that is not ahead, such as the zero stamp, costs nothing. A failure is final.
func (c *Counter) Advance(stamp Stamp) error {
	if !c.last.Before(stamp) {
		return c.failed
	}
	c.last = stamp
	return c.save()
}

// Close releases the counter's file.
func (c *Counter) Close() error { return c.file.Close() }
