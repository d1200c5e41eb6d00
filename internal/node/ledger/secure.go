package ledger

import (
	"errors"
	"fmt"
)

// A base lets go of the log, which until then is a second copy of the newest part of the archive. So the window
// keeps that part, and a base is saved only once the disk has given it back. The methods of this file need the
// upkeep lock.

// maxRewrites is how often in a row bundles are written in vain before the disk is given up on.
const maxRewrites = 3

func errUnread(span Span, dir string) error {
	return fmt.Errorf("positions %d to %d in %s do not read back as they were written", span.First, span.End, dir)
}

// secureArchive returns once all that has been archived since the last base is on the disk, and reads back.
func (l *Ledger) secureArchive() error {
	a := l.archive
	for rewrites := 0; ; rewrites++ {
		fresh := Span{l.secured.Load(), l.Archived()}
		if err := l.readBackByName(fresh); err != nil {
			return err
		}
		if len(a.holes.within(fresh)) == 0 {
			return nil
		} else if rewrites == maxRewrites {
			return errUnread(fresh, a.files.dir)
		}
		if err := l.refill(); err != nil {
			return err
		}
	}
}

// readBackByName syncs the archive, and reads a span back from the files that now have its names.
func (l *Ledger) readBackByName(span Span) error {
	a := l.archive
	for segment := span.First >> a.segmentHeight; span.First < span.End && segment<<a.segmentHeight < span.End; segment++ {
		if sound, err := l.looksSound(segment); err != nil { // A file that was removed can still be read.
			return err
		} else if !sound {
			a.suspects.add(segment)
		}
	}
	if err := l.fail(a.files.sync()); err != nil {
		return err
	}
	return a.readBack(span)
}

// readBack makes a hole of each bundle in a span that the disk does not give.
func (a *archive) readBack(span Span) error {
	sweep := a.sweep()
	var lost spanSet
	for number := span.First >> a.bundleHeight; number < span.End>>a.bundleHeight; number++ {
		if a.holes.has(a.span(number).First) {
			continue
		}
		if _, err := sweep.record(number); errors.Is(err, errDamaged) {
			lost.set(a.span(number), true)
		} else if err != nil {
			return err
		}
	}
	for _, span := range lost.list() {
		a.lose(span)
		a.suspects.add(span.First >> a.segmentHeight)
	}
	return nil
}

// refill stores again what the window holds of the holes.
func (l *Ledger) refill() error {
	a, w := l.archive, l.window.Load()
	holes := a.holes.within(Span{w.first, l.Archived()})
	for _, hole := range holes {
		if err := errors.Join(a.storeEdge(w.from(hole.First)), a.store(hole.First, w.between(hole.First, hole.End), archivePieceBytes)); err != nil {
			return err
		}
	}
	if len(holes) == 0 {
		return nil
	}
	if err := a.files.sync(); err != nil {
		return err
	}
	for _, hole := range holes {
		if err := a.confirm(hole); errors.Is(err, errDamaged) {
			continue
		} else if err != nil {
			return err
		}
		a.holes.set(hole, false)
		a.log.Info("the damaged history has been stored again from memory", "first", hole.First, "end", hole.End)
	}
	return nil
}

// keepEdge stores the hashes on the window's edge that cover a hole. Their index may have been lost with the
// entries, and no later entry could be proved once the window has moved on.
func (l *Ledger) keepEdge() error {
	a := l.archive
	return a.storeEdgeWhere(l.window.Load(), func(s Subtree) bool { return len(a.holes.within(s.span())) > 0 })
}
