package platform

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/node/disk"
)

// Stamp names one sync of one start of a node. Each counter numbers its starts from a random point, so a
// stamp also shows whose it is. The zero stamp is that of a disk that was never stamped.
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

// Owner is whom a counter counts for. Nodes of different ledgers may share a name and a platform.
type Owner struct {
	Ledger entry.ID
	Node   string
}

func (o Owner) fileName() string { return fmt.Sprintf("%s.%x.counter", o.Node, o.Ledger[:]) }

// place goes into each record's checksum, so another node's counter is unreadable under this one's name.
func (o Owner) place() uint64 {
	hash := sha256.Sum256([]byte(o.fileName()))
	return binary.LittleEndian.Uint64(hash[:])
}

// reading is a counter's value.
type reading struct {
	writes uint64 // 0 if the counter is missing or unreadable
	start  uint64
	last   Stamp // until the first advance, sync 0 of the first start
}

// newestReading finds the newest intact record in a counter's file.
func newestReading(data []byte, place uint64) (newest reading) {
	for _, offset := range []int{0, counterRecordBytes, counterPageBytes, counterPageBytes + counterRecordBytes} {
		if offset+counterRecordBytes > len(data) {
			break
		}
		record, ok := disk.Unseal(data[offset:offset+counterRecordBytes], place)
		field := func(i int) uint64 { return binary.LittleEndian.Uint64(record[1+8*i:]) }
		if ok && record[0] == counterFormat && field(0) > newest.writes {
			newest = reading{writes: field(0), start: field(1), last: Stamp{Start: field(2), Sync: field(3)}}
		}
	}
	return newest
}

// Counter stands in for the monotonic counter of secure hardware. It is kept outside the node's
// folder, so it shows when that folder has been wiped, restored, or swapped for another node's. It is
// for one goroutine at a time.
type Counter struct {
	// Random is read when the counter begins. The default is crypto/rand.
	Random io.Reader

	reading
	file     vfs.File
	pages    disk.Overwriter
	place    uint64
	lock     io.Closer // nil unless OpenNodeCounter took one
	released *released // nil unless it stands in for this counter until the first advance
	failed   error
	page     [counterPageBytes]byte
}

// OpenCounter opens a counter in the platform's folder. A real node uses OpenNodeCounter.
func OpenCounter(fs vfs.FS, dir string, owner Owner) (*Counter, error) {
	if err := disk.MakeDir(fs, dir); err != nil {
		return nil, fmt.Errorf("opening the platform counter: %w", err)
	}
	path := fs.PathJoin(dir, owner.fileName())
	file, data, err := openDurably(fs, dir, path)
	if disk.Unreadable(err) {
		// A page that can still be read may be a step behind, and vouch for an old disk. So all of it counts as lost.
		if err = fs.Rename(path, path+disk.SetAsideSuffix); err == nil {
			file, data, err = openDurably(fs, dir, path)
		}
	}
	if err != nil {
		return nil, fmt.Errorf("reading the platform counter: %w", err)
	}
	return &Counter{Random: rand.Reader, reading: newestReading(data, owner.place()), file: file, pages: disk.NewOverwriter(fs), place: owner.place()}, nil
}

// openDurably opens and reads a file. The last process may have died before its sync, so it syncs what it returns.
func openDurably(fs vfs.FS, dir, path string) (vfs.File, []byte, error) {
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, nil, err
	}
	data, err := disk.ReadAll(file)
	if err = errors.Join(err, file.SyncData(), disk.SyncDir(fs, dir)); err != nil {
		return nil, nil, errors.Join(err, file.Close())
	}
	return file, data, nil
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
	copy(c.page[counterRecordBytes:], disk.Seal(record, 0, c.place))
	if err := c.pages.Overwrite(c.file, c.page[:], int64(c.writes%2)*counterPageBytes); err != nil {
		c.failed = fmt.Errorf("advancing the platform counter: %w", err)
	}
	return c.failed
}

// drawFirstStart begins a new or lost counter at a random number. So no stamp of another node, and none
// from before the loss, falls among those that it hands out.
func (c *Counter) drawFirstStart() error {
	var random uint32
	if err := binary.Read(c.Random, binary.LittleEndian, &random); err != nil {
		return fmt.Errorf("beginning the platform counter: %w", err)
	}
	c.start = (uint64(random)+1)<<startBits + 1
	c.last = Stamp{Start: c.start}
	return nil
}

// Found begins the counter of a founding node, and returns the stamp for its first disk. It refuses a
// counter that has been used, because a second founding would pass an emptied disk off as whole.
func (c *Counter) Found() (Stamp, error) {
	switch {
	case c.released != nil && c.released.used():
		return Stamp{}, fmt.Errorf("%s shows that a node of this name has run under release 0.1.0. If it is this node, just start it. "+
			"If it serves another ledger, upgrade it first, or give this node a platform folder of its own", c.released.path)
	case c.writes == 1 && c.last.Sync == 1: // a founding that was cut short
		return c.last, nil
	case c.writes > 0:
		return Stamp{}, errors.New("the platform counter shows that this node has run before: just start it, and it catches up from the others")
	}
	if err := c.drawFirstStart(); err != nil {
		return Stamp{}, err
	}
	c.last.Sync = 1
	return c.last, c.save()
}

// Begin durably counts a start, and returns its number.
func (c *Counter) Begin() (start uint64, err error) {
	if c.writes > 0 {
		c.start++
	} else if err := c.drawFirstStart(); err != nil {
		return 0, err
	}
	return c.start, c.save()
}

// Trusts tells whether a disk with this stamp holds all that its node ever vouched for: the stamp is
// from an earlier start of this counter, and not behind it. Call it after Begin and before Advance.
func (c *Counter) Trusts(stamp Stamp) bool {
	return !stamp.Before(c.last) && stamp.Start < c.start || c.MayOwn(stamp) && c.released.stillStays()
}

// Advance moves the counter to a stamp that is already on the node's disk. It is durable when Advance
// returns. A stamp that is not ahead, such as the zero stamp, costs nothing. A failure is final.
func (c *Counter) Advance(stamp Stamp) error {
	if !c.last.Before(stamp) {
		return c.failed
	}
	c.last = stamp
	if err := c.save(); err != nil {
		return err
	}
	c.dropReleased()
	return nil
}

// Disown ends the counter's trust in every disk so far. It is for a machine that has turned out to be a
// copy: its disk and counter agree, but know nothing of what the original has signed since.
func (c *Counter) Disown() error {
	c.start++
	return c.Advance(Stamp{Start: c.start, Sync: 1})
}

// Close releases the counter's file.
func (c *Counter) Close() error {
	err := errors.Join(c.pages.Close(), c.file.Close())
	if c.lock != nil {
		err = errors.Join(err, c.lock.Close())
	}
	return err
}
