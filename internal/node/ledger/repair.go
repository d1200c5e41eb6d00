package ledger

import (
	"cmp"
	"errors"
	"fmt"

	"tidewater.example/tidewater/merkle"
)

// fillBytesPerBase bounds how much filling in must be read again after a crash.
const fillBytesPerBase = 64 << 20

// Fill stores whole bundles of old history as a pack, after it has checked them against this ledger's own tree.
// proof shows the tree at the stretch's end to be consistent with that of a committed size. The caller
// checks the signatures of the waypoints. Their hole closes once the disk has given them back. The ledger
// keeps the hashes of the holes beside them, so that it can prove them too. Any goroutine may call it.
func (l *Ledger) Fill(s *Stretch, size uint64, proof []merkle.Hash) error {
	w, err := l.admit(s, size, proof)
	if err != nil {
		return err
	}
	return l.storeInHoles(w, Span{s.First, s.End()})
}

// admit checks a stretch, learns the hashes beside it, and waits until the archive can take another pack.
func (l *Ledger) admit(s *Stretch, size uint64, proof []merkle.Hash) (*window, error) {
	w, err := l.verify(s, size, proof)
	if err = cmp.Or(err, l.failed()); err != nil {
		return nil, err
	}
	l.archive.learn(besideProof(w, Span{s.First, s.End()}, size, proof))
	if _, short := l.archive.catalog.counts(); short > backlogPacks {
		_, _ = l.tidyOnce() // A failure to write shows below.
	}
	return w, nil
}

// storeInHoles stores what the holes lack of a span of a proved window.
func (l *Ledger) storeInHoles(w *window, span Span) error {
	for _, hole := range l.archive.holes.within(span) {
		bytes := 0
		for position := hole.First; position < hole.End; position++ {
			bytes += len(w.entry(position))
		}
		if err := l.archive.storeWindow(w, hole); err != nil {
			return err
		} else if err := l.noteFilled(hole, bytes); err != nil {
			return err
		}
	}
	return l.failed()
}

// FillRemote is Fill for what only remote packs hold, while their bucket fails. They stay remote packs.
func (l *Ledger) FillRemote(s *Stretch, size uint64, proof []merkle.Hash) error {
	w, err := l.verify(s, size, proof)
	if err = cmp.Or(err, l.failed()); err != nil {
		return err
	}
	for _, span := range l.archive.remotes.only.within(Span{s.First, s.End()}) {
		if err := l.archive.storeWindow(w, span); err != nil {
			return err
		}
	}
	return nil
}

// noteFilled saves a base after a hole has closed, if one is due. After a crash, packs in the holes of the last
// base must be read again before they count.
func (l *Ledger) noteFilled(span Span, bytes int) error {
	if l.sinceBase.Add(int64(bytes)) < fillBytesPerBase && !l.Whole() && len(l.archive.holes.accepted.within(span)) == 0 {
		return nil
	}
	l.upkeep.Lock()
	defer l.upkeep.Unlock()
	if err := l.failed(); err != nil {
		return err
	}
	return l.fail(l.moveBase())
}

func (l *Ledger) verify(s *Stretch, size uint64, proof []merkle.Hash) (*window, error) {
	if len(s.Entries) == 0 || s.End()&(1<<l.options.BundleHeight-1) != 0 || s.End() > l.Archived() || size > l.Committed() {
		return nil, fmt.Errorf("positions %d to %d are not whole bundles of this node's archive", s.First, s.End())
	}
	root, err := l.RootAt(size)
	if err != nil {
		return nil, err
	}
	return s.provedWindow(l.options.BundleHeight, merkle.Prefix{Size: size, Root: root}, proof)
}

// Archived returns the size up to which entries are in packs, or in the archive's holes.
func (l *Ledger) Archived() uint64 { return l.archive.size.Load() }

// BundleEntries returns the length of a bundle.
func (l *Ledger) BundleEntries() uint64 { return 1 << l.options.BundleHeight }

// Check reads about maxBytes of an archived span past the page cache, and checks it against the tree. It returns
// where it stopped. What fails becomes a hole, or makes its remote pack suspect. Any goroutine may call it.
func (l *Ledger) Check(span Span, maxBytes int) (end uint64, err error) {
	span.End = min(span.End, l.Archived())
	if r := l.remoteReader(span.First, 0); r != nil {
		return r.check(span, maxBytes)
	}
	s, err := l.extract(span, maxBytes, span.End, l.archive.sweep().bundle)
	if err != nil {
		return span.First, err
	}
	size := l.Committed()
	proof, err := merkle.ProveConsistency(l, s.End(), size)
	if err != nil { // The tree to the right has a hole. The checksums have passed, at least.
		return s.End(), err
	}
	if _, err := l.verify(s, size, proof); err != nil {
		l.archive.lose(Span{s.First, s.End()})
		return span.First, errors.Join(ErrMissing, err)
	}
	return s.End(), nil
}
