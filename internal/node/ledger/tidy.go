package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"tidewater.example/tidewater/internal/budget"
	"tidewater.example/tidewater/internal/node/disk"
)

// Tidying merges the packs of each whole segment into a full one, and removes the files that others have made needless.
const (
	// tidyPause follows each archivePieceBytes that tidying reads. A merge reads all twice, so it goes at about 6 MB a
	// second, and the peak load archives 4. Many nodes merge at once, so a burst could hit a majority.
	tidyPause = 20 * time.Millisecond
	// With more segments to tidy than calmSegments, as in a migration, the pause is briskPause.
	calmSegments = 3
	briskPause   = 8 * time.Millisecond
	// With more short packs than hurryPacks, as in a join, and while a bucket is filled, the pause is hurriedPause.
	// Past backlogPacks, Fill waits.
	hurryPacks   = 256
	hurriedPause = time.Millisecond
	backlogPacks = 4096
	// spareLogFiles is the room, in log files, that a merge leaves free at the least.
	spareLogFiles = 4
)

var (
	errClosing = errors.New("the ledger is being closed")
	errNoRoom  = errors.New("the disk is nearly full, so the merge waits; make room before the node has to stop")
)

// tidy does all the tidying that is due.
func (l *Ledger) tidy() error {
	for {
		if changed, err := l.tidyOnce(); !changed {
			return err
		}
	}
}

// tidyOutOfStep returns the task that tidies in the background. A segment is whole on all nodes at once. So while the ledger is
// busy the task lets a random number of its turns pass, and the nodes that merge at any moment are seldom a majority.
// Nor does a large ledger tidy while a backlog may be draining after its start.
func (l *Ledger) tidyOutOfStep() func() error {
	const busyEntries, mostPassed = 2500, 14 // in one inspectPeriod, and turns
	size, passing, opened := l.Committed(), 0, time.Now()
	large := size>>StandardSegmentHeight > 0
	return func() error {
		if large && time.Since(opened) < budget.Drain {
			return nil
		}
		before := size
		if size, passing = l.Committed(), passing-1; size < before+busyEntries || !l.Whole() {
			passing = 0
		} else if passing < 0 && l.archive.segmentOf(size) > l.archive.segmentOf(before) {
			passing = rand.N(mostPassed)
		}
		if passing > 0 && len(l.archive.catalog.untidySegments()) <= calmSegments {
			return nil
		}
		return l.tidy()
	}
}

// tidyOnce tidies the newest segment that needs it, and tells whether there was one.
func (l *Ledger) tidyOnce() (changed bool, failed error) {
	l.tidying.Lock()
	defer l.tidying.Unlock()
	segments := l.archive.catalog.untidySegments()
	pace := l.newPace(len(segments))
	for _, segment := range segments {
		if err := cmp.Or(l.failed(), pace(0)); err != nil {
			return false, err
		}
		changed, err := l.archive.tidy(segment, l.options, pace)
		if changed && err == nil {
			return true, nil
		} else if !errors.Is(err, ErrMissing) { // That is a hole by now.
			failed = cmp.Or(failed, err)
		}
	}
	return false, cmp.Or(l.failed(), failed)
}

func (l *Ledger) newPace(segments int) func(bytes int) error {
	unpaid := 0
	return func(bytes int) error {
		for unpaid += bytes; unpaid >= archivePieceBytes && !l.options.Inline; unpaid -= archivePieceBytes {
			pause := tidyPause
			if _, short := l.archive.catalog.counts(); short > hurryPacks || l.fillsBucket() {
				pause = hurriedPause
			} else if segments > calmSegments {
				pause = briskPause
			}
			time.Sleep(pause)
		}
		select {
		case <-l.closing:
			return errClosing
		default:
			return nil
		}
	}
}

// fillsBucket tells whether old history passes through the disk. So few segments may wait there that the merges set the pace.
func (l *Ledger) fillsBucket() bool { return l.archive.remotes.used.Load() && !l.Whole() }

func (a *archive) tidy(segment uint64, options Options, pace func(int) error) (changed bool, failed error) {
	for _, f := range slices.Backward(a.catalog.list(segment)) {
		removed, err := a.retire(f, pace)
		changed, failed = changed || removed, cmp.Or(failed, err)
	}
	span, due := a.nextMerge(segment, options)
	if !due || a.remotes.spans.has(span.First) {
		return changed, failed
	} else if err := a.checkRoom(span, options); err != nil {
		return changed, cmp.Or(failed, err)
	}
	merged, err := a.store(span, a, (&reader{archive: a, pace: pace, copying: new([]byte)}).bundle, pace)
	if err != nil {
		return changed, err
	}
	for _, f := range a.catalog.list(segment) {
		if f != merged && f.isPack() && f.served.Load() && span.contains(f.span) {
			if err := pace(max(archivePieceBytes, int(f.size/2))); err != nil { // Freeing blocks can stall a disk too.
				return true, err
			} else if _, err := a.remove(f, merged); err != nil {
				return true, err
			}
		}
	}
	return true, nil
}

// checkRoom puts off a merge that could fill the disk. That would stop the node, and every other node with as little
// room, since all merge at the same position. As much again may be written while the merge runs.
func (a *archive) checkRoom(span Span, options Options) error {
	needed := uint64(spareLogFiles * options.LogBytes)
	for _, f := range a.catalog.list(a.segmentOf(span.First)) {
		if part := span.clip(f.span); f.served.Load() && part.First < part.End {
			needed += 2 * uint64(f.size)
		}
	}
	if usage, err := a.fs.GetDiskUsage(a.dir); err == nil && usage.AvailBytes < needed {
		return fmt.Errorf("%w: %s has %d MiB free, and the merge wants %d", errNoRoom, a.dir, usage.AvailBytes>>20, needed>>20)
	}
	return nil
}

// inPacks returns what the packs that overlap a file hold, leaving some out.
func (a *archive) inPacks(beside *file, skip func(*file) bool) []Span {
	var held spanSet
	for _, f := range a.catalog.list(a.segmentOf(beside.span.First)) {
		if f.span.First < beside.span.End && beside.span.First < f.span.End && f.isPack() && !skip(f) {
			for _, span := range f.held() {
				held.set(span, true)
			}
		}
	}
	return held.list()
}

// nextMerge returns a span of a segment that should become one pack.
func (a *archive) nextMerge(segment uint64, options Options) (Span, bool) {
	files := a.catalog.list(segment)
	wanted := func(span Span) bool {
		return span.End <= a.size.Load() && len(a.holes.within(span)) == 0 &&
			!slices.ContainsFunc(files, func(f *file) bool { return f.isSoundPack() && f.span.contains(span) })
	}
	if whole := a.segment(segment); wanted(whole) {
		return whole, true
	}
	var small []Span
	for _, f := range files {
		switch {
		case !f.served.Load():
		case !f.isPack():
			if left := without(f.held(), a.inPacks(f, func(*file) bool { return false })); len(left) > 0 {
				return left[0], true
			}
		case !f.isSoundPack() && wanted(f.span): // Another pack has what it has lost.
			return f.span, true
		case f.isSoundPack() && f.size < int64(options.LogBytes/8):
			small = append(small, f.span)
		}
	}
	if len(small) <= options.SmallPacks {
		return Span{}, false
	}
	var runs spanSet
	for _, span := range small {
		runs.set(span, true)
	}
	if i := slices.IndexFunc(runs.list(), wanted); i >= 0 {
		return runs.list()[i], true
	}
	return Span{}, false
}

// isLeftByDrop tells whether a file is a draft or an old index that serves nothing, in a segment that has a remote pack.
func (a *archive) isLeftByDrop(f *file) bool {
	old, frozen := f.form.(*oldForm)
	needless := f.isUnnamed() || frozen && old.isIndex && !a.isNeededIndex(f)
	return needless && !f.served.Load() && !f.foreign.Load() && a.remotes.spans.has(f.span.First)
}

// retire removes a file if other packs hold all that it may hold, and the disk gives that back.
func (a *archive) retire(f *file, pace func(int) error) (removed bool, err error) {
	if a.isLeftByDrop(f) {
		return a.remove(f)
	}
	r := a.sweep()
	// A sound pack gives way to no shorter ones, or merging would never end.
	r.pace, r.skip = pace, func(other *file) bool {
		return other == f || !other.isPack() || f.isSoundPack() && other.span.End-other.span.First < f.span.End-f.span.First
	}
	covered := func(spans []Span) bool { return len(without(spans, a.inPacks(f, r.skip))) == 0 }
	needed := []Span{f.span}
	switch {
	case f.isUnnamed(): // Its name says only how far it might have got.
		needed = nil
	case !f.isPack():
		needed[0].End = min(f.span.End, a.size.Load())
	}
	if f.foreign.Load() || a.isNeededIndex(f) || !covered(needed) {
		return false, nil
	}
	if !f.isPack() || !f.served.Load() {
		found, err := (&reader{archive: a, pace: pace}).scanned(f)
		if err != nil || !covered(found.spans) {
			return false, err
		}
		if needed = found.spans; !f.isUnnamed() && !slices.Equal(a.proved(found, needed), needed) {
			a.disown(f)
			return false, nil
		}
	}
	var keepers []*file
	for _, span := range needed {
		for at := span.First; at < span.End; at += a.bundleEntries() {
			if keeper := r.holder(at); keeper != nil && !slices.Contains(keepers, keeper) {
				if err := a.sync(keeper); err != nil {
					return false, err
				}
				keepers = append(keepers, keeper)
			}
			if _, err := r.bundle(at); err != nil {
				return false, err
			} else if !slices.Contains(keepers, r.holder(at)) { // The first has turned out to be damaged.
				return false, ErrMissing
			}
		}
	}
	return a.remove(f, keepers...)
}

// remove removes a file, unless it or one of those that keep its entries has been removed or changed meanwhile.
func (a *archive) remove(f *file, keepers ...*file) (removed bool, err error) {
	a.naming.Lock()
	defer a.naming.Unlock()
	for _, each := range append(keepers, f) {
		info, err := a.fs.Stat(each.path)
		if listed, _ := a.catalog.find(each.name); listed != each || err != nil || info.Size() != each.size || a.handles.replaced(each) {
			return false, nil
		}
	}
	if err := a.fs.Remove(f.path); disk.Unreadable(err) { // It only takes up room.
		return false, nil
	} else if err != nil && !errors.Is(err, os.ErrNotExist) {
		return false, a.fail(err)
	}
	a.forget(f)
	return true, nil
}
