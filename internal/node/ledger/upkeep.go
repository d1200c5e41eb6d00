package ledger

import (
	"cmp"
	"errors"
)

// keepUp copies committed entries to the next pack, moves the base when that frees a log file, and has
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
		err = l.packBefore(size)
	}
	if err == nil {
		err = l.log.provide()
	}
	return l.fail(err)
}

// packWholeSegment begins to pack the log if that completes a segment. On a quiet ledger no upkeep may be due for long,
// and only a full pack goes to a bucket.
func (l *Ledger) packWholeSegment() error {
	_, size, _, _ := l.log.survey(l.bases.last.stretch.End())
	if err := l.failed(); err != nil || l.archive.segmentOf(l.lastBundle(size)) <= l.archive.segmentOf(l.Archived()) {
		return err
	}
	return l.fail(l.packBefore(size))
}

// lastBundle returns where the bundle begins that holds the last of size entries. A base keeps that
// bundle's entries itself, so the window always has the last committed entry.
func (l *Ledger) lastBundle(size uint64) uint64 {
	return (max(size, 1) - 1) >> l.options.BundleHeight << l.options.BundleHeight
}

// packBefore writes the bundles before the last one of a size that is committed and synced. They count only once
// their unnamed packs are published.
func (l *Ledger) packBefore(size uint64) (err error) {
	a, w, first := l.archive, l.window.Load(), l.Archived()
	var d *unnamedPack
	if len(l.unnamedPacks) > 0 {
		d = l.unnamedPacks[len(l.unnamedPacks)-1]
		first = d.End()
	}
	for _, piece := range (Span{first, l.lastBundle(size)}).cut(a.segmentHeight) {
		if d == nil || d.End() == d.span.End {
			if d, err = a.newUnnamedPack(Span{piece.First, a.segment(a.segmentOf(piece.First)).End}, w); err != nil {
				return err
			}
			l.unnamedPacks = append(l.unnamedPacks, d)
		}
		if err := cmp.Or(d.extend(piece.End, w.bundle), d.Flush()); err != nil {
			l.leaveUnnamedPacks()
			return err
		}
	}
	return nil
}

// archiveBefore is packBefore, and returns once all that has been packed is in packs. The log is a second copy of
// that until the next base, and the window keeps it as long. So an unnamed pack that does not read back is written again.
func (l *Ledger) archiveBefore(size uint64) error {
	defer l.leaveUnnamedPacks()
	if err := l.packBefore(size); err != nil {
		return err
	}
	w := l.window.Load()
	for _, d := range l.unnamedPacks {
		_, err := d.publish(w)
		if errors.Is(err, errUnread) {
			d.discard()
			err = l.archive.storeWindow(w, Span{d.span.First, d.End()})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (l *Ledger) leaveUnnamedPacks() {
	for _, d := range l.unnamedPacks {
		d.leave()
	}
	l.unnamedPacks, l.unnamedSeen = nil, 0
}

// refill stores again what the window holds of the holes.
func (l *Ledger) refill() error {
	a, w := l.archive, l.window.Load()
	for _, hole := range a.holes.within(Span{w.first, l.Archived()}) {
		if err := a.storeWindow(w, hole); err != nil {
			return err
		}
		a.log.Info("the damaged history has been stored again from memory", "first", hole.First, "end", hole.End)
	}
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
	if last := l.bases.last; t.sequence < last.synced { // The chain ends at a rift, and the base knows more.
		t.sequence, t.hardState = last.synced, last.hardState
	}
	stretch, err := l.Base(size)
	if err != nil {
		return err
	}
	return l.saveBase(&base{
		replayFrom: replayFrom, synced: t.sequence, hardState: t.hardState, certificate: t.certificate, stretch: stretch,
	})
}

// saveBase saves a base with the present holes, and lets go of the log before it.
func (l *Ledger) saveBase(b *base) error {
	a := l.archive
	if err := l.refill(); err != nil {
		return err
	}
	a.newHoles.Store(false)
	b.format, b.holes = baseFormat, a.holes.list()
	b.hashes = a.forBase(b.holes)
	if err := a.saveRoots(l.log.fs.PathJoin(l.log.dir, rootsName)); err != nil {
		return err
	}
	if err := a.saveRemotes(); err != nil {
		return err
	}
	if err := l.bases.save(b); err != nil {
		return err
	}
	l.log.release(b.replayFrom)
	l.secured.Store(l.Archived())
	l.sinceBase.Store(0)
	return nil
}
