package ledger

import (
	"errors"
	"math/bits"
	"slices"

	"tidewater.example/tidewater/merkle"
)

// A stray is a sound record that the index does not lead to. A file that is put back is full of them if its
// index is gone, or has come to describe the file that stood in for it. It may be the last copy, so no write goes over it.
// Where it lies is kept in memory alone, until Check has proved it against the tree.
//
// The record of any archived bundle counts, hole or not. If the file comes back while the ledger runs, a write can
// come before the inspection that makes holes of what the stand-in held.

func (a *archive) leftoverSlot(number uint64) (slot, error) {
	stray, _ := a.strays.Load(number)
	if s, ok := stray.(slot); ok {
		return s, nil
	}
	return a.storedSlot(number)
}

// findStrays notes a file's strays anew, and returns where the last one ends. It needs Ledger.upkeep.
func (a *archive) findStrays(key fileKey, bytes int64, indexed map[uint64]slot) (end int64, err error) {
	if len(a.holes.within(Span{key.first, key.first + 1<<a.segmentHeight})) == 0 {
		return 0, nil
	}
	pass := &filePass{file: key, bytes: bytes, slots: map[uint64]slot{}}
	if err := a.findRecords(pass, func(number uint64, s slot) bool {
		listed, first := indexed[number], a.span(number).First
		return (first < a.size.Load() || a.holes.has(first)) && (listed.offset != s.offset || listed.length != s.length)
	}); err != nil {
		return 0, err
	}
	for within := range a.bundlesPerSegment() {
		number := key.first>>a.bundleHeight + within
		if s, found := pass.slots[number]; found {
			a.strays.Store(number, s)
			end = max(end, s.end())
		} else {
			a.strays.Delete(number)
		}
	}
	return end, nil
}

// FindStrays looks through the files with holes, so that Leftovers has their strays too. It then stores the
// hashes that Check needs for those, if the index has lost them. Any goroutine may call it.
func (l *Ledger) FindStrays() (failed error) {
	a := l.archive
	for segment := range a.segments() {
		if key := a.segmentFile(segment); len(a.holes.within(Span{key.first, key.first + 1<<a.segmentHeight})) > 0 {
			failed = errors.Join(failed, l.lookThrough(key))
		}
	}
	r := &rehash{ledger: l}
	for key := range a.strays.Range {
		if number, _ := key.(uint64); a.holes.has(a.span(number).First) {
			r.strays = append(r.strays, number)
		}
	}
	slices.Sort(r.strays)
	for rest := l.Archived(); rest != 0 && len(r.strays) > 0; rest &= rest - 1 {
		level := bits.TrailingZeros64(rest)
		r.hash(Subtree{level, rest>>level - 1})
	}
	for piece := range slices.Chunk(r.proved, int(a.bundlesPerSegment())) { // Readers compute the nodes above these.
		l.upkeep.Lock()
		failed = errors.Join(failed, l.storeHashes(piece))
		l.upkeep.Unlock()
	}
	return failed
}

// lookThrough finds a file's end, and so its strays, unless that is known.
func (l *Ledger) lookThrough(key fileKey) error {
	l.upkeep.Lock()
	defer l.upkeep.Unlock()
	if bytes, err := l.archive.files.size(key); err != nil || bytes == 0 {
		return err
	}
	end, err := l.archive.end(key)
	if err == nil {
		l.archive.ends[key] = end
	}
	return err
}

// rehash proves the roots of strays by the hashes that the ledger has kept above them.
type rehash struct {
	ledger *Ledger
	strays []uint64 // ascending
	proved []subtreeHash
}

// hash returns the hash that a subtree has if some roots of strays are right, and those roots.
func (r *rehash) hash(s Subtree) (hash merkle.Hash, supposed []subtreeHash, ok bool) {
	a := r.ledger.archive
	known, err := r.ledger.Node(s.Level, s.Index)
	next, _ := slices.BinarySearch(r.strays, s.span().First>>a.bundleHeight)
	if next == len(r.strays) || a.span(r.strays[next]).First >= s.span().End || s.Level == a.bundleHeight && err == nil {
		return known, nil, err == nil
	}
	if s.Level == a.bundleHeight {
		stored, err := a.leftover(s.Index)
		if err != nil {
			return hash, nil, false
		}
		hash = merkle.RootOf(leafHashes(stored.entries))
		return hash, []subtreeHash{{s, hash}}, true
	}
	left, onLeft, hasLeft := r.hash(Subtree{s.Level - 1, 2 * s.Index})
	right, onRight, hasRight := r.hash(Subtree{s.Level - 1, 2*s.Index + 1})
	hash, supposed, ok = merkle.NodeHash(left, right), append(onLeft, onRight...), hasLeft && hasRight
	if err != nil {
		return hash, supposed, ok
	}
	if ok && hash == known {
		r.proved = append(r.proved, supposed...)
	}
	return known, nil, true
}
