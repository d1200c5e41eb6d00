package ledger

import (
	"errors"
	"math/bits"
)

// The methods of this file write to the archive, and need Ledger.upkeep. Nothing is durable before
// files.sync.

// store writes consecutive bundles, from a position on. It hands about pieceBytes to the disk at once,
// which is what a sync of the log can then queue behind.
func (a *archive) store(first uint64, bundles []*bundle, pieceBytes int) error {
	for number := first >> a.bundleHeight; len(bundles) > 0; {
		key := a.entriesFile(number)
		end, err := a.end(key)
		if err != nil {
			return err
		}
		start := number
		a.records, a.index = a.records[:0], a.index[:0]
		for ; len(bundles) > 0 && len(a.records) < pieceBytes && a.entriesFile(number) == key; number++ {
			b, offset := bundles[0], len(a.records)
			r := record{number: number, waypoint: b.waypoint.Load(), entries: b.entries}
			a.records = r.append(a.records)
			s := slot{offset: end + int64(offset), length: uint32(len(a.records) - offset), waypoint: r.waypoint != nil}
			a.index = a.appendNodes(s.append(a.index, number), number, b)
			bundles = bundles[1:]
		}
		if err := a.files.write(key, a.records, end); err != nil {
			return err
		}
		if err := a.files.write(a.indexFile(start), a.index, a.slotOffset(start)); err != nil {
			return err
		}
		a.ends[key] = end + int64(len(a.records))
	}
	return nil
}

// end returns where the next record goes in an entries file: after the last one that counts, or that
// may yet be reclaimed. What a crash left beyond that is in the log too, and is overwritten, so the file stays
// one unbroken series of records.
func (a *archive) end(key fileKey) (int64, error) {
	bytes, err := a.files.size(key)
	if err != nil {
		return 0, err
	}
	end, known := a.ends[key]
	// A file that has grown by itself may be a missing one, copied back over the one that was made in its place.
	if !known || bytes > end && len(a.holes.within(Span{key.first, key.first + 1<<a.segmentHeight})) > 0 {
		if end, err = a.findEnd(key, bytes); err != nil {
			return 0, err
		}
	}
	if bytes < end { // The write will hide that the file has been cut short.
		a.suspects.add(key.first >> a.segmentHeight)
	}
	return end, nil
}

func (a *archive) findEnd(key fileKey, bytes int64) (end int64, err error) {
	slots, err := a.storedSlots(key)
	if err != nil {
		return 0, err
	}
	if end, err = a.findStrays(key, bytes, slots); err != nil {
		return 0, err
	}
	first, size := key.first>>a.bundleHeight, a.size.Load()
	for number := first + a.bundlesPerSegment(); number > first; {
		number--
		s, indexed := slots[number]
		switch span := a.span(number); {
		case span.First >= size && span.End <= a.logged:
		case span.First < size && !a.holes.has(span.First):
			if !indexed {
				s = slot{offset: bytes}
			}
			end = max(end, s.end())
		case indexed && end < s.end() && s.end() <= bytes:
			if _, err := a.loadAt(s, number); err == nil {
				end = s.end()
			} else if !errors.Is(err, errDamaged) {
				return 0, err
			}
		}
	}
	return end, nil
}

// storeEdge writes the nodes on a window's edge, which the proofs of all its entries need. It writes them even if
// they seem to be there, since their sync may have failed.
func (a *archive) storeEdge(w *window) error {
	return a.storeEdgeWhere(w, func(Subtree) bool { return true })
}

func (a *archive) storeEdgeWhere(w *window, wanted func(Subtree) bool) error {
	for rest := w.first; rest != 0; rest &= rest - 1 {
		level := bits.TrailingZeros64(rest)
		index := w.first>>level - 1
		if !wanted(Subtree{level, index}) {
			continue
		}
		number, offset := a.nodePlace(level, index)
		if err := a.files.write(a.indexFile(number), appendNode(nil, level, index, w.edge[level]), offset); err != nil {
			return err
		}
	}
	return nil
}
