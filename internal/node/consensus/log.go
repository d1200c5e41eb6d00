package consensus

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/sig"
)

// Log is the ledger together with the state at its tip. Its methods work in memory: nothing is on
// disk until Core.Synced reports the sequence number that Flush returned.
type Log interface {
	// These describe the tip. Term is that of the last root entry.
	Size() uint64
	Term() uint64
	Time() entry.Time // ledger time
	Clocks() *governance.Clocks
	Root() merkle.Hash
	Roster() *governance.Roster
	// AwaitsElection tells whether proved elections have been voted for, and no election has put them to work yet.
	AwaitsElection() bool

	// RootAt returns the Merkle root of a recent prefix.
	RootAt(size uint64) (merkle.Hash, error)
	// Holds tells whether the uncommitted entries from position on begin with those of these leaves.
	Holds(position uint64, leaves []merkle.Hash) bool
	// StartsUnit tells whether an uncommitted entry is the first of its unit.
	StartsUnit(position uint64) bool
	// Recent returns whole units, at least one, unless they have left memory.
	Recent(from, end uint64, maxBytes int) (entries [][]byte, ok bool)
	// Nodes are those of the Merkle tree. Old ones may be missing.
	merkle.Nodes
	// Whole tells whether the history has no holes.
	Whole() bool
	// Congested tells whether so much waits for the state store that no more should be taken on.
	Congested() bool
	// Overfull tells whether it is congested mostly by uncommitted changes, which the store cannot take.
	Overfull() bool

	// NextRoot returns the root entry that belongs at the tip, still unsigned. It follows the election entry, if one is given.
	NextRoot(term uint64, leader string, date entry.Time, after *entry.Election) (*entry.Root, error)
	// Append checks a unit by every rule, and appends it or leaves no trace. The error wraps
	// ErrOwnFault if the fault is this node's.
	Append(unit Unit) error
	// AppendOwn is Append for a unit whose signatures need no check.
	AppendOwn(entries ...[]byte) (Unit, error)
	Truncate(size uint64)
	Commit(certificate *entry.Certificate)
	SetVote(term uint64, votedFor string)
	// SetHeard records the next start's Recovered.Heard.
	SetHeard(at entry.Time)
	// Flush starts a sync of all changes so far. If stamped, the sync also stamps the disk, and is
	// not done until the platform counter has advanced. If a vote waits for it, it is not done until
	// the counter knows of that, by a stamp or without. The counter keeps reach with the stamp. Sequence numbers rise.
	Flush(stamped, votes bool, extent Extent) (sequence uint64)
}

// RootEnd is a log that ends with a root entry.
type RootEnd struct {
	Size   uint64
	Tree   merkle.Hash
	Root   *entry.Root
	Roster *governance.Roster
}

// checkpoint is an uncommitted root entry, and the signatures over the log that it ends.
type checkpoint struct {
	entry.Checkpoint
	root     *entry.Root
	roster   *governance.Roster // names the sets that must sign, whatever has been appended since
	bytes    uint64             // since the root entry before
	appended uint64             // tail.appended as of this entry
	at       time.Duration      // when it was appended here
	own      *sig.Signature
	tally    []tallied
}

// tail indexes the log past the commit point.
type tail struct {
	checkpoints []*checkpoint // by ascending size
	considered  uint64        // checkpoints through this size have been signed, or never will be

	appended         uint64 // the bytes that this start has appended in all
	rooted, unrooted uint64 // its bytes through the last root entry, and past that
}

func (t *tail) bytes() uint64 { return t.rooted + t.unrooted }

// tailFull tells whether the log may grow only by the unit that begins a term, which can commit all before it. The next leader
// may need a voter that must hold this whole tail aside. Every node counts alike, so none refuses what another has taken.
func (c *Core) tailFull() bool { return c.tail.bytes() > uint64(c.limits.AsideBytes/4*3) }

func (end RootEnd) checkpoint() *checkpoint {
	return &checkpoint{
		Checkpoint: entry.Checkpoint{Size: end.Size, Root: end.Tree, Set: end.Roster.Current.Number, Joint: end.Roster.Next != nil},
		root:       end.Root, roster: end.Roster,
	}
}

// add takes the root entry that ends the unrooted bytes.
func (t *tail) add(end RootEnd, now time.Duration) {
	p := end.checkpoint()
	p.bytes, p.appended, p.at = t.unrooted, t.appended, now
	t.checkpoints, t.rooted, t.unrooted = append(t.checkpoints, p), t.bytes(), 0
}

// discount is for checkpoints that leave the tail.
func (t *tail) discount(leaving []*checkpoint) {
	for _, p := range leaving {
		t.rooted -= p.bytes
	}
}

// through returns how many checkpoints have at most the given size.
func (t *tail) through(size uint64) int {
	n, _ := slices.BinarySearchFunc(t.checkpoints, size+1, func(p *checkpoint, size uint64) int {
		return cmp.Compare(p.Size, size)
	})
	return n
}

// at returns the checkpoint of exactly that size, or nil.
func (t *tail) at(size uint64) *checkpoint {
	if n := t.through(size); n > 0 && t.checkpoints[n-1].Size == size {
		return t.checkpoints[n-1]
	}
	return nil
}

// Appended takes note of the unit that now ends the log.
func (c *Core) Appended(unit Parts) {
	bytes := uint64(sizeOf(unit.Entries))
	c.tail.appended, c.tail.unrooted = c.tail.appended+bytes, c.tail.unrooted+bytes
	if c.leading != nil {
		if c.leading.requests++; unit.Root == nil {
			c.leading.load.add(c.clock.now, 1)
		}
	}
	if unit.Root != nil {
		c.tail.add(RootEnd{Size: c.log.Size(), Tree: c.log.Root(), Root: unit.Root, Roster: c.log.Roster()}, c.clock.now)
		c.takeEarly(c.tail.checkpoints[len(c.tail.checkpoints)-1])
	}
}

// sealedSize is the end of the log's last root entry.
func (c *Core) sealedSize() uint64 {
	if n := len(c.tail.checkpoints); n > 0 {
		return c.tail.checkpoints[n-1].Size
	}
	return c.commit
}

// truncate drops an uncommitted tail.
func (c *Core) truncate(size uint64) {
	if size < c.commit {
		panic(fmt.Sprintf("truncate at %d is below commit %d", size, c.commit))
	}
	c.eventf("dropping uncommitted entries %d to %d in term %d", size, c.log.Size()-1, c.term)
	c.log.Truncate(size)
	c.tail.discount(c.tail.checkpoints[c.tail.through(size):])
	c.tail.checkpoints = slices.Delete(c.tail.checkpoints, c.tail.through(size), len(c.tail.checkpoints))
	c.tail.considered = min(c.tail.considered, size)
	c.disk.truncated(size)
	c.countUnrooted(size)
}

func (c *Core) countUnrooted(end uint64) {
	entries, _ := c.log.Recent(c.sealedSize(), end, math.MaxInt) // what is uncommitted is in memory
	c.tail.unrooted = uint64(sizeOf(entries))
}

// treeAt is Log.RootAt, without the hashing where the size is that of a checkpoint or of the whole log.
func (c *Core) treeAt(size uint64) (merkle.Hash, error) {
	if p := c.tail.at(size); p != nil {
		return p.Root, nil
	}
	if c.certificate != nil && c.certificate.Size == size {
		return c.certificate.Root, nil
	}
	if size == c.log.Size() {
		return c.log.Root(), nil
	}
	return c.log.RootAt(size)
}

// Holds tells whether the log begins with the entries that have that size and root.
func (c *Core) Holds(size uint64, root merkle.Hash) bool {
	if size > c.log.Size() {
		return false
	}
	tree, err := c.treeAt(size)
	return err == nil && tree == root
}

func sizeOf(entries [][]byte) (bytes int) {
	for _, e := range entries {
		bytes += len(e)
	}
	return bytes
}
