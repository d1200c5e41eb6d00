package pool

import (
	"cmp"
	"slices"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/node/ledger"
	"tidewater.example/tidewater/internal/node/pack"
	"tidewater.example/tidewater/merkle"
)

// State is the history around a stored state. Nothing shows yet that it was committed.
type State struct {
	Start *ledger.Stretch // it ends with that root entry

	bundles bundling
	root    *entry.Root
	tree    merkle.Prefix // at the end of Start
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
	edge, err := log.reader.edgeAt(p.bundles().startOf(min(earlier, max(log.Settled, 1)) - 1))
	if err != nil {
		return nil
	}
	s := &State{bundles: p.bundles(), tree: merkle.Prefix{Size: size}, run: p.Stitch(log, edge.Size(), size), hashes: pack.Hashes{}}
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
	} else if s.Start, err = s.extract(ledger.Span{First: s.bundles.startOf(size - 1), End: size}); err != nil {
		return nil
	} else if s.tree.Root, err = merkle.Root(s, size); err != nil {
		return nil
	}
	if disk, isDisk := log.reader.(*opened); isDisk {
		s.disk = disk.ledger
	}
	return s
}

// bundling is the number of entries in a bundle.
type bundling uint64

// startOf returns where the bundle of a position begins.
func (b bundling) startOf(position uint64) uint64 { return position - position%uint64(b) }

// after returns where the next bundle begins.
func (b bundling) after(position uint64) uint64 { return b.startOf(position) + uint64(b) }

func (p *Pool) bundles() bundling { return 1 << cmp.Or(p.BundleHeight, pack.Standard.BundleHeight) }

// Node implements merkle.Nodes for the tree that ends at the state.
func (s *State) Node(level int, index uint64) (merkle.Hash, error) {
	hash, err := s.hashes.Node(level, index)
	if err != nil && s.disk != nil {
		return s.disk.Node(level, index)
	}
	return hash, err
}

// extract returns the first bundle of a span that lies after the edge.
func (s *State) extract(span ledger.Span) (*ledger.Stretch, error) {
	edge, err := merkle.EdgeAt(s, span.First)
	if err != nil {
		return nil, err
	}
	count := min(span.End-span.First, uint64(s.bundles))
	return &ledger.Stretch{First: span.First, Edge: edge.Hashes(), Entries: s.run.Entries[span.First-s.run.First:][:count]}, nil
}
