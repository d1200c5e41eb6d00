package ledger

import "errors"

const archivePieceBytes = 256 << 10

// keepUp copies committed entries to the archive, moves the base when that frees a log file, and has
// a spare log file ready.
func (l *Ledger) keepUp() error {
	l.upkeep.Lock()
	defer l.upkeep.Unlock()
	if err := l.failed(); err != nil {
		return err
	}
	var err error
	if _, size, _, frees := l.log.survey(l.bases.last.stretch.End()); frees {
		err = l.moveBase()
	} else {
		err = l.archiveBefore(size)
	}
	if err == nil {
		err = l.log.provide()
	}
	return l.fail(err)
}

// lastBundle returns where the bundle begins that holds the last of size entries. A base keeps that
// bundle's entries itself, so the window always has the last committed entry.
func (l *Ledger) lastBundle(size uint64) uint64 {
	return (max(size, 1) - 1) >> l.options.BundleHeight << l.options.BundleHeight
}

// archiveBefore archives the bundles before the last one of a size that is committed and synced.
func (l *Ledger) archiveBefore(size uint64) error {
	first, end := l.archive.size.Load(), l.lastBundle(size)
	if first >= end {
		return nil
	}
	if err := l.archive.store(first, l.window.Load().between(first, end), archivePieceBytes); err != nil {
		return err
	}
	l.archive.size.Store(end)
	return nil
}

// moveBase makes the archive durable up to the newest synced certificate, and saves a base there.
// The order matters: a crash before the base is saved finds the old base and all of its log.
// Beside a wreck the base stays where it is, so that the log still fits it, and only its holes change.
func (l *Ledger) moveBase() error {
	if l.wreck.Load() != nil {
		same := *l.bases.last
		return l.saveBase(&same)
	}
	return l.saveTip()
}

func (l *Ledger) saveTip() error {
	t, size, replayFrom, _ := l.log.survey(l.bases.last.stretch.End())
	if err := l.archiveBefore(size); err != nil {
		return err
	}
	if last := l.bases.last; t.sequence < last.synced { // The chain ends at a gap, and the base knows more.
		t.sequence, t.marks = last.synced, last.marks
	}
	stretch, err := l.Base(size)
	if err != nil {
		return err
	}
	return l.saveBase(&base{
		replayFrom: replayFrom, synced: t.sequence, marks: t.marks, certificate: t.certificate, stretch: stretch,
	})
}

// saveBase saves a base with the present holes, and lets go of the log before it.
func (l *Ledger) saveBase(b *base) error {
	if err := errors.Join(l.refill(), l.keepEdge()); err != nil {
		return err
	}
	if err := l.secureArchive(); err != nil {
		return err
	}
	if err := l.keepBesideStandIns(); err != nil {
		return err
	}
	l.archive.newHoles.Store(false)
	b.holes = l.Missing()
	if err := l.bases.save(b); err != nil {
		return err
	}
	l.log.release(b.replayFrom)
	l.secured.Store(l.Archived())
	l.sinceBase = 0
	return nil
}
