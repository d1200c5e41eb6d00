package ledger

import (
	"errors"
	"io"
	"maps"
	"slices"

	"tidewater.example/tidewater/internal/node/pack"
	"tidewater.example/tidewater/merkle"
)

// findings is what a scan has found in a file. None of it is proved.
type findings struct {
	records map[uint64]foundRecord // by first position
	spans   []Span                 // of those records
	hashes  pack.Hashes            // of the subtrees that they make up, and whatever else the file says of the tree
	parse   recordParser
}

// recordParser is as pack.Layout.ParseRecord.
type recordParser func(record []byte, number uint64, before merkle.Nodes) (*pack.Bundle, error)

type foundRecord struct {
	offset int64
	length int
	root   merkle.Hash
}

// within returns the parts of some spans that have records.
func (f *findings) within(spans []Span) []Span { return without(f.spans, without(f.spans, spans)) }

// scanRecords finds the records of a span in a file or an object.
func (a *archive) scanRecords(in io.ReaderAt, size int64, span Span, parse recordParser) (*findings, error) {
	found := &findings{records: map[uint64]foundRecord{}, hashes: pack.Hashes{}, parse: parse}
	var spans spanSet
	err := pack.Scan(in, size, func(h pack.Header, offset int64, record []byte) error {
		b, err := parse(record, h.Number, nil)
		if err != nil {
			return err
		} else if !span.has(b.First) {
			return errDamaged
		}
		found.records[b.First] = foundRecord{offset, len(record), b.Root}
		found.hashes[Subtree{Level: a.BundleHeight, Index: h.Number}] = b.Root
		spans.set(a.bundleAround(b.First), true)
		return nil
	})
	found.spans = spans.list()
	for _, s := range inOrder(found.hashes) {
		found.hashes.Join(s, found.hashes[s])
	}
	return found, err
}

// scanned returns all that a file holds. It reads the file once, unless that changes.
func (r *reader) scanned(f *file) (found *findings, err error) {
	if found = f.found.Load(); found == nil {
		if found, err = f.form.scan(r, f); err == nil {
			f.found.Store(found)
		}
	}
	return found, err
}

// scansAround returns what scans have found so far in the files whose range has a subtree.
func (a *archive) scansAround(s Subtree) (scans []*findings) {
	for _, f := range a.catalog.list(a.segmentOf(s.First())) {
		if found := f.found.Load(); found != nil && !f.foreign.Load() && f.span.contains(spanOf(s)) {
			scans = append(scans, found)
		}
	}
	return scans
}

// foundBundle reads a record that a scan has found, given the tree's edge before it.
func (r *reader) foundBundle(f *file, found *findings, position uint64, before merkle.Nodes) (*pack.Bundle, error) {
	b, err := r.readFound(r.bytesOf(f, nil), found, position, before)
	if errors.Is(err, errDamaged) {
		f.found.Store(nil)
		return nil, ErrMissing
	}
	return b, err
}

// readFound returns errDamaged if the record is no longer as the scan found it.
func (a *archive) readFound(in io.ReaderAt, found *findings, position uint64, before merkle.Nodes) (*pack.Bundle, error) {
	place, has := found.records[position]
	if !has {
		return nil, ErrMissing
	}
	record := make([]byte, place.length)
	var b *pack.Bundle
	err := pack.Fill(in, record, place.offset)
	if err == nil {
		b, err = found.parse(record, position>>a.BundleHeight, before)
	}
	if err == nil && b.Root != place.root {
		return nil, errDamaged
	}
	return b, err
}

// Reclaimable returns the holes in which Reclaim may find something, since their segments have files. It does not touch the disk.
func (l *Ledger) Reclaimable() (holes []Span) {
	a := l.archive
	for _, segment := range slices.Backward(a.catalog.untidySegments()) {
		holes = append(holes, a.holes.within(a.segment(segment))...)
	}
	return holes
}

// Reclaim closes the holes within a span for which the node's own folder has the entries after all: in a pack that
// was put back or copied in, in one whose index is damaged, or in a file that is no pack. It takes only what it can
// check against the tree, so the holes to the right should come first. It returns how many bytes it has read.
// Any goroutine may call it.
func (l *Ledger) Reclaim(span Span) (bytes int, failed error) {
	a := l.archive
	if len(a.holes.within(span)) == 0 {
		return 0, nil
	}
	l.reclaiming.Lock()
	defer l.reclaiming.Unlock()
	count := func(n int) error { bytes += n; return l.failed() }
	for _, segment := range a.catalog.untidySegments() {
		part := span.clip(a.segment(segment))
		if holes := a.holes.within(part); len(holes) > 0 {
			before := bytes
			failed = errors.Join(failed, a.reclaim(segment, part, count))
			for _, closed := range without(holes, a.holes.within(part)) {
				failed, before = errors.Join(failed, l.noteFilled(closed, bytes-before)), bytes
			}
		}
	}
	return bytes, failed
}

func (a *archive) reclaim(segment uint64, span Span, pace func(int) error) error {
	files := a.catalog.list(segment)
	failed := a.admitAll(files)
	for _, f := range files {
		if f.served.Load() {
			failed = errors.Join(failed, a.recheck(f, span.clip(f.span), pace))
		}
	}
	for _, f := range files {
		if len(a.holes.within(span.clip(f.span))) == 0 {
			continue
		} else if _, helps := f.form.clues(a, f); helps {
			failed = errors.Join(failed, a.salvage(&reader{archive: a, pace: pace}, f, span), a.admitAll(files))
		}
	}
	return failed
}

// recheck closes the holes in a span for which the disk gives the entries of a file that fits the tree.
func (a *archive) recheck(f *file, span Span, pace func(int) error) error {
	for _, hole := range a.holes.within(span) {
		r := a.sweep()
		r.pace = pace
		sound, err := r.sound(f, hole)
		if err == nil && len(sound) > 0 {
			err = a.sync(f)
		}
		if err != nil {
			return err
		}
		a.change(a.segmentOf(hole.First), func() { f.bad.replace(hole, without([]Span{hole}, sound)) })
	}
	return nil
}

// salvage copies into new packs what a file has of the holes in a span, as far as that matches the tree.
func (a *archive) salvage(r *reader, f *file, span Span) error {
	found, err := r.scanned(f)
	if err != nil {
		return err
	}
	wanted := func() []Span { return found.within(a.holes.within(span)) }
	if len(wanted()) == 0 {
		return nil
	}
	if a.learn(found.hashes); !slices.Equal(a.proved(found, wanted()), wanted()) {
		if err := a.learnPages(a.segmentOf(span.First)); err != nil {
			return err
		}
		a.learnFromAll(nil)
	}
	for _, run := range a.proved(found, wanted()) {
		source := func(position uint64) (*pack.Bundle, error) { return r.foundBundle(f, found, position, a) }
		if _, err := a.store(run, a, source, nil); err != nil && !errors.Is(err, ErrMissing) {
			return err
		} else if err == nil {
			a.log.Info("history has been copied into a new pack from a file that could not be used as it is", "path", f.path, "first", run.First, "end", run.End)
		}
	}
	return nil
}

// proved returns the parts of some spans in which the records that were found are the tree's.
func (a *archive) proved(found *findings, spans []Span) []Span {
	var proved spanSet
	for _, span := range spans {
		for at := span.First; at < span.End; at += a.bundleEntries() {
			if root, known := a.hash(Subtree{Level: a.BundleHeight, Index: at >> a.BundleHeight}); known && root == found.records[at].root {
				proved.set(a.bundleAround(at), true)
			}
		}
	}
	return proved.list()
}

// unproved calls visit for each file that may have entries of a hole, with where those lie and its hashes.
func (a *archive) unproved(visit func(spans []Span, hashes pack.Hashes)) {
	for _, segment := range a.catalog.untidySegments() {
		for _, f := range a.catalog.list(segment) {
			if len(a.holes.within(f.span)) == 0 || f.foreign.Load() {
				continue
			}
			if found := f.found.Load(); found != nil {
				visit(found.spans, found.hashes)
			} else if hashes, scan := f.form.clues(a, f); !scan {
				visit([]Span{f.span}, hashes)
			}
		}
	}
}

// learnFromAll is learn for the hashes of all files together, and some more. One file's may be checkable only beside another's.
func (a *archive) learnFromAll(more pack.Hashes) {
	all := pack.Hashes{}
	a.unproved(func(_ []Span, hashes pack.Hashes) { maps.Copy(all, hashes) })
	maps.Copy(all, more)
	a.learn(all)
}
