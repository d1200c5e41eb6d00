package ledger

import (
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/node/pack"
	"tidewater.example/tidewater/merkle"
)

const (
	// A proof asks for several nodes inside one bundle and one page, so the last few of each are kept.
	cachedBundles = 61
	cachedPages   = 61
)

// errDamaged means that stored bytes are absent, unreadable or fail their checksum.
var errDamaged = pack.ErrDamaged

// archive holds committed entries, and the tree over them. It is the union of the packs in a folder that fit
// that tree, and of the remote packs. Whatever none of them holds is a hole. Its own readers use only the folder.
//
// Two rules make it safe to copy files into the folder at any moment. Nothing is written to a file that has a
// pack's name. And a file is removed only when other packs, read back, hold all that it may hold.
type archive struct {
	pack.Layout
	segmentHeight int
	readAhead     int
	fs            vfs.FS
	dir           string
	log           *slog.Logger
	fail          func(error) error // makes a failure to write final

	size     atomic.Uint64 // every bundle before it is in a pack, or in a hole
	holes    holes
	newHoles atomic.Bool // the base does not list all holes, or lacks hashes that cover them
	outline  outline
	catalog  catalog
	handles  handles
	remotes  remotes

	naming      sync.Mutex       // held while a file gets or loses its name
	unnamedName func() uint64    // under naming
	denied      map[string]error // under naming: the packs that the node may not open, by name
	deniedCount atomic.Int64     // as of the last listing
	canFetch    bool             // as in Options

	bundles   [cachedBundles]atomic.Pointer[pack.Bundle]
	pages     [cachedPages]atomic.Pointer[cachedPage] // by page
	lastPages [cachedPages]atomic.Pointer[cachedPage] // by segment
}

func newArchive(fs vfs.FS, dir string, options Options) *archive {
	return &archive{
		Layout:        pack.Layout{BundleHeight: options.BundleHeight, PageHeight: options.PageHeight},
		segmentHeight: options.SegmentHeight, readAhead: min(archivePieceBytes, options.LogBytes), fs: fs, dir: dir, log: options.Log,
		outline: outline{height: options.SegmentHeight, high: pack.Hashes{}, low: map[uint64]pack.Hashes{}},
		catalog: catalog{named: map[string]*file{}, bySegment: map[uint64][]*file{}, untidy: map[uint64]bool{}, writing: map[string]bool{}},
		remotes: remotes{path: fs.PathJoin(fs.PathDir(dir), remoteName), packs: map[uint64]*remotePack{}},
		handles: handles{fs: fs, open: map[*file]*handle{}}, denied: map[string]error{}, canFetch: options.CanFetch,
	}
}

func (a *archive) bundleEntries() uint64 { return 1 << a.BundleHeight }

// bundleAround returns the bundle of a position.
func (a *archive) bundleAround(position uint64) Span {
	first := position >> a.BundleHeight << a.BundleHeight
	return Span{first, first + a.bundleEntries()}
}

// segment returns the positions of a full pack, by its number. No file reaches into two segments.
func (a *archive) segment(number uint64) Span {
	return Span{number << a.segmentHeight, (number + 1) << a.segmentHeight}
}

func (a *archive) segmentOf(position uint64) uint64 { return position >> a.segmentHeight }

// segments returns how many segments the archive reaches into.
func (a *archive) segments() uint64 { return a.segmentOf(a.size.Load() + 1<<a.segmentHeight - 1) }

// read returns the bundle of a position.
func (a *archive) read(position uint64) (*pack.Bundle, error) {
	return (&reader{archive: a}).bundle(position)
}

// cached is read for callers that may ask again at once.
func (a *archive) cached(position uint64, read bundles) (*pack.Bundle, error) {
	if stored := a.inCache(position); stored != nil {
		return stored, nil
	}
	stored, err := read(position)
	if err == nil {
		a.bundles[position>>a.BundleHeight%cachedBundles].Store(stored)
	}
	return stored, err
}

func (a *archive) inCache(position uint64) *pack.Bundle {
	stored := a.bundles[position>>a.BundleHeight%cachedBundles].Load()
	if stored == nil || stored.First != a.bundleAround(position).First || a.holes.has(position) {
		return nil
	}
	return stored
}

// waypoint returns the certificate kept with the bundle of a position, or nil.
func (a *archive) waypoint(position uint64) *entry.Certificate {
	r := &reader{archive: a}
	if f := r.holder(position); f == nil || !f.form.mayHaveWaypoint(r, f, position) {
		return nil
	}
	stored, err := r.bundle(position)
	if err != nil {
		return nil
	}
	return stored.Waypoint
}

// Node returns an archived node: from the outline, from a file that fits the tree, or from what lies below it.
func (a *archive) Node(level int, index uint64) (merkle.Hash, error) {
	s := Subtree{Level: level, Index: index}
	if level < a.BundleHeight {
		return nodeWithin(func(position uint64) (*pack.Bundle, error) { return a.cached(position, a.read) }, s)
	}
	if hash, ok := a.outline.get(s); ok {
		return hash, nil
	} else if s.End() > a.size.Load() {
		return hash, ErrMissing
	}
	for _, f := range a.catalog.list(a.segmentOf(s.First())) {
		if !f.served.Load() || !f.span.contains(spanOf(s)) {
			continue
		}
		if hash, err := f.form.node(&reader{archive: a}, f, s); !errors.Is(err, errDamaged) {
			return hash, err
		} else if level == a.BundleHeight {
			a.spoil(f, spanOf(s))
		}
	}
	if level == a.BundleHeight {
		return merkle.Hash{}, ErrMissing
	}
	right, err := a.Node(level-1, 2*index+1) // first, since it fails at once if the node is due to be filled in
	if err != nil {
		return merkle.Hash{}, err
	}
	left, err := a.Node(level-1, 2*index)
	return merkle.NodeHash(left, right), err
}

// nodeWithin returns the hash of a part of a bundle.
func nodeWithin(read bundles, s Subtree) (merkle.Hash, error) {
	stored, err := read(s.First())
	if err != nil {
		return merkle.Hash{}, err
	}
	return pack.RootOf(stored.Entries[s.First()-stored.First:][:1<<s.Level]), nil
}

// hash is Node for callers that can do without it.
func (a *archive) hash(s Subtree) (merkle.Hash, bool) {
	hash, err := a.Node(s.Level, s.Index)
	return hash, err == nil
}
