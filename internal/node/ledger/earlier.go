package ledger

import (
	"errors"
	"fmt"
	"maps"
	"math/bits"
	"os"
	"strings"
	"sync/atomic"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/node/disk"
	"tidewater.example/tidewater/internal/node/pack"
	"tidewater.example/tidewater/merkle"
)

// This file alone reads the archive of releases before 0.4.0. Nothing writes it.
//
// They kept each segment in two files, and changed those in place. P.entries is a series of records, one for each
// bundle, in the order in which they arrived. P.index has a fixed place for each bundle: a slot that says where its
// record lies, and then the nodes that the bundle completes, from its own root up. Beside the log, a remnant has a
// stretch that the archive was no safe place for, and an empty note says that a file was once missing.
//
// A file under such a name is frozen as soon as it is seen: it gets a name of its own, so that no copy can land on
// it. A frozen pair that fits the tree is served until tidying has put its entries into packs. Any other is scanned.
const (
	oldFormat     = 1
	entriesSuffix = ".entries"
	indexSuffix   = ".index"
	frozenSuffix  = "-old"
	remnantSuffix = ".remnant"
	missedSuffix  = ".missed"

	slotBytes = 8 + 4 + 1 + disk.ChecksumBytes // offset, length, whether it has a waypoint
	nodeBytes = len(merkle.Hash{}) + disk.ChecksumBytes
)

func oldName(first uint64, suffix string) string { return fmt.Sprintf("%020d%s", first, suffix) }

// freeze durably renames a file that has an old name, and returns the name that the file now has. That says where the
// archive ended, since the file may have records past the base, which do not count.
func (a *archive) freeze(name string) (string, error) {
	for _, suffix := range []string{entriesSuffix, indexSuffix} {
		var first uint64
		if _, err := fmt.Sscanf(name, "%d", &first); err != nil || name != oldName(first, suffix) {
			continue
		}
		a.naming.Lock()
		defer a.naming.Unlock()
		end := max(first, min(a.size.Load(), a.segment(a.segmentOf(first)).End))
		frozen := a.unusedName(Span{first, end}, suffix+frozenSuffix)
		err := a.fs.Rename(a.fs.PathJoin(a.dir, name), a.fs.PathJoin(a.dir, frozen))
		if errors.Is(err, os.ErrNotExist) || disk.Unreadable(err) {
			return name, nil
		}
		return frozen, errors.Join(err, disk.SyncDir(a.fs, a.dir))
	}
	return name, nil
}

// parseFrozenName returns a nil form for any other name.
func (a *archive) parseFrozenName(name string) (Span, form) {
	if span, ok := parseSpanName(name, entriesSuffix+frozenSuffix); ok {
		return a.segment(a.segmentOf(span.First)), &oldForm{counted: span}
	} else if span, ok := parseSpanName(name, indexSuffix+frozenSuffix); ok {
		return a.segment(a.segmentOf(span.First)), &oldForm{counted: span, isIndex: true}
	}
	return Span{}, nil
}

// migrate takes the remnants and the hashes of an old archive at a start, before any file is admitted.
func (a *archive) migrate(b *base, ledgerDir string, files []*file) error {
	claimed := pack.Hashes{}
	for _, f := range files {
		if old, is := f.form.(*oldForm); is && old.isIndex {
			hashes, err := old.indexHashes(a, f)
			if err != nil {
				return err
			}
			maps.Copy(claimed, hashes)
		}
	}
	a.learn(claimed)
	if b.format == oldFormat { // What a base now says of the tree before its holes, the index said then.
		for _, hole := range b.holes {
			hashes := outlineOf(claimed, hole)
			maps.DeleteFunc(hashes, func(s Subtree, _ merkle.Hash) bool { _, known := a.hash(s); return known })
			a.outline.add(hashes)
		}
		a.learn(claimed)
		a.newHoles.Store(true)
	}
	names, err := a.fs.List(ledgerDir)
	hadRemnant := false
	for _, name := range names {
		if path := a.fs.PathJoin(ledgerDir, name); err == nil && strings.HasSuffix(name, remnantSuffix) {
			hadRemnant, err = true, a.migrateRemnant(path)
		} else if err == nil && strings.HasSuffix(name, missedSuffix) {
			err = a.fs.Remove(path)
		}
	}
	if err == nil && hadRemnant {
		_, err = a.list()
	}
	return err
}

// migrateRemnant turns a remnant into unnamed packs. One that is damaged stays as it is.
func (a *archive) migrateRemnant(path string) error {
	sealed, err := disk.ReadFile(a.fs, path)
	if err != nil && !disk.Unreadable(err) {
		return err
	}
	data, _ := disk.Unseal(sealed, 0)
	r := entry.NewReader(data)
	version, s := r.Byte(), ReadStretch(&r)
	w, err := s.window(a.BundleHeight)
	if version != oldFormat || r.Finish("remnant") != nil || err != nil {
		return nil
	}
	if err := a.keepUnproved(w, Span{s.First, a.bundleAround(s.End()).First}); err != nil {
		return err
	}
	return a.fs.Remove(path)
}

// oldForm reads a frozen file.
type oldForm struct {
	counted Span // where its records counted when it was frozen
	isIndex bool
	hashes  atomic.Pointer[pack.Hashes] // of an index
	paired  atomic.Pointer[pairing]     // of an entries file that is served
}

// pairing is the index that leads to a file's records, and the part of that index which fits the tree.
type pairing struct {
	index   *file
	fitting spanSet
}

// isNeededIndex tells whether a file is a frozen index whose segment still has frozen entries.
func (a *archive) isNeededIndex(f *file) bool {
	old, is := f.form.(*oldForm)
	return is && old.isIndex && len(a.frozen(f.span, false)) > 0
}

// frozen returns a segment's frozen files of one kind.
func (a *archive) frozen(segment Span, indexes bool) (files []*file) {
	for _, f := range a.catalog.list(a.segmentOf(segment.First)) {
		if old, is := f.form.(*oldForm); is && old.isIndex == indexes {
			files = append(files, f)
		}
	}
	return files
}

// slotOffset returns where the index describes the bundle of a position.
func (a *archive) slotOffset(position uint64) int64 {
	within := position & (1<<a.segmentHeight - 1) >> a.BundleHeight
	return int64(within*slotBytes + nodesBefore(within)*uint64(nodeBytes))
}

// oldSealed reads a checksummed piece of an index.
func (r *reader) oldSealed(index *file, length int, offset int64, place uint64) ([]byte, error) {
	sealed := make([]byte, length)
	if err := pack.Fill(r.bytesOf(index, nil), sealed, offset); err != nil {
		return nil, err
	} else if b, ok := disk.Unseal(sealed, place); ok {
		return b, nil
	}
	return nil, errDamaged
}

// oldNode reads a node from the index of its last position. The checksum covers its number, counted from the left.
func (r *reader) oldNode(index *file, s Subtree) (hash merkle.Hash, err error) {
	offset := r.slotOffset(s.End()-1) + int64(slotBytes+(s.Level-r.BundleHeight)*nodeBytes)
	b, err := r.oldSealed(index, nodeBytes, offset, (2*s.Index+1)<<s.Level-1)
	copy(hash[:], b)
	return hash, err
}

// indexHashes returns the largest subtrees that an index has of its holes and of the rest, and those above its segment.
func (o *oldForm) indexHashes(a *archive, f *file) (pack.Hashes, error) {
	if kept := o.hashes.Load(); kept != nil {
		return *kept, nil
	}
	hashes, r := pack.Hashes{}, &reader{archive: a}
	var gather func(s Subtree, descend bool) error
	gather = func(s Subtree, descend bool) error {
		hash, err := r.oldNode(f, s)
		switch {
		case err == nil:
			hashes[s] = hash
		case !errors.Is(err, errDamaged):
			return err
		case descend && s.Level > a.BundleHeight:
			left := Subtree{Level: s.Level - 1, Index: 2 * s.Index}
			return errors.Join(gather(left, true), gather(sibling(left), true))
		}
		return nil
	}
	var err error
	holes := a.holes.within(o.counted)
	for i, span := range append(holes, without([]Span{o.counted}, holes)...) {
		for s := range pack.Cover(span.First, span.End) {
			err = errors.Join(err, gather(s, i >= len(holes)))
		}
	}
	for level := a.segmentHeight; level <= bits.TrailingZeros64(f.span.End); level++ {
		err = errors.Join(err, gather(Subtree{Level: level, Index: f.span.End>>level - 1}, false))
	}
	if err == nil {
		o.hashes.Store(&hashes)
	}
	return hashes, err
}

// fit looks for an index that matches the tree, and that leads to the file's last record.
func (o *oldForm) fit(a *archive, f *file) ([]Span, error) {
	if o.isIndex {
		return nil, nil
	}
	for _, index := range a.frozen(f.span, true) {
		hashes, err := index.form.(*oldForm).indexHashes(a, index)
		if err != nil {
			return nil, err
		}
		a.learn(hashes)
		p := &pairing{index: index}
		for s, hash := range hashes {
			if own, known := a.hash(s); known && own == hash && o.counted.contains(spanOf(s)) && s.End() <= a.size.Load() {
				p.fitting.set(spanOf(s), true)
			}
		}
		held := without(p.fitting.list(), a.holes.within(f.span))
		if len(held) == 0 {
			continue
		}
		o.paired.Store(p)
		if _, err := o.bundle(&reader{archive: a}, f, held[len(held)-1].End-1); err == nil {
			return held, nil
		} else if !errors.Is(err, errDamaged) {
			return nil, err
		}
	}
	return nil, nil
}

func (*oldForm) clues(*archive, *file) (pack.Hashes, bool) { return nil, true }

func (o *oldForm) scan(r *reader, f *file) (*findings, error) {
	if o.isIndex {
		return &findings{}, nil
	}
	found, err := r.scanRecords(r.bytesOf(f, nil), f.size, f.span, r.parseOldRecord)
	if err != nil {
		return nil, err
	}
	// A record that is lost has left its root in the index, and the proofs of its neighbours need that.
	for _, index := range r.frozen(f.span, true) {
		for _, lacking := range without([]Span{f.span}, found.spans) {
			for s := range pack.Cover(lacking.First, lacking.End) {
				if hash, err := r.oldNode(index, s); err == nil {
					found.hashes[s] = hash
				}
			}
		}
		hashes, _ := index.form.(*oldForm).indexHashes(r.archive, index)
		r.learn(hashes)
	}
	return found, nil
}

func (a *archive) parseOldRecord(b []byte, number uint64, _ merkle.Nodes) (*pack.Bundle, error) {
	h, intact := pack.ParseHeader(b)
	if !intact || h.Version != oldFormat || h.Number != number {
		return nil, errDamaged
	}
	body, ok := disk.Unseal(b[pack.HeaderBytes:], number)
	r := entry.NewReader(body)
	parsed := &pack.Bundle{First: number << a.BundleHeight, Waypoint: readOptional(&r), Entries: readEntries(&r)}
	if !ok || r.Finish("bundle") != nil || uint64(len(parsed.Entries)) != a.bundleEntries() {
		return nil, errDamaged
	}
	parsed.Root = pack.RootOf(parsed.Entries)
	return parsed, nil
}

func (o *oldForm) slot(r *reader, position uint64) ([]byte, error) {
	return r.oldSealed(o.paired.Load().index, slotBytes, r.slotOffset(position), position>>r.BundleHeight)
}

func (o *oldForm) bundle(r *reader, f *file, position uint64) (*pack.Bundle, error) {
	number := position >> r.BundleHeight
	root, err := o.node(r, f, Subtree{Level: r.BundleHeight, Index: number})
	if err != nil {
		return nil, err
	}
	slot, err := o.slot(r, position)
	if err != nil {
		return nil, err
	}
	record := make([]byte, min(int64(littleEndian.Uint32(slot[8:])), f.size))
	if err := pack.Fill(r.bytesOf(f, r.records), record, int64(littleEndian.Uint64(slot))); err != nil {
		return nil, err
	}
	b, err := r.parseOldRecord(record, number, nil)
	if err == nil && b.Root != root {
		return nil, errDamaged
	}
	return b, err
}

func (o *oldForm) node(r *reader, _ *file, s Subtree) (merkle.Hash, error) {
	p := o.paired.Load()
	if fitting, _ := p.fitting.at(s.First()); !fitting.contains(spanOf(s)) {
		return merkle.Hash{}, errDamaged
	}
	return r.oldNode(p.index, s)
}

func (o *oldForm) mayHaveWaypoint(r *reader, _ *file, position uint64) bool {
	slot, err := o.slot(r, position)
	return err != nil || slot[12] == 1
}

// unfrozen returns a file that still has its old name, for CheckOwner to read.
func (a *archive) unfrozen(position uint64, suffix string) *file {
	name := oldName(a.segment(a.segmentOf(position)).First, suffix)
	return &file{name: name, path: a.fs.PathJoin(a.dir, name)}
}
