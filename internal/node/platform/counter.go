package platform

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync"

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

// startBits is the room for starts below the random part of a start number.
const startBits = 20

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

// Counter stands in for the monotonic counter of secure hardware. It is kept outside the node's
// folder, so it shows when that folder has been wiped, restored, or swapped for another node's. It is
// for one goroutine at a time.
type Counter struct {
	// Random is read when the counter begins. The default is crypto/rand.
	Random io.Reader

	fs        vfs.FS
	dir, path string
	place     uint64
	released  *released    // nil if there is none, and after the first advance
	release   func() error // ends what OpenNodeCounter has begun

	saving sync.Mutex // keeps the watch on the file's name from a write
	reading
	reach        Reach // at the last advance; zero if it is not known
	vote         vote
	found        finding // what the file held when it was opened
	kept         finding // what is saved with the reading; zero unless the old counter has been looked for
	folder, file vfs.File
	pages        disk.Overwriter
	failed       error
	page         [counterPageBytes]byte
}

// OpenCounter opens a counter in the platform's folder. A real node uses OpenNodeCounter.
func OpenCounter(fs vfs.FS, dir string, owner Owner) (*Counter, error) {
	c := &Counter{Random: rand.Reader, fs: fs, dir: dir, path: fs.PathJoin(dir, owner.fileName()), place: owner.place()}
	err := disk.MakeDir(fs, dir)
	if err == nil {
		c.folder, err = fs.OpenDir(dir)
	}
	if err != nil {
		return nil, fmt.Errorf("opening the platform counter: %w", err)
	}
	if err := c.load(); err != nil {
		return nil, errors.Join(fmt.Errorf("reading the platform counter: %w", err), c.folder.Close())
	}
	return c, nil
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

// ErrHasRun is why a node's disk cannot be founded again.
var ErrHasRun = errors.New("this node has run before")

// Found begins the counter of a founding node, and returns the stamp for its first disk. It refuses a
// counter that has been used, because a second founding would pass an emptied disk off as whole.
func (c *Counter) Found() (Stamp, error) {
	c.saving.Lock()
	defer c.saving.Unlock()
	switch {
	case c.released != nil && c.released.used():
		return Stamp{}, fmt.Errorf("%s shows that a node of this name has run under release 0.1.0. If it is this node, just start it. "+
			"If it serves another ledger, upgrade it first, or give this node a platform folder of its own", c.released.path)
	case c.writes == 1 && c.last.Sync == 1: // a founding that was cut short
		return c.last, nil
	case c.writes > 0:
		return Stamp{}, fmt.Errorf("the platform counter shows that %w: just start it, and it catches up from the others", ErrHasRun)
	}
	if err := c.drawFirstStart(); err != nil {
		return Stamp{}, err
	}
	c.last.Sync = 1
	return c.last, c.save()
}

// Begun tells whether the counter has been founded or has counted a start, under any release.
func (c *Counter) Begun() bool { return c.writes > 0 || c.released != nil }

// Begin durably counts a start, and returns its number.
func (c *Counter) Begin() (start uint64, err error) {
	c.saving.Lock()
	defer c.saving.Unlock()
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
	return c.fits(stamp) && c.ownVouches(stamp) || c.releasedVouches(stamp)
}

func (c *Counter) fits(stamp Stamp) bool { return !stamp.Before(c.last) && stamp.Start < c.start }

// Advance moves the counter to a stamp that is already on the node's disk. It is durable when Advance
// returns. A stamp that is not ahead, such as the zero stamp, costs nothing. A failure is final.
func (c *Counter) Advance(stamp Stamp, reach Reach) error {
	c.saving.Lock()
	defer c.saving.Unlock()
	if !c.last.Before(stamp) {
		return c.failed
	}
	c.reach = reach
	c.vote = vote{}
	c.last = stamp
	if err := c.save(); err != nil {
		return err
	}
	return c.dropReleased()
}

// Disown ends the counter's trust in every disk so far. It is for a machine that has turned out to be a
// copy: its disk and counter agree, but know nothing of what the original has signed since.
func (c *Counter) Disown() error {
	start, err := c.Begin()
	if err != nil {
		return err
	}
	return c.Advance(Stamp{Start: start, Sync: 1}, Reach{})
}

// Close releases the counter's file.
func (c *Counter) Close() (err error) {
	if c.release != nil {
		err = c.release()
	}
	return errors.Join(err, c.pages.Close(), c.file.Close(), c.folder.Close())
}
