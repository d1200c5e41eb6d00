package platform

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/internal/node/disk"
)

// The counter's file has two pages, which are written in turn, so a torn write leaves the value
// before it. A page holds its record twice, so a flipped bit does not set the counter back. Notes may follow.
const (
	counterFormat      = 1
	counterPageBytes   = 4096
	counterRecordBytes = 1 + 4*8 + disk.ChecksumBytes
)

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

// decode takes the counter's value from its file.
func (c *Counter) decode(data []byte) {
	c.reading = newestReading(data, c.place)
	c.found = keptNote[finding](data, findingOffset, c.place, c.writes)
	c.reach = keptNote[Reach](data, reachOffset, c.place, c.writes)
	if c.vote = keptNote[vote](data, voteOffset, c.place, c.writes); c.vote.Term > 0 {
		c.last = c.vote.Last
	}
}

// load opens and reads the counter's file.
func (c *Counter) load() error {
	file, data, err := openDurably(c.fs, c.dir, c.path)
	if disk.Unreadable(err) {
		// A page that can still be read may be a step behind, and vouch for an old disk. So all of it counts as lost.
		if err = c.fs.Rename(c.path, c.path+disk.SetAsideSuffix); err == nil {
			file, data, err = openDurably(c.fs, c.dir, c.path)
		}
	}
	if err != nil {
		return err
	}
	c.file, c.pages = file, disk.NewOverwriter(c.fs)
	c.decode(data)
	return nil
}

// openDurably opens a file, and returns what the disk holds of it. The last process may have died before its sync,
// or of a failed one, which leaves a page in the cache that no later sync writes.
func openDurably(fs vfs.FS, dir, path string) (vfs.File, []byte, error) {
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, nil, err
	}
	data := make([]byte, 2*counterPageBytes)
	if err = errors.Join(file.SyncData(), disk.SyncDir(fs, dir)); err == nil {
		err = (&disk.Readback{FS: fs}).Read(path, file, data, 0)
	}
	if err != nil && !errors.Is(err, io.EOF) { // A new counter is short, and the rest counts as zeros.
		return nil, nil, errors.Join(err, file.Close())
	}
	return file, data, nil
}

// encode fills the page with the counter's value, and returns where in the file it goes.
func (c *Counter) encode() (offset int64) {
	record, last := append(c.page[:0], counterFormat), c.recorded()
	for _, field := range [...]uint64{c.writes, c.start, last.Start, last.Sync} {
		record = binary.LittleEndian.AppendUint64(record, field)
	}
	copy(c.page[counterRecordBytes:], disk.Seal(record, 0, c.place))
	clear(c.page[findingOffset:])
	putNote(c, findingOffset, c.kept)
	putNote(c, voteOffset, c.vote)
	putNote(c, reachOffset, c.reach)
	return int64(c.writes%2) * counterPageBytes
}

func (c *Counter) save() error {
	if c.failed != nil {
		return c.failed
	}
	c.writes++
	if c.released != nil {
		c.kept = c.released.finding
	}
	offset := c.encode()
	if err := c.pages.Overwrite(c.file, c.page[:], offset); err != nil {
		c.failed = fmt.Errorf("advancing the platform counter in %s: %w", c.path, err)
	}
	return c.keepName()
}

// keepName writes the counter again if its file has been removed or replaced. The next start would otherwise
// find no counter and trust no disk, or find an old one and trust an old disk.
//
// If the whole folder is another, the next start may find either. Both have the counter then, and it moves no more.
func (c *Counter) keepName() error {
	if c.failed != nil {
		return c.failed
	}
	err := disk.StillAt(c.fs, c.path, c.file)
	if errors.Is(err, disk.ErrRemoved) {
		err = c.putBack()
	}
	if err != nil {
		// This is no damage that a node could mend by opening its stores again, so the cause is only quoted.
		c.failed = fmt.Errorf("keeping the platform counter in %s: %s", c.path, err.Error())
	}
	return c.failed
}

// strangerSuffix ends the name of a copy of a file that had taken the counter's place.
const strangerSuffix = ".replaced"

func (c *Counter) putBack() error {
	if stranger, err := disk.ReadFile(c.fs, c.path); err == nil && newestReading(stranger, c.place).last.Sync > 0 {
		if c.last.Sync == 0 { // That is the true one, then.
			return errors.New("a counter that has been used has taken the place of this new one; start the node again")
		}
		if err := disk.ReplaceFile(c.fs, c.path+strangerSuffix, stranger); err != nil {
			return err
		}
	}
	data := make([]byte, 2*counterPageBytes)
	copy(data[c.encode():], c.page[:])
	if err := disk.ReplaceFile(c.fs, c.path, data); err != nil {
		return err
	}
	if err := disk.StillAt(c.fs, c.dir, c.folder); err != nil {
		return err
	}
	file, err := c.fs.OpenReadWrite(c.path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	err = errors.Join(c.pages.Close(), c.file.Close())
	c.file, c.pages = file, disk.NewOverwriter(c.fs)
	return err
}
