package ledger

import (
	"bytes"
	"errors"
	"fmt"
	"math"

	"tidewater.example/tidewater/merkle"
)

// fillBytesPerBase bounds how much filling in a crash can undo.
const fillBytesPerBase = 64 << 20

// Fill stores whole bundles of old history, after it has checked them against this ledger's own tree.
// proof shows the tree at the stretch's end to be consistent with that of a committed size. The caller
// checks the signatures of the waypoints, and sizes the stretch: it goes to the disk in one piece. Any
// goroutine may call it.
func (l *Ledger) Fill(s *Stretch, size uint64, proof []merkle.Hash) error {
	w, err := l.verify(s, size, proof)
	if err != nil {
		return err
	}
	l.upkeep.Lock()
	defer l.upkeep.Unlock()
	if err := l.failed(); err != nil {
		return err
	}
	// A file that is half filled can look whole, so a crash must not forget the hole.
	if l.archive.newHoles.Load() {
		if err := l.moveBase(); err != nil {
			return l.fail(err)
		}
	}
	if err := errors.Join(l.archive.storeEdge(w), l.archive.store(s.First, w.bundles, math.MaxInt)); err != nil {
		return l.fail(err)
	}
	if err = l.filled(s); !errors.Is(err, errDamaged) {
		l.spoiledFills = 0
	} else if l.spoiledFills++; l.spoiledFills == maxRewrites {
		return l.fail(errUnread(Span{s.First, s.End()}, l.archive.files.dir))
	}
	return err
}

// filled closes the hole that a stored stretch was in, if the disk gives the stretch back.
func (l *Ledger) filled(s *Stretch) error {
	a, span := l.archive, Span{s.First, s.End()}
	// Others go by these moments when they give up a copy of their own, so the sync comes first.
	counts := len(a.holes.accepted.within(span)) > 0 || !l.Whole() && l.wholeWith(span)
	if counts {
		if err := a.files.sync(); err != nil {
			return l.fail(err)
		}
	}
	if err := a.confirm(span); errors.Is(err, errDamaged) {
		return errors.Join(ErrMissing, errUnread(span, a.files.dir), err)
	} else if err != nil {
		return err
	}
	a.holes.set(span, false)
	for _, data := range s.Entries {
		l.sinceBase += len(data)
	}
	if l.sinceBase < fillBytesPerBase && !counts && len(a.files.unsynced) < maxOpenFiles/2 {
		return nil
	}
	if err := l.moveBase(); err != nil || len(l.Missing()) > 0 {
		return l.fail(err)
	}
	return l.fail(l.archive.files.removeSetAside())
}

func (l *Ledger) verify(s *Stretch, size uint64, proof []merkle.Hash) (*window, error) {
	if len(s.Entries) == 0 || s.End()&(1<<l.options.BundleHeight-1) != 0 || s.End() > l.Archived() || size > l.Committed() {
		return nil, fmt.Errorf("positions %d to %d are not whole bundles of this node's archive", s.First, s.End())
	}
	root, err := l.RootAt(size)
	if err != nil {
		return nil, err
	}
	w, err := s.window(l.options.BundleHeight)
	if err != nil {
		return nil, err
	}
	ownRoot, err := merkle.Root(w, s.End())
	if err == nil {
		err = merkle.CheckConsistency(s.End(), ownRoot, size, root, proof)
	}
	if err != nil {
		return nil, fmt.Errorf("positions %d to %d do not match this node's tree: %w", s.First, s.End(), err)
	}
	return w, nil
}

// Archived returns the size up to which entries are in the archive, or in its holes.
func (l *Ledger) Archived() uint64 { return l.archive.size.Load() }

// BundleEntries returns the length of a bundle.
func (l *Ledger) BundleEntries() uint64 { return 1 << l.options.BundleHeight }

// Check reads about maxBytes of an archived span past the page cache, checks it against the tree, and writes
// again what the index has lost of it. It returns where it stopped. What fails becomes a hole. What
// passes stops being one, so a node that had to start over keeps the history that it still has; that
// works once the holes after it are filled, since the check needs the tree to its right. Any goroutine may call it.
func (l *Ledger) Check(span Span, maxBytes int) (end uint64, err error) {
	a := l.archive
	span.End = min(span.End, l.Archived())
	hole, reclaiming := a.holes.at(span.First)
	read := a.sweep().read
	if reclaiming {
		// Records in a hole do not count, so only the lock keeps them from being overwritten.
		l.upkeep.Lock()
		defer l.upkeep.Unlock()
		span.End, read = min(span.End, hole.End), a.leftover
	}
	s, err := l.extract(span, maxBytes, span.End, read)
	if errors.Is(err, errDamaged) {
		err = ErrMissing
	}
	if err != nil {
		return span.First, err
	}
	size := l.Committed()
	proof, err := merkle.ProveConsistency(l, s.End(), size)
	if err != nil { // The tree to the right has a hole. The checksums have passed, at least.
		return s.End(), err
	}
	w, err := l.verify(s, size, proof)
	if err != nil {
		if !reclaiming {
			a.lose(Span{s.First, s.End()})
		}
		return span.First, errors.Join(ErrMissing, err)
	}
	if !reclaiming {
		l.upkeep.Lock()
		defer l.upkeep.Unlock()
	}
	if err := l.mendIndex(w, reclaiming); err != nil || !reclaiming {
		return s.End(), err
	}
	return s.End(), l.filled(s)
}

// Leftovers returns the parts of the holes within a span whose records are on the disk after all, for Check to
// reclaim. Any goroutine may call it.
func (l *Ledger) Leftovers(span Span) []Span {
	a := l.archive
	var found spanSet
	for _, hole := range a.holes.within(span) {
		for number := hole.First >> a.bundleHeight; number < hole.End>>a.bundleHeight; number++ {
			if _, err := a.leftover(number); err == nil {
				found.set(a.span(number), true)
			}
		}
	}
	return found.list()
}

// mendIndex makes the index agree with bundles that have just been read and verified.
func (l *Ledger) mendIndex(w *window, reclaiming bool) error {
	if err := l.failed(); err != nil {
		return err
	}
	a, sweep, mended := l.archive, l.archive.sweep(), false
	locate := a.slot
	if reclaiming {
		locate = a.leftoverSlot
	}
	for i, b := range w.bundles {
		number := w.first>>w.height + uint64(i)
		s, err := locate(number)
		if err != nil {
			return err
		}
		want := a.appendNodes(s.append(nil, number), number, b)
		got := make([]byte, len(want))
		if sweep.bytes(a.indexFile(number), got, a.slotOffset(number)) != nil || !bytes.Equal(got, want) {
			mended, err = true, a.files.write(a.indexFile(number), want, a.slotOffset(number))
		}
		if err == nil && reclaiming {
			err = a.adopt(s, number, b)
		}
		if err != nil {
			return l.fail(err)
		}
	}
	if !mended {
		return nil
	}
	if file := a.indexFile(w.first >> w.height); file != a.lastMended { // A lost file is mended in hundreds of pieces.
		a.lastMended = file
		a.log.Warn("rebuilt a damaged part of the ledger's index", "file", file.name(), "first", w.first)
	}
	return l.fail(a.files.sync())
}

// adopt prepares for a record that is already in its file to count. It may be in the page cache alone, if its
// sync failed or the disk has lost it since, so it is written again. The next record must go after it.
func (a *archive) adopt(s slot, number uint64, b *bundle) error {
	key := a.entriesFile(number)
	delete(a.ends, key)
	a.strays.Delete(number)
	if _, err := a.files.touch(a.indexFile(number)); err != nil {
		return err
	}
	return a.files.write(key, record{number: number, waypoint: b.waypoint.Load(), entries: b.entries}.append(nil), s.offset)
}
