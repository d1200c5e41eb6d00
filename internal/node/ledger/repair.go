package ledger

import (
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
	return l.filled(s)
}

// filled closes the hole that a stored stretch was in.
func (l *Ledger) filled(s *Stretch) error {
	wasWhole := l.Whole() // It is while an accepted loss is filled in.
	l.archive.holes.set(Span{s.First, s.End()}, false)
	complete := len(l.Missing()) == 0
	for _, data := range s.Entries {
		l.sinceBase += len(data)
	}
	if l.sinceBase < fillBytesPerBase && !complete && l.Whole() == wasWhole && len(l.archive.files.unsynced) < maxOpenFiles/2 {
		return nil
	}
	if err := l.moveBase(); err != nil || !complete {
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

// Check reads about maxBytes of an archived span from the disk, checks it against the tree, and writes
// again what the index has lost of it. It returns where it stopped. What fails becomes a hole. What
// passes stops being one, so a node that had to start over keeps the history that it still has; that
// works once the holes after it are filled, since the check needs the tree to its right. Any goroutine may call it.
func (l *Ledger) Check(span Span, maxBytes int) (end uint64, err error) {
	a := l.archive
	span.End = min(span.End, l.Archived())
	hole, reclaiming := a.holes.at(span.First)
	read := a.read
	if reclaiming {
		// Records in a hole do not count, so only the lock keeps them from being overwritten.
		l.upkeep.Lock()
		defer l.upkeep.Unlock()
		span.End, read = min(span.End, hole.End), a.leftover
	}
	s, err := l.extract(span, maxBytes, read)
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

// mendIndex makes the index agree with bundles that have just been read and verified.
func (l *Ledger) mendIndex(w *window, reclaiming bool) error {
	if err := l.failed(); err != nil {
		return err
	}
	a, mended := l.archive, 0
	for i, b := range w.bundles {
		number := w.first>>w.height + uint64(i)
		s, err := a.slot(number)
		if err != nil {
			return err
		}
		changed, err := a.mend(number, a.appendNodes(s.append(nil, number), number, b), a.slotOffset(number))
		if changed {
			mended++
		}
		if err == nil && reclaiming {
			err = a.adopt(number)
		}
		if err != nil {
			return l.fail(err)
		}
	}
	if mended == 0 {
		return nil
	}
	if file := a.indexFile(w.first >> w.height); file != a.lastMended { // A lost file is mended in hundreds of pieces.
		a.lastMended = file
		a.log.Warn("rebuilt a damaged part of the ledger's index", "file", file.name(), "first", w.first)
	}
	return l.fail(a.files.sync())
}

// adopt prepares for a record that is already on disk to count: it may never have been synced, and
// the next record must go after it.
func (a *archive) adopt(number uint64) error {
	delete(a.ends, a.entriesFile(number))
	_, entriesErr := a.files.touch(a.entriesFile(number))
	_, indexErr := a.files.touch(a.indexFile(number))
	return errors.Join(entriesErr, indexErr)
}
