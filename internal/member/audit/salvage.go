package audit

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"tidewater.example/tidewater/internal/copies"
	"tidewater.example/tidewater/merkle"
)

// findGaps returns the gaps that an export will have at a size: what is lost, less what the folder can prove. It
// goes by the node's word on what is lost, so a false one can keep entries out of an export, but never take any away.
// Unless it is to check them, it takes the folder's entries and gaps as they are.
func findGaps(ctx context.Context, node Node, lost []copies.Span, held *tiles, size uint64, check bool) (found gaps, err error) {
	if !check {
		found = slices.Clone(held.gaps)
	}
	for _, span := range lost {
		if span.End >= size || !check && span.End <= held.size {
			continue
		}
		if err := endsInLoss(held.size, []copies.Span{span}); err != nil {
			return nil, err
		}
		whole, err := held.bridge(span)
		if err != nil {
			if whole, err = proveGap(ctx, node, span); err != nil {
				return nil, fmt.Errorf("bridging the lost %v: %w", span, err)
			}
		}
		var lacking gaps
		if span.First < held.size {
			lacking, err = held.salvage(whole)
		} else {
			lacking, err = held.salvageUnpublished(whole, size)
		}
		if err != nil {
			return nil, err
		}
		found = append(found, lacking...)
	}
	return found, nil
}

// bridge takes the hashes of a range from the tiles, if those are sound.
func (t *tiles) bridge(span copies.Span) (gap, error) {
	g := gap{Span: span}
	for _, s := range subtrees(span) {
		hash, err := t.Node(s.level, s.index)
		if err != nil {
			return gap{}, err
		}
		g.Hashes = append(g.Hashes, hash)
	}
	return g, nil
}

// proveGap takes a gap's hashes from the paths of the entries on either side. Each of its subtrees is the
// sibling of an ancestor of one of those, or it would be part of a larger one.
func proveGap(ctx context.Context, node Node, span copies.Span) (gap, error) {
	sides := []uint64{span.End}
	if span.First > 0 {
		sides = append(sides, span.First-1)
	}
	siblings := map[subtree]merkle.Hash{}
	for _, position := range sides {
		r, err := node.Receipt(ctx, position)
		if err != nil {
			return gap{}, err
		}
		for level, path := 0, r.Path; len(path) > 0 && level < 64; level++ {
			if sibling := (subtree{level, position>>level ^ 1}); sibling.span().First < r.Certificate.Size {
				siblings[sibling], path = path[0], path[1:]
			}
		}
	}
	g := gap{Span: span}
	for _, s := range subtrees(span) {
		hash, proved := siblings[s]
		if !proved {
			return gap{}, fmt.Errorf("%w: a node that is behind has answered", ErrUnproved)
		}
		g.Hashes = append(g.Hashes, hash)
	}
	return g, nil
}

// salvage returns the parts of a lost range that the folder cannot prove. It may hold the only copy of the rest.
func (t *tiles) salvage(lost gap) (gaps, error) {
	s := t.search(lost, t.bundle)
	if err := t.adopt(s.unproved); err != nil {
		return nil, err
	}
	return s.lacking(), s.unread
}

// search proves what it can of a lost range, with the bundles that entries gives.
func (t *tiles) search(lost gap, entries func(index uint64) ([][]byte, error)) *salvager {
	s := &salvager{tiles: t, entries: entries, unproved: map[subtree]merkle.Hash{}, roots: map[subtree]merkle.Hash{}}
	for i, top := range subtrees(lost.Span) {
		s.descend(top, lost.Hashes[i])
	}
	return s
}

// lacking joins the unproved parts into gaps.
func (s *salvager) lacking() (lacking gaps) {
	var spans []copies.Span
	for part := range s.unproved {
		spans = append(spans, part.span())
	}
	for _, span := range copies.Union(spans) {
		g := gap{Span: span}
		for _, part := range subtrees(span) {
			g.Hashes = append(g.Hashes, s.unprovedHash(part))
		}
		lacking = append(lacking, g)
	}
	return lacking
}

// salvager goes down from hashes that are certain. A subtree's hash can come from its entries or from a tile, so
// damage to one of them costs nothing, and a damaged entry costs only itself. A zero hash is one that is not known.
type salvager struct {
	*tiles
	entries  func(index uint64) ([][]byte, error)
	unproved map[subtree]merkle.Hash
	unread   error // a file that may well be sound could not be read

	roots  map[subtree]merkle.Hash // by their entries, of subtrees as large as a bundle
	loaded subtree                 // the bundle that leaves is of
	leaves []merkle.Hash
}

func (s subtree) halves() (left, right subtree) {
	return subtree{s.level - 1, 2 * s.index}, subtree{s.level - 1, 2*s.index + 1}
}

func (s *salvager) descend(part subtree, certain merkle.Hash) {
	if _, inGap := s.gaps.within(part.span()); part.level == 0 || !inGap && part.level <= tileHeight {
		if s.fromEntries(part) == certain {
			return
		}
	}
	if part.level > 0 {
		left, right := part.halves()
		for _, ofLeft := range s.sources() {
			for _, ofRight := range s.sources() {
				if l, r := ofLeft(left), ofRight(right); merkle.NodeHash(l, r) == certain {
					s.descend(left, l)
					s.descend(right, r)
					return
				}
			}
		}
	}
	s.unproved[part] = certain
}

func (s *salvager) sources() []func(subtree) merkle.Hash {
	return []func(subtree) merkle.Hash{s.fromTile, s.aroundGaps, s.fromEntries, s.fromTileAlone}
}

func (s *salvager) fromTile(part subtree) merkle.Hash { return s.gaps.fold(part, s.row(part)) }

func (s *salvager) fromTileAlone(part subtree) merkle.Hash { return foldStored(s.row(part)) }

// row returns a subtree's places in its tile, which are zero if that cannot be read.
func (s *salvager) row(part subtree) []merkle.Hash {
	first := part.index << (part.level % tileHeight)
	row, err := s.readHashes(tileAt(part.level/tileHeight, first/tileWidth, s.size))
	if s.note(err); err != nil {
		row = make([]merkle.Hash, tileWidth)
	}
	return row[first%tileWidth:][:1<<(part.level%tileHeight)]
}

// aroundGaps is fromEntries, with the hashes that the folder has for its gaps.
func (s *salvager) aroundGaps(part subtree) merkle.Hash {
	if _, inGap := s.gaps.within(part.span()); !inGap {
		return s.fromEntries(part)
	} else if s.gaps.swallows(part) {
		return s.gaps.fold(part, nil)
	}
	left, right := part.halves()
	return merkle.NodeHash(s.aroundGaps(left), s.aroundGaps(right))
}

func (s *salvager) fromEntries(part subtree) (hash merkle.Hash) {
	if hash, known := s.roots[part]; known {
		return hash
	}
	if part.level > tileHeight {
		left, right := part.halves()
		if l := s.fromEntries(left); l != (merkle.Hash{}) {
			hash = merkle.NodeHash(l, s.fromEntries(right))
		}
	} else if first, leaves := part.span().First%tileWidth, s.leavesAt(part.span().First); first+1<<part.level <= uint64(len(leaves)) {
		hash = merkle.RootOf(leaves[first:][:1<<part.level])
	}
	if part.level >= tileHeight {
		s.roots[part] = hash
	}
	return hash
}

// leavesAt returns the hashes of as many entries as can be read of the bundle that has a position.
func (s *salvager) leavesAt(position uint64) []merkle.Hash {
	if wanted := (subtree{tileHeight, position / tileWidth}); s.loaded != wanted {
		entries, err := s.entries(wanted.index)
		s.note(err)
		s.loaded, s.leaves = wanted, gaps(nil).leaves(0, entries)
	}
	return s.leaves
}

func (s *salvager) note(err error) {
	if mayBeSound(err) && s.unread == nil {
		s.unread = err
	}
}

// mayBeSound tells whether a failure to read a file says nothing of what it holds.
func mayBeSound(err error) bool {
	_, fromSystem := errors.AsType[*fs.PathError](err)
	return fromSystem && !errors.Is(err, fs.ErrNotExist)
}

func (s *salvager) unprovedHash(part subtree) merkle.Hash {
	if hash, ok := s.unproved[part]; ok {
		return hash
	}
	left, right := part.halves()
	return merkle.NodeHash(s.unprovedHash(left), s.unprovedHash(right))
}
