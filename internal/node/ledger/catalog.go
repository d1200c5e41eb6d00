package ledger

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/tidewater/internal/node/pack"
	"tidewater.example/tidewater/merkle"
)

// file is a file in the archive's folder, at one size. One that grows or shrinks is taken for a new file.
type file struct {
	name, path string
	span       Span // all that it may hold, by its name
	size       int64
	form       form

	served  atomic.Bool // it fits the tree, so readers use it
	bad     spanSet     // the part of span that it is not known to give; it changes under the catalog's mutex
	suspect atomic.Bool // damage has been met, and seldom comes alone, so the next inspection reads all of it
	durable atomic.Bool // this process has synced it
	foreign atomic.Bool // it holds entries of another history
	paged   atomic.Bool // this process has seen to it that the hashes of its pages are stored apart
	noted   atomic.Bool // and to its fingerprint

	examining sync.Mutex // held while it is admitted
	modified  time.Time  // under archive.naming; a change only makes the archive read it again
	found     atomic.Pointer[findings]
}

// form is the way to read one kind of file. Its methods return errDamaged for what the file does not give.
type form interface {
	// fit tells which part of a file matches the tree, and adds to the outline what the file proves.
	fit(a *archive, f *file) ([]Span, error)
	// clues returns the hashes by which a file that is not served hopes to be, and whether a scan could help it.
	clues(a *archive, f *file) (hashes pack.Hashes, scan bool)
	// scan finds all that a file holds, whatever has become of its index.
	scan(r *reader, f *file) (*findings, error)

	// The rest is for files that are served.
	bundle(r *reader, f *file, position uint64) (*pack.Bundle, error)
	node(r *reader, f *file, s Subtree) (merkle.Hash, error)
	mayHaveWaypoint(r *reader, f *file, position uint64) bool
}

// held returns what a file gives to readers.
func (f *file) held() []Span {
	if !f.served.Load() {
		return nil
	}
	return without([]Span{f.span}, f.bad.list())
}

// notHeld returns the parts of some spans that none of some files gives.
func notHeld(spans []Span, files []*file) []Span {
	for i := 0; i < len(files) && len(spans) > 0; i++ {
		spans = without(spans, files[i].held())
	}
	return spans
}

func (f *file) isSoundPack() bool { return f.isPack() && f.served.Load() && len(f.bad.list()) == 0 }

// catalog lists the archive's files.
type catalog struct {
	mutex     sync.RWMutex
	named     map[string]*file
	bySegment map[uint64][]*file // packs first, and the longest first; a list is replaced, never changed
	untidy    map[uint64]bool    // the segments with any file but one sound and full pack
	writing   map[string]bool    // the names of the unnamed packs that are being written, which are not listed
	short     int                // how many packs are not full
	counting  bool               // the holes follow from the files; until then they are the base's
}

func (c *catalog) list(segment uint64) []*file {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.bySegment[segment]
}

func (c *catalog) find(name string) (f *file, writing bool) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.named[name], c.writing[name]
}

func (c *catalog) names() []string {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return slices.Sorted(maps.Keys(c.named))
}

// counts returns the number of files, and of packs that are not full.
func (c *catalog) counts() (files, short int) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return len(c.named), c.short
}

// untidySegments lists the newest first.
func (c *catalog) untidySegments() []uint64 {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return slices.SortedFunc(maps.Keys(c.untidy), func(x, y uint64) int { return cmp.Compare(y, x) })
}

func (c *catalog) setWriting(name string, writing bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if delete(c.writing, name); writing {
		c.writing[name] = true
	}
}

// change makes a change to the files of one segment, and then brings its holes up to date.
func (a *archive) change(segment uint64, do func()) {
	c := &a.catalog
	c.mutex.Lock()
	whole := a.segment(segment)
	wasRemote := a.remotes.spans.has(whole.First)
	do()
	files, remote := c.bySegment[segment], a.remotes.spans.has(whole.First)
	tidy := len(files) == 1 && files[0].isSoundPack() && files[0].span == whole || len(files) == 0 && remote
	if delete(c.untidy, segment); tidy {
		a.outline.dropWithin(segment)
	} else if len(files) > 0 {
		c.untidy[segment] = true
	}
	a.remotes.only.replace(whole, notHeld(a.remotes.spans.within(whole), files))
	var lost []Span
	if whole.End = min(whole.End, a.size.Load()); c.counting && whole.First < whole.End {
		lacking := notHeld(without([]Span{whole}, a.remotes.spans.within(whole)), files)
		lost = without(lacking, a.holes.within(whole))
		a.holes.replace(whole, lacking)
	}
	c.mutex.Unlock()
	for _, span := range lost {
		if a.newHoles.Store(true); !wasRemote {
			a.log.Warn("part of the history is damaged on this node's disk, and will be fetched from its peers", "first", span.First, "end", span.End)
		}
	}
}

// enter lists a file, in the place of any of its name. It is for a change.
func (a *archive) enter(f *file) {
	c, segment := &a.catalog, a.segmentOf(f.span.First)
	if old := c.named[f.name]; old != nil {
		a.strike(old)
	}
	rank := func(f *file) uint64 {
		if !f.isPack() {
			return 0
		}
		return f.span.End - f.span.First
	}
	files := append(slices.Clone(c.bySegment[segment]), f)
	slices.SortFunc(files, func(x, y *file) int { return cmp.Or(cmp.Compare(rank(y), rank(x)), cmp.Compare(x.name, y.name)) })
	if c.named[f.name], c.bySegment[segment] = f, files; f.isPack() && f.span != a.segment(segment) {
		c.short++
	}
}

// strike takes a file off the list, if it is still there. It is for a change.
func (a *archive) strike(f *file) {
	c, segment := &a.catalog, a.segmentOf(f.span.First)
	if c.named[f.name] != f {
		return
	}
	delete(c.named, f.name)
	c.bySegment[segment] = slices.DeleteFunc(slices.Clone(c.bySegment[segment]), func(other *file) bool { return other == f })
	if f.isPack() && f.span != a.segment(segment) {
		c.short--
	}
}

// forget goes on without a file.
func (a *archive) forget(f *file) {
	a.change(a.segmentOf(f.span.First), func() { a.strike(f) })
	a.handles.drop(f)
}

// spoil notes that a file does not give a span. What no other file has of it becomes a hole.
func (a *archive) spoil(f *file, span Span) {
	if len(without([]Span{span}, f.bad.list())) == 0 {
		return
	}
	a.change(a.segmentOf(span.First), func() { f.bad.set(span, true) })
	f.found.Store(nil)
	f.suspect.Store(true)
}

// lose spoils a span in every file.
func (a *archive) lose(span Span) {
	for i := range a.bundles { // They have passed their checksums, and may yet be wrong.
		a.bundles[i].Store(nil)
	}
	for segment := a.segmentOf(span.First); a.segment(segment).First < span.End; segment++ {
		for _, f := range a.catalog.list(segment) {
			if part := span.clip(f.span); f.served.Load() && part.First < part.End {
				a.spoil(f, part)
			}
		}
	}
}
