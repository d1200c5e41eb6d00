package pool

import (
	"cmp"
	"iter"
	"slices"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/member/recovery/basefile"
	"tidewater.example/tidewater/internal/node/ledger"
	"tidewater.example/tidewater/internal/node/pack"
	"tidewater.example/tidewater/merkle"
)

// State is the history around a stored state. Nothing shows yet that it was committed.
type State struct {
	Start *ledger.Stretch // it ends with that root entry

	root *entry.Root
	base *basefile.Index // as in Stored
	// disk is nil unless a disk has given the tree's edge. The entries and hashes from that edge on may be other sources'.
	disk   *ledger.Ledger
	run    *Run
	hashes pack.Hashes
}

// stretch returns a State that ends at a size, and has the entries from an earlier size on. It prefers a disk's.
func (p *Pool) stretch(earlier, size uint64) (s *State) {
	for _, log := range p.Logs {
		if _, isDisk := log.reader.(*opened); s == nil || isDisk && s.disk == nil {
			s = cmp.Or(p.startAt(log, earlier, size), s)
		}
	}
	return s
}

// startAt takes the tree's edge from a log, as near below the earlier size as that has one, and the entries from there up to size from any log.
// It returns nil unless they end with a root entry that agrees with them.
func (p *Pool) startAt(log *Log, earlier, size uint64) *State {
	if log.End == 0 || earlier == 0 {
		return nil
	}
	edge, err := log.reader.edgeAt(bundleOf(min(earlier, max(log.Settled, 1)) - 1))
	if err != nil {
		return nil
	}
	s := &State{run: p.Stitch(log, edge.Size(), size), hashes: pack.Hashes{}}
	if s.run.End() < size {
		return nil
	}
	for i, subtree := range slices.Collect(pack.Cover(0, edge.Size())) {
		s.hashes[subtree] = edge.Hashes()[i]
	}
	for i, e := range s.run.Entries {
		s.hashes.Join(pack.Subtree{Index: s.run.First + uint64(i)}, merkle.LeafHash(e))
	}
	if s.root, err = entry.ParseRoot(s.run.Entries[len(s.run.Entries)-1]); err != nil {
		return nil
	} else if before, err := merkle.Root(s, size-1); err != nil || before != s.root.Tree {
		return nil
	} else if s.Start, err = s.extract(ledger.Span{First: bundleOf(size - 1), End: size}, 0); err != nil {
		return nil
	}
	if disk, isDisk := log.reader.(*opened); isDisk {
		s.disk = disk.ledger
	}
	return s
}

// bundleOf returns where the bundle of a position begins.
func bundleOf(position uint64) uint64 {
	return position >> pack.Standard.BundleHeight << pack.Standard.BundleHeight
}

// Node implements merkle.Nodes for the tree that ends at the state.
func (s *State) Node(level int, index uint64) (merkle.Hash, error) {
	hash, err := s.hashes.Node(level, index)
	if err != nil && s.disk != nil {
		return s.disk.Node(level, index)
	}
	return hash, err
}

// extract returns the beginning of a span: about maxBytes from the disk, or one bundle from the entries after the edge.
func (s *State) extract(span ledger.Span, maxBytes int) (*ledger.Stretch, error) {
	if span.First < s.run.First {
		return s.disk.Extract(ledger.Span{First: span.First, End: min(span.End, s.run.First)}, maxBytes)
	}
	edge, err := merkle.EdgeAt(s, span.First)
	if err != nil {
		return nil, err
	}
	count := min(span.End-span.First, 1<<pack.Standard.BundleHeight)
	return &ledger.Stretch{First: span.First, Edge: edge.Hashes(), Entries: s.run.Entries[span.First-s.run.First:][:count]}, nil
}

// proved is extract, with a proof that the tree at the stretch's end is consistent with the state's.
func (s *State) proved(span ledger.Span, maxBytes int) (*ledger.Stretch, []merkle.Hash, error) {
	stretch, err := s.extract(span, maxBytes)
	if err != nil {
		return nil, nil, err
	}
	proof, err := merkle.ProveConsistency(s, stretch.End(), s.Start.End())
	return stretch, proof, err
}

// Earlier yields a disk's newest history before the start, in stretches of about maxBytes. Each comes with a proof that the
// tree at its end is consistent with the state's. They cover what the disk has of the segment that it was packing, of the one
// before that, and of its log: a bucket may have none of those, and a log's entries are in no pack at all.
// They include the bundle before each older hole. Its proof has the hashes of the hole, which no pack need have, and without
// which the packs before the hole are of no use.
// The state of an earlier base comes with the history that that base carries.
func (s *State) Earlier(maxBytes int) iter.Seq2[*ledger.Stretch, []merkle.Hash] {
	return func(yield func(*ledger.Stretch, []merkle.Hash) bool) {
		first, end := s.run.First, s.Start.First
		if l := s.disk; l != nil {
			packing := min(l.Archived(), first) / l.SegmentEntries()
			first = (max(packing, 1) - 1) * l.SegmentEntries()
			for _, hole := range l.Missing() {
				if hole.First == 0 || hole.First > first {
					continue
				} else if stretch, proof, err := s.proved(ledger.Span{First: bundleOf(hole.First - 1), End: hole.First}, maxBytes); err == nil && !yield(stretch, proof) {
					return
				}
			}
		}
		for stretch, proof := range s.carried {
			if stretch.First >= first {
				break
			} else if first = max(first, stretch.End()); !yield(stretch, proof) {
				return
			}
		}
		for first < end {
			stretch, proof, err := s.proved(ledger.Span{First: first, End: end}, maxBytes)
			if err != nil { // The disk lacks this bundle.
				first += 1 << pack.Standard.BundleHeight
			} else if first = stretch.End(); !yield(stretch, proof) {
				return
			}
		}
	}
}
