package ledger

import "tidewater.example/tidewater/internal/node/platform"

// Adopt durably takes every entry for committed, though no certificate may cover the last ones. It is for the base of a
// recovery order, before the node has ever run. No other goroutine may use the ledger meanwhile.
func (l *Ledger) Adopt() error {
	if err := l.Write(l.Cut(platform.Stamp{})); err != nil {
		return err
	}
	l.upkeep.Lock()
	defer l.upkeep.Unlock()
	return l.commitUncertified(l.Size())
}

// commitUncertified moves the commit point, and the base, to at least a size that is on disk.
func (l *Ledger) commitUncertified(size uint64) (err error) {
	l.committed.Store(max(l.Committed(), size))
	if l.bases.last.stretch, err = l.Base(l.Committed()); err != nil {
		return err
	}
	return l.moveBase()
}
