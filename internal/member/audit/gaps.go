package audit

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sort"

	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/copies"
	"tidewater.example/tidewater/internal/files"
	"tidewater.example/tidewater/merkle"
)

// An export may lack entries whose loss the members have accepted. It then has the hashes of the largest
// complete subtrees in each gap, which tie the entries on both sides to one root. A tile that lies wholly in
// a gap has no file. In any other, a lost entry is empty and an unknown hash is zero. Nothing else may have those
// subtrees' hashes, so they are kept twice: in gapsFile, and each in the first place that its subtree has in a tile.
const gapsFile = "gaps.json"

// gap is a range that an export lacks.
type gap struct {
	governance.Span
	Hashes []merkle.Hash // of its subtrees
}

// storedGap is a gap as gapsFile has it.
type storedGap struct {
	Lost   governance.Span `json:"lost"`
	Hashes []merkle.Hash   `json:"hashes"`
}

// gaps are in order, and do not touch.
type gaps []gap

// subtree covers the positions from index<<level up to (index+1)<<level.
type subtree struct {
	level int
	index uint64
}

func (s subtree) span() governance.Span {
	return governance.Span{First: s.index << s.level, End: (s.index + 1) << s.level}
}

// meets tells whether any of the subtree's positions lies in some ranges.
func (s subtree) meets(spans []copies.Span) bool {
	return slices.ContainsFunc(spans, func(other copies.Span) bool { return other.First < s.span().End && s.span().First < other.End })
}

// subtrees divides a range into the fewest complete subtrees.
func subtrees(s governance.Span) (parts []subtree) {
	for level, index := range merkle.Subtrees(s.First, s.End) {
		parts = append(parts, subtree{level, index})
	}
	return parts
}

// readGaps returns the gaps in the first size entries of an export. Their hashes are checked with the tiles.
func readGaps(dir string, size uint64) (gaps, error) {
	all, err := ReadFile(filepath.Join(dir, gapsFile), func(text []byte) (*gaps, error) {
		var stored []storedGap
		if err := json.Unmarshal(text, &stored); err != nil {
			return nil, err
		}
		var all gaps
		for i, s := range stored {
			g := gap{s.Lost, s.Hashes}
			all = append(all, g)
			if g.First >= g.End || i > 0 && g.First <= all[i-1].End || len(g.Hashes) != len(subtrees(g.Span)) {
				return nil, fmt.Errorf("gap %d is empty or out of order, or has the wrong number of hashes", i+1)
			}
		}
		return &all, nil
	})
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(*all, func(g gap) bool { return g.End > size }), nil
}

func (g gaps) write(dir string) error {
	path := filepath.Join(dir, gapsFile)
	if len(g) == 0 {
		return os.RemoveAll(path)
	}
	var stored []storedGap
	for _, each := range g {
		stored = append(stored, storedGap{each.Span, each.Hashes})
	}
	return files.WriteJSON(path, stored)
}

func (g gaps) spans() (spans []governance.Span) {
	for _, each := range g {
		spans = append(spans, each.Span)
	}
	return spans
}

// within returns the first gap that has any position of a range.
func (g gaps) within(s governance.Span) (gap, bool) {
	i := sort.Search(len(g), func(i int) bool { return g[i].End > s.First })
	if i == len(g) || g[i].First >= s.End {
		return gap{}, false
	}
	return g[i], true
}

// swallows tells whether all of a subtree is lost.
func (g gaps) swallows(s subtree) bool {
	found, ok := g.within(s.span())
	return ok && found.First <= s.span().First && s.span().End <= found.End
}

func (g gaps) has(position uint64) bool { return g.swallows(subtree{0, position}) }

// swallowsTile tells whether a tile has no file.
func (g gaps) swallowsTile(t tile) bool {
	return g.swallows(subtree{(max(t.level, 0) + 1) * tileHeight, t.index})
}

// fold returns the hash of a subtree from a row of its nodes. It is zero if the gaps leave it unknown.
func (g gaps) fold(s subtree, row []merkle.Hash) merkle.Hash {
	found, ok := g.within(s.span())
	switch {
	case g.swallows(s):
		if i := slices.Index(subtrees(found.Span), s); i >= 0 {
			return found.Hashes[i]
		}
		return merkle.Hash{}
	case !ok || len(row) == 1:
		return merkle.RootOf(row)
	}
	half := len(row) / 2
	return merkle.NodeHash(g.fold(subtree{s.level - 1, 2 * s.index}, row[:half]), g.fold(subtree{s.level - 1, 2*s.index + 1}, row[half:]))
}

// stored returns what a tile holds for a node, from a row of that node's own nodes.
func (g gaps) stored(node subtree, row []merkle.Hash) merkle.Hash {
	if found, _ := g.within(node.span()); g.swallows(node) {
		return found.stored(node)
	}
	return g.fold(node, row)
}

// stored returns what a tile holds for a node inside the gap.
func (g gap) stored(node subtree) merkle.Hash {
	for i, s := range subtrees(g.Span) {
		if s.span().First == node.span().First && s.level/tileHeight == node.level/tileHeight {
			return g.Hashes[i]
		}
	}
	return merkle.Hash{}
}

// foldStored is fold by a tile alone, in which a gap's subtree is a hash with only zeros after it.
func foldStored(row []merkle.Hash) merkle.Hash {
	half := len(row) / 2
	if half == 0 || row[half] == (merkle.Hash{}) {
		return row[0]
	}
	return merkle.NodeHash(foldStored(row[:half]), foldStored(row[half:]))
}

// leaves returns what a tile of hashes holds for some entries.
func (g gaps) leaves(first uint64, entries [][]byte) []merkle.Hash {
	leaves := make([]merkle.Hash, len(entries))
	for i, e := range entries {
		leaves[i] = g.leaf(first+uint64(i), e)
	}
	return leaves
}

func (g gaps) leaf(position uint64, e []byte) merkle.Hash {
	if g.has(position) {
		return g.stored(subtree{0, position}, nil)
	}
	return merkle.LeafHash(e)
}

// lacks returns an error if any of a range is in a gap.
func (g gaps) lacks(first, end uint64) error {
	if found, ok := g.within(governance.Span{First: first, End: end}); ok {
		return fmt.Errorf("%w: it lacks %v, whose loss the members have accepted", ErrNotHeld, found.Span)
	}
	return nil
}
