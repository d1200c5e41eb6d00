package ledger

import (
	"errors"
	"maps"
	"os"
	"slices"
)

// A pack that the node may not open, as when root has copied it in, stays out of the catalog until that is cured.
// So it hinders no merge and no start, and is never removed.

// isDenied tries to open a pack that is new or has changed. The caller holds naming.
func (a *archive) isDenied(f *file) bool {
	if !f.isPack() {
		return false
	}
	opened, err := a.fs.Open(f.path)
	if err == nil {
		opened.Close()
	}
	if !errors.Is(err, os.ErrPermission) { // Its reader meets any other failure again.
		delete(a.denied, f.name)
		return false
	}
	if a.denied[f.name] == nil {
		a.log.Warn("the node cannot use a pack that it may not open; let the node's user read it", "cause", err)
	}
	a.denied[f.name] = err
	return true
}

// countDenied forgets those that a sorted listing lacks.
func (a *archive) countDenied(names []string) {
	a.naming.Lock()
	defer a.naming.Unlock()
	maps.DeleteFunc(a.denied, func(name string, _ error) bool { _, there := slices.BinarySearch(names, name); return !there })
	a.deniedCount.Store(int64(len(a.denied)))
}

// Denied returns how many packs the ledger may not open. What it lacks may be in those. It does not touch the disk.
func (l *Ledger) Denied() int { return int(l.archive.deniedCount.Load()) }

// checkDenied refuses a start at which such a pack would leave a hole that the base does not have. A lack of permission is no damage.
// A node goes on, unless it can open none of several: its whole archive then has the wrong owner.
func (a *archive) checkDenied() error {
	if files, _ := a.catalog.counts(); a.canFetch && (files > 0 || len(a.denied) == 1) {
		return nil
	}
	for _, name := range slices.Sorted(maps.Keys(a.denied)) {
		span := a.parseName(name).span.clip(Span{End: a.size.Load()})
		needed := without([]Span{span}, union(a.holes.list(), a.remotes.spans.list()))
		if len(notHeld(needed, a.catalog.list(a.segmentOf(span.First)))) > 0 {
			return a.denied[name]
		}
	}
	return nil
}
