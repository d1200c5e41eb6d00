package ledger

import (
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/merkle"
)

const (
	// A proof asks for several nodes inside one bundle, so the last few bundles read are kept.
	cachedBundles = 61
	// Nodes this far above a bundle are shared by many proofs, and lie in many files.
	cachedAbove = 10
	cachedNodes = 1<<15 - 19 // a prime, since names of one level are a power of two apart
)

// archive holds committed entries, and the tree over them. What it stores is true for ever, so readers
// need no lock against the writer: a checksum tells whether something is there.
type archive struct {
	layout
	files *files
	log   *slog.Logger
	size  atomic.Uint64 // every bundle before it is stored, or in a hole
	holes holes
	// logged is the commit at Open. Records past it have outlasted a damaged log or base, and may be the last copy.
	logged uint64

	suspects suspects
	newHoles atomic.Bool // there are holes that the base does not list
	strays   sync.Map    // slots by bundle number; it changes under Ledger.upkeep

	bundles [cachedBundles]atomic.Pointer[record]
	nodes   func() *[cachedNodes]atomic.Pointer[cachedNode]

	rebuilding sync.Mutex
	rebuilt    atomic.Pointer[rebuiltSlots]

	// Under Ledger.upkeep.
	ends           map[fileKey]int64 // where the next record goes
	records, index []byte
	lastMended     fileKey // the index whose mending was last logged
}

type cachedNode struct {
	name uint64
	hash merkle.Hash
}

func newArchive(fs vfs.FS, dir string, options Options) *archive {
	return &archive{
		layout: layout{bundleHeight: options.BundleHeight, segmentHeight: options.SegmentHeight},
		files:  &files{fs: fs, dir: dir, open: map[fileKey]*openFile{}},
		log:    options.Log,
		nodes:  sync.OnceValue(func() *[cachedNodes]atomic.Pointer[cachedNode] { return new([cachedNodes]atomic.Pointer[cachedNode]) }),
		ends:   map[fileKey]int64{},
	}
}

// read returns a stored bundle. If it is damaged it becomes a hole.
func (a *archive) read(number uint64) (*record, error) { return a.readWith(number, a.load) }

func (a *archive) load(number uint64) (*record, error) {
	s, err := a.slot(number)
	if err != nil {
		return nil, err
	}
	return a.loadAt(s, number)
}

func (a *archive) readWith(number uint64, load func(number uint64) (*record, error)) (*record, error) {
	span := a.span(number)
	if a.holes.has(span.First) {
		return nil, ErrMissing
	}
	stored, err := load(number)
	if errors.Is(err, errDamaged) {
		a.lose(span)
		a.suspects.add(span.First >> a.segmentHeight)
		return nil, ErrMissing
	}
	return stored, err
}

func (a *archive) lose(span Span) {
	a.holes.set(span, true)
	a.newHoles.Store(true)
	a.log.Warn("part of the history is damaged on this node's disk, and will be fetched from its peers", "first", span.First, "end", span.End)
}

// leftover returns a bundle of a hole, if its file still has it.
func (a *archive) leftover(number uint64) (*record, error) {
	s, err := a.leftoverSlot(number)
	if err != nil {
		return nil, err
	}
	return a.loadAt(s, number)
}

func (a *archive) loadAt(s slot, number uint64) (*record, error) {
	b := make([]byte, s.length)
	if err := a.files.read(a.entriesFile(number), b, s.offset); err != nil {
		return nil, err
	}
	return a.parseRecord(b, number)
}

// slot finds a bundle's record, without the index if need be.
func (a *archive) slot(number uint64) (slot, error) {
	s, err := a.storedSlot(number)
	if errors.Is(err, errDamaged) {
		return a.rebuiltSlot(number)
	}
	return s, err
}

func (a *archive) storedSlot(number uint64) (slot, error) {
	var b [slotBytes]byte
	if err := a.files.read(a.indexFile(number), b[:], a.slotOffset(number)); err != nil {
		return slot{}, err
	}
	return parseSlot(b[:], number)
}

// cached is read for callers that may ask again at once.
func (a *archive) cached(number uint64) (*record, error) {
	place := &a.bundles[number%cachedBundles]
	if stored := place.Load(); stored != nil && stored.number == number && !a.holes.has(a.span(number).First) {
		return stored, nil
	}
	stored, err := a.read(number)
	if err == nil {
		place.Store(stored)
	}
	return stored, err
}

// waypoint returns the certificate kept with a bundle, or nil.
func (a *archive) waypoint(number uint64) *entry.Certificate {
	if s, err := a.slot(number); err != nil || !s.waypoint {
		return nil
	}
	stored, err := a.read(number)
	if err != nil {
		return nil
	}
	return stored.waypoint
}

// Node returns an archived node. If the index has lost it, it is computed from what lies below.
func (a *archive) Node(level int, index uint64) (merkle.Hash, error) {
	if level < a.bundleHeight {
		return a.nodeInBundle(level, index)
	}
	if level < a.bundleHeight+cachedAbove {
		return a.findNode(level, index)
	}
	name := nodeName(level, index)
	place := &a.nodes()[name%cachedNodes]
	if node := place.Load(); node != nil && node.name == name {
		return node.hash, nil
	}
	hash, err := a.findNode(level, index)
	if err == nil {
		place.Store(&cachedNode{name: name, hash: hash})
	}
	return hash, err
}

func (a *archive) nodeInBundle(level int, index uint64) (merkle.Hash, error) {
	first := index << level
	stored, err := a.cached(first >> a.bundleHeight)
	if err != nil {
		return merkle.Hash{}, err
	}
	return merkle.RootOf(leafHashes(stored.entries[first&(1<<a.bundleHeight-1):][:1<<level])), nil
}
