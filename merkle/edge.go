package merkle

import (
	"fmt"
	"math/bits"
	"slices"
)

// Edge is the right edge of a tree: the roots of its largest complete subtrees, which is all that
// appending needs. The zero value is an empty tree. Copy one with Clone.
type Edge struct {
	size   uint64
	hashes []Hash // one for each bit of size, the largest subtree first
}

// NewEdge returns the edge that Size and Hashes described.
func NewEdge(size uint64, hashes []Hash) (*Edge, error) {
	if want := bits.OnesCount64(size); len(hashes) != want {
		return nil, fmt.Errorf("the edge of a tree of size %d has %d hashes, not %d", size, want, len(hashes))
	}
	return &Edge{size: size, hashes: slices.Clone(hashes)}, nil
}

// EdgeAt returns the edge of the first size leaves.
func EdgeAt(n Nodes, size uint64) (*Edge, error) {
	e := &Edge{size: size}
	for level := bits.Len64(size) - 1; level >= 0; level-- {
		if size>>level%2 == 1 {
			hash, err := n.Node(level, size>>level-1)
			if err != nil {
				return nil, err
			}
			e.hashes = append(e.hashes, hash)
		}
	}
	return e, nil
}

// Append adds a leaf.
func (e *Edge) Append(leaf Hash) { e.AppendVisiting(leaf, func(int, uint64, Hash) {}) }

// AppendVisiting adds a leaf, and reports each subtree that it completes, from the leaf upward.
func (e *Edge) AppendVisiting(leaf Hash, visit func(level int, index uint64, hash Hash)) {
	e.AppendSubtree(0, leaf, visit)
}

// AppendSubtree is AppendVisiting for the root of 1<<height leaves. The size must be a multiple of that.
func (e *Edge) AppendSubtree(height int, hash Hash, visit func(level int, index uint64, hash Hash)) {
	kept := len(e.hashes)
	for level, index := height, e.size>>height; ; level, index = level+1, index/2 {
		visit(level, index, hash)
		if index%2 == 0 {
			break
		}
		kept--
		hash = NodeHash(e.hashes[kept], hash)
	}
	e.hashes = append(e.hashes[:kept], hash)
	e.size += 1 << height
}

// Size returns the number of leaves.
func (e *Edge) Size() uint64 { return e.size }

// Root returns the tree's root.
func (e *Edge) Root() Hash {
	if e.size == 0 {
		return RootOf(nil)
	}
	root := e.hashes[len(e.hashes)-1]
	for i := len(e.hashes) - 2; i >= 0; i-- {
		root = NodeHash(e.hashes[i], root)
	}
	return root
}

// Node implements Nodes, for the subtrees of the edge alone.
func (e *Edge) Node(level int, index uint64) (Hash, error) {
	if count := e.size >> level; count%2 == 1 && index == count-1 {
		return e.hashes[bits.OnesCount64(count)-1], nil
	}
	return Hash{}, fmt.Errorf("node %d at level %d is not on the edge of a tree of size %d", index, level, e.size)
}

// Hashes returns a copy of the edge's hashes, the largest subtree first.
func (e *Edge) Hashes() []Hash { return slices.Clone(e.hashes) }

// Clone returns an independent copy.
func (e *Edge) Clone() *Edge { return &Edge{size: e.size, hashes: e.Hashes()} }
