package ledger

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Rebase makes a closed ledger go on from the end of a stretch that Base made on another node, and
// that the caller has verified to be committed. What lies between the archive and the stretch becomes
// a hole. The node may have signed entries of it, and be one of the few that hold them, so the whole bundles of
// those are kept as unnamed packs until they can be checked. The term, the vote and the stamp stay. A ledger that holds
// that point already keeps all its entries, since it may have vouched for later ones. A crash leaves the old
// ledger or the new.
func Rebase(fs vfs.FS, dir string, options Options, s *Stretch) error {
	options.Inline = true
	l, err := Open(fs, dir, options)
	if err != nil {
		return err
	}
	return errors.Join(l.rebase(s), l.closeFiles())
}

func (l *Ledger) rebase(s *Stretch) error {
	root, err := l.BaseRoot(s)
	if err != nil {
		return err
	}
	if w := l.wreck.Load(); w != nil {
		err = l.passOverWreck(w)
	} else if l.rift != nil {
		err = l.DropRift()
	}
	if err != nil {
		return err
	}
	own, err := l.RootAt(s.End())
	switch {
	case err == nil && own == root, errors.Is(err, ErrMissing): // Holes are in committed history.
		return l.commitUncertified(s.End())
	case s.End() <= l.Committed():
		return errors.Join(fmt.Errorf("the snapshot at %d is not part of this node's committed history", s.End()), err)
	}
	if err := l.archiveBefore(l.Committed()); err != nil {
		return err
	}
	if err := l.archive.keepUnproved(l.window.Load(), Span{l.Archived(), l.archive.bundleAround(l.Size()).First}); err != nil {
		return err
	}
	l.archive.holes.set(Span{l.Archived(), s.First}, true)
	var dropped []blockRun
	for _, f := range l.log.frames {
		dropped = append(dropped, f.run)
	}
	t := l.log.tip
	if err := l.saveBase(&base{replayFrom: t.sequence + 1, synced: t.sequence, hardState: t.hardState, stretch: s}); err != nil {
		return err
	}
	return erase(dropped)
}
