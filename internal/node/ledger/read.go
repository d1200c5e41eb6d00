package ledger

import (
	"cmp"
	"errors"
	"maps"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/node/pack"
	"tidewater.example/tidewater/merkle"
)

// Any goroutine may call the methods of this file for committed positions, synced or not. Only the
// ordered goroutine may ask for others.

// Size returns the number of entries.
func (l *Ledger) Size() uint64 { return l.size.Load() }

// Committed returns the size known to be committed: that of the newest certificate or, until the
// first certificate after a snapshot, that of the snapshot.
func (l *Ledger) Committed() uint64 { return l.committed.Load() }

// Certificate returns the newest certificate, or nil.
func (l *Ledger) Certificate() *entry.Certificate { return l.certificate.Load() }

// Node returns the hash of a complete subtree. For the proof of a recent position it takes no lock
// and allocates nothing.
func (l *Ledger) Node(level int, index uint64) (merkle.Hash, error) {
	if size, unhashed := l.size.Load(), l.hashing.from.Load(); index >= cmp.Or(unhashed, size)>>level {
		return merkle.Hash{}, ErrBeyond
	}
	if hash, err := l.window.Load().Node(level, index); err == nil {
		return hash, nil
	}
	return l.archivedNode(level, index)
}

func (l *Ledger) archivedNode(level int, index uint64) (merkle.Hash, error) {
	hash, err := l.archive.Node(level, index)
	if !errors.Is(err, ErrMissing) || level >= l.options.SegmentHeight {
		return hash, err
	}
	switch r := l.remoteReader(index<<level, 0); {
	case r == nil:
		return hash, err
	case level < l.options.BundleHeight:
		return nodeWithin(l.cached, Subtree{Level: level, Index: index})
	default:
		hash, err = r.Node(level, index)
		return hash, r.away(err)
	}
}

// stored returns the bundle of an archived position, from the disk or else from the bucket.
func (l *Ledger) stored(position uint64, ahead int) (*pack.Bundle, error) {
	b, err := l.archive.read(position)
	if !errors.Is(err, ErrMissing) {
		return b, err
	} else if r := l.remoteReader(position, ahead); r != nil {
		b, err = r.bundle(position)
		err = r.away(err)
	}
	return b, err
}

// following is stored for callers that go on to the next bundles.
func (l *Ledger) following(position uint64) (*pack.Bundle, error) {
	return l.stored(position, remoteAheadBytes)
}

// cached is stored for callers that may ask again at once.
func (l *Ledger) cached(position uint64) (*pack.Bundle, error) {
	return l.archive.cached(position, func(position uint64) (*pack.Bundle, error) { return l.stored(position, 0) })
}

// Prefetch tells whether a position can be read with no wait for the bucket. Given some patience, it begins to read a
// remote one into memory, and waits that long.
func (l *Ledger) Prefetch(position uint64, patience time.Duration) bool {
	if position >= l.window.Load().first || l.archive.remoteAt(position) == nil || l.archive.inCache(position) != nil {
		return true
	} else if patience <= 0 {
		return false
	}
	done := make(chan struct{})
	go func() {
		defer close(done)
		_, _ = l.cached(position) // The reader meets the same failure.
	}()
	select {
	case <-done:
		return true
	case <-time.After(patience):
		return false
	}
}

// Prove returns an entry with its path in the tree of a size. It reads the bucket twice at most.
func (l *Ledger) Prove(position, size uint64) (data []byte, path []merkle.Hash, err error) {
	nodes := merkle.Nodes(l)
	if r := l.remoteReader(position, 0); r != nil && position < l.window.Load().first {
		var within pack.Hashes
		data, within, err = r.entry(position)
		maps.DeleteFunc(within, func(s Subtree, _ merkle.Hash) bool { return s.Level >= l.options.SegmentHeight })
		nodes, err = overlay{within, l}, r.away(err)
	} else {
		data, err = l.Entry(position)
	}
	if err == nil {
		path, err = merkle.ProveInclusion(nodes, position, size)
	}
	return data, path, err
}

// overlay is a tree of which some hashes are at hand.
type overlay struct {
	near pack.Hashes
	rest merkle.Nodes
}

func (o overlay) Node(level int, index uint64) (merkle.Hash, error) {
	if hash, ok := o.near[Subtree{Level: level, Index: index}]; ok {
		return hash, nil
	}
	return o.rest.Node(level, index)
}

// RootAt returns the Merkle root of the first size entries.
func (l *Ledger) RootAt(size uint64) (merkle.Hash, error) { return merkle.Root(l, size) }

// Entry returns the entry at a position.
func (l *Ledger) Entry(position uint64) ([]byte, error) {
	if position >= l.size.Load() {
		return nil, ErrBeyond
	}
	w := l.window.Load()
	if position >= w.first {
		return w.entry(position), nil
	}
	stored, err := l.cached(position)
	if err != nil {
		return nil, err
	}
	return stored.Entries[position&(1<<w.height-1)], nil
}

// Recent is Read from memory alone, which holds all that is uncommitted or unsynced and a few seconds
// more. ok is false if from is older than that.
func (l *Ledger) Recent(from, end uint64, maxBytes int) (entries [][]byte, ok bool) {
	if from < l.window.Load().first {
		return nil, false
	}
	entries, err := l.Read(from, end, maxBytes)
	return entries, err == nil
}

// Read returns the entries from one position up to end, or as many units as fit in maxBytes or come
// before a hole, but at least one. Damage is never served: it becomes a hole.
func (l *Ledger) Read(from, end uint64, maxBytes int) ([][]byte, error) {
	size := l.size.Load()
	if from > size {
		return nil, ErrBeyond
	}
	end = max(from, min(end, size))
	w := l.window.Load()
	entries, bytes := make([][]byte, 0, min(end-from, 1024)), 0
	for position := from; position < end; {
		run, err := l.run(w, position, end)
		if err != nil {
			if whole := wholeUnits(entries); len(whole) > 0 {
				return whole, nil
			}
			return nil, err
		}
		for _, data := range run {
			over := bytes > maxBytes
			if over && len(entries) > 0 && entry.UnitLength(data) > 0 && entry.KindOf(entries[len(entries)-1]) != entry.KindElection {
				return entries, nil // the first unit alone was too large
			}
			if bytes += len(data); !over && bytes > maxBytes {
				if whole := wholeUnits(entries); len(whole) > 0 {
					return whole, nil
				}
			}
			entries = append(entries, data)
		}
		position += uint64(len(run))
	}
	return entries, nil
}

// run returns the entries from position to end or to the end of their bundle.
func (l *Ledger) run(w *window, position, end uint64) ([][]byte, error) {
	slot := position & (1<<w.height - 1)
	stop := min(1<<w.height, slot+end-position)
	if position >= w.first {
		b, _ := w.locate(position)
		return b.entries[slot:stop], nil
	}
	stored, err := l.following(position)
	if err != nil {
		return nil, err
	}
	return stored.Entries[slot:stop], nil
}

// wholeUnits drops a last unit that is cut short.
func wholeUnits(entries [][]byte) [][]byte {
	for i := len(entries) - 1; i >= 0; i-- {
		if length := entry.UnitLength(entries[i]); length > len(entries)-i {
			return entries[:i]
		} else if length > 0 {
			return entries
		}
	}
	return nil
}

// Waypoint returns the first kept certificate whose size is above after, or nil. The newest counts as
// kept, and those in remote packs do not. With waypoints a lagging node commits as it goes, in bounded memory.
func (l *Ledger) Waypoint(after uint64) *entry.Certificate {
	newest := l.certificate.Load()
	if newest == nil || newest.Size <= after {
		return nil
	}
	w := l.window.Load()
	for number := after >> w.height; number<<w.height < newest.Size; number++ {
		var c *entry.Certificate
		if position := number << w.height; position >= w.first {
			b, _ := w.locate(position)
			c = b.waypoint.Load()
		} else if hole, ok := l.archive.holes.at(position); ok {
			number = min(hole.End, w.first)>>w.height - 1
		} else if remote, ok := l.archive.remotes.spans.at(position); ok {
			number = min(remote.End, w.first)>>w.height - 1
		} else {
			c = l.archive.waypoint(position)
		}
		if c != nil && c.Size > after {
			return c
		}
	}
	return newest
}

// Missing returns the holes in ascending order. The result must not be changed.
func (l *Ledger) Missing() []Span {
	holes := l.archive.holes.list()
	if !l.onDisk {
		return holes
	}
	return union(holes, l.Remote())
}

// InMemory tells whether Entry would answer for a position without reading a file or a bucket.
func (l *Ledger) InMemory(position uint64) bool { return position >= l.window.Load().first }
