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
	"tidewater.example/tidewater/merkle"
)

// Stamp names one sync of one start of a node. Each counter numbers its starts from a random point, so a
// stamp also shows whose it is. The zero stamp is that of a disk that was never stamped.
type Stamp struct{ Start, Sync uint64 }

// Before tells whether s is older than other.
func (s Stamp) Before(other Stamp) bool {
	return s.Start < other.Start || s.Start == other.Start && s.Sync < other.Sync
}

// SameCounter tells whether one counter has handed out both stamps. The zero stamp is of no counter.
func (s Stamp) SameCounter(other Stamp) bool {
	return s.Start > 0 && other.Start > 0 && s.Start>>startBits == other.Start>>startBits
}

// startBits is the room for starts below the random part of a start number.
const startBits = 20

// Extent is how far a node had got at a stamp. All that it has voted for or signed lies within the extent that its
// counter keeps, so a node that has lost some of its log knows how much it lacks. Its vote in Term counts as spent.
type Extent struct {
	Term           uint64
	LastTerm, Size uint64 // of its log
	// The mark is the last checkpoint that the node may have signed. Its term is LastTerm. Release 0.3.0 kept none.
	MarkSize uint64
	MarkRoot merkle.Hash
	Switched bool // the node has committed the vote for version 4 of the rules
}

// Owner is whom a counter counts for. Nodes of different ledgers may share a name and a platform.
type Owner struct {
	Ledger entry.ID
	Node   string
}

func (o Owner) folderName() string { return fmt.Sprintf("%s.%x.counter", o.Node, o.Ledger[:]) }

// place goes into each record's checksum, so another node's counter is unreadable under this one's name.
func (o Owner) place() uint64 {
	hash := sha256.Sum256([]byte(o.folderName()))
	return binary.LittleEndian.Uint64(hash[:])
}

// Counter stands in for the monotonic counter of secure hardware. It is kept outside the node's
// folder, so it shows when that folder has been wiped, restored, or swapped for another node's. It is
// for one goroutine at a time.
type Counter struct {
	// Random is read when the counter begins. The default is crypto/rand.
	Random io.Reader

	fs      vfs.FS
	dir     string // the platform's folder
	home    string // the counter's folder in that
	first   string // where release 0.1.0 kept the counter; empty if that release cannot have run the ledger
	place   uint64
	release func() error // ends what OpenNodeCounter has begun

	saving sync.Mutex // keeps the watch on the file's name from a write
	value
	claimed      bool
	folder, file vfs.File // nil until Claim
	pages        disk.Overwriter
	failed       error
	page         [counterPageBytes]byte
}

// OpenCounter reads a counter in the platform's folder, and changes nothing. A real node uses OpenNodeCounter.
func OpenCounter(fs vfs.FS, dir string, owner Owner) (*Counter, error) {
	return openCounter(fs, dir, owner, "")
}

func openCounter(fs vfs.FS, dir string, owner Owner, first string) (*Counter, error) {
	c := &Counter{Random: rand.Reader, fs: fs, dir: dir, home: fs.PathJoin(dir, owner.folderName()), first: first, place: owner.place()}
	if err := c.peek(); err != nil {
		return nil, fmt.Errorf("reading the platform counter: %w", err)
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

// change edits the counter's value, and saves it durably unless the edit fails.
func (c *Counter) change(edit func() error) error {
	if err := c.Claim(); err != nil {
		return err
	}
	c.saving.Lock()
	defer c.saving.Unlock()
	if err := edit(); err != nil {
		return err
	}
	return c.save()
}

// ErrHasRun is why a node's disk cannot be founded again.
var ErrHasRun = errors.New("this node has run before")

// Found begins the counter of a founding node, and returns the stamp for its first disk. It refuses a
// counter that has been used, because a second founding would pass an emptied disk off as whole.
func (c *Counter) Found() (Stamp, error) {
	switch {
	case c.inherited.Start > 1:
		return Stamp{}, fmt.Errorf("%s shows that a node of this name has run under release 0.1.0. If it is this node, just start it. "+
			"If it serves another ledger, give this node a platform folder of its own", c.first)
	case c.founding: // which was cut short
		return c.last, nil
	case c.start > 0:
		return Stamp{}, fmt.Errorf("the platform counter shows that %w: just start it, and it catches up from the others", ErrHasRun)
	}
	err := c.change(func() error {
		err := c.drawFirstStart()
		c.last.Sync, c.founding = 1, true
		return err
	})
	return c.last, err
}

// Begun tells whether the counter has been founded or has counted a start, under any release.
func (c *Counter) Begun() bool { return c.start > 0 || c.inherited.Start > 0 }

// Begin durably counts a start, and returns its number.
func (c *Counter) Begin() (start uint64, err error) {
	err = c.change(func() error {
		if c.founding = false; c.start == 0 {
			return c.drawFirstStart()
		}
		c.start++
		return nil
	})
	return c.start, err
}

// Advance moves the counter to a stamp that is already on the node's disk. It is durable when Advance
// returns. A stamp that is not ahead, such as the zero stamp, costs nothing. A failure is final.
func (c *Counter) Advance(stamp Stamp, extent Extent) error {
	if !c.last.Before(stamp) {
		c.saving.Lock()
		defer c.saving.Unlock()
		return c.failed
	}
	return c.change(func() error {
		c.last, c.extent = stamp, extent
		c.votedIn, c.vouched, c.inherited = 0, vouching{}, inheritance{}
		return nil
	})
}

// NoteVote durably keeps a vote that no stamp covers. Call it after Begin, and before the vote leaves.
//
// The counter then still trusts the disk that the node last stamped, which knows nothing of this vote and may be put back.
func (c *Counter) NoteVote(term uint64) error {
	return c.change(func() error {
		c.votedIn = max(term, c.votedIn)
		return nil
	})
}

// VotedIn returns the term of the vote that NoteVote has kept, or 0 once the counter has advanced. Whatever its
// disk says, the node must take no part in an earlier term, and must not vote in that one.
func (c *Counter) VotedIn() uint64 { return c.votedIn }

// Disown ends the counter's trust in every disk so far. It is for a machine that has turned out to be a
// copy: its disk and counter agree, but know nothing of what the original has signed since.
func (c *Counter) Disown() error {
	start, err := c.Begin()
	if err != nil {
		return err
	}
	return c.Advance(Stamp{Start: start, Sync: 1}, Extent{})
}

// Close releases the counter's file.
func (c *Counter) Close() (err error) {
	if c.release != nil {
		err = c.release()
	}
	if c.file != nil {
		err = errors.Join(err, c.pages.Close(), c.file.Close(), c.folder.Close())
	}
	return err
}
