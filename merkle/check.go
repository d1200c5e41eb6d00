package merkle

import (
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"sync"
)

// ErrProof is in the chain of every error that the Check functions return.
var ErrProof = errors.New("bad Merkle proof")

var errOtherRoot = fmt.Errorf("%w: it leads to another root", ErrProof)

// CheckInclusion checks that leaf is at position in the tree of that size and root.
func CheckInclusion(leaf Hash, position, size uint64, path []Hash, root Hash) error {
	return new(Checker).Inclusion(leaf, position, size, path, root)
}

// Checker checks one proof after another. The paths of nearby leaves soon meet, and it stops hashing where
// one meets the last that it accepted. Its answers are those of the functions. The zero value is ready.
type Checker struct {
	// The last path that was accepted. size is 0 if there is none.
	position, size uint64
	root           Hash
	nodes          [allLevels]Hash // the leaf and its ancestors
	path           [allLevels]Hash // at the end
}

// Inclusion is CheckInclusion.
func (c *Checker) Inclusion(leaf Hash, position, size uint64, path []Hash, root Hash) error {
	if err := checkShape(position, 1, size, path); err != nil {
		return err
	}
	meets := allLevels
	if c.size == size && c.root == root {
		meets = bits.Len64(position ^ c.position)
	}
	node := leaf
	for level, index, last := 0, position, size-1; last > 0; level, index, last = level+1, index/2, last/2 {
		rest := c.path[allLevels-len(path):]
		if level == meets && node == c.nodes[level] && slices.Equal(path, rest) {
			node = root
			break
		}
		c.nodes[level] = node
		if index%2 == 1 {
			node, rest[0], path = NodeHash(path[0], node), path[0], path[1:]
		} else if index < last {
			node, rest[0], path = NodeHash(node, path[0]), path[0], path[1:]
		}
	}
	if node != root {
		c.size = 0
		return errOtherRoot
	}
	c.position, c.size, c.root = position, size, root
	return nil
}

// checkShape checks that count leaves from first fit the tree, and that proof has the right length for them.
func checkShape(first, count, size uint64, proof []Hash) error {
	if count == 0 || first >= size || count > size-first {
		return fmt.Errorf("%w: position %d is outside a tree of size %d", ErrProof, first+count-1, size)
	}
	if want := proofLength(first, first+count-1, size-1); len(proof) != want {
		return fmt.Errorf("%w: it has %d hashes, where position %d in a tree of size %d needs %d", ErrProof, len(proof), first, size, want)
	}
	return nil
}

// CheckConsistency checks that the tree of size and root begins with the tree of old and oldRoot.
func CheckConsistency(old uint64, oldRoot Hash, size uint64, root Hash, proof []Hash) error {
	switch {
	case old > size:
		return fmt.Errorf("%w: a tree of size %d cannot extend one of size %d", ErrProof, size, old)
	case (old == 0 || old == size) && len(proof) > 0:
		return fmt.Errorf("%w: it should be empty", ErrProof)
	case old == 0 && oldRoot != RootOf(nil), old == size && oldRoot != root:
		return fmt.Errorf("%w: two trees of size %d have different roots", ErrProof, old)
	case old == 0 || old == size:
		return nil
	}
	level := bits.TrailingZeros64(old)
	index, last, shared := old>>level-1, (size-1)>>level, oldRoot
	if index > 0 {
		if len(proof) == 0 {
			return fmt.Errorf("%w: it is empty", ErrProof)
		}
		shared, proof = proof[0], proof[1:]
	}
	if want := proofLength(index, index, last); len(proof) != want {
		return fmt.Errorf("%w: it has the wrong length for sizes %d and %d", ErrProof, old, size)
	}
	// The shared subtree and its left neighbours make the old tree. With the right ones, they make the new.
	before, after := shared, shared
	for ; last > 0; index, last = index/2, last/2 {
		if index%2 == 1 {
			before, after, proof = NodeHash(proof[0], before), NodeHash(proof[0], after), proof[1:]
		} else if index < last {
			after, proof = NodeHash(after, proof[0]), proof[1:]
		}
	}
	if before != oldRoot || after != root {
		return errOtherRoot
	}
	return nil
}

// Range is a run of leaves that has been checked against a root. It is safe for concurrent use.
type Range struct {
	first, size   uint64
	leaves, proof []Hash

	// Most callers never ask for a path, so the inner nodes are computed again for those who do.
	once   sync.Once
	levels [][]Hash // the range's nodes and their neighbours; each level starts at an even index
}

// CheckRange checks a proof from ProveRange. The result keeps leaves and proof, which must not change.
func CheckRange(first uint64, leaves []Hash, size uint64, proof []Hash, root Hash) (*Range, error) {
	return new(Checker).Range(first, leaves, size, proof, root)
}

// Range is CheckRange.
func (c *Checker) Range(first uint64, leaves []Hash, size uint64, proof []Hash, root Hash) (*Range, error) {
	if err := checkShape(first, uint64(len(leaves)), size, proof); err != nil {
		return nil, err
	}
	r := &Range{first: first, size: size, leaves: leaves, proof: proof}
	if len(leaves) == 1 {
		if err := c.Inclusion(leaves[0], first, size, proof, root); err != nil {
			return nil, err
		}
	} else if r.fold(false) != root {
		return nil, errOtherRoot
	}
	return r, nil
}

// fold computes the root a level at a time, and keeps the levels if asked to.
func (r *Range) fold(keep bool) Hash {
	var small [68]Hash
	// nodes lies at buffer[1:], which leaves room for a neighbour on each side.
	buffer := small[:]
	if need := len(r.leaves) + 3; need > len(buffer) {
		buffer = make([]Hash, need)
	}
	count, proof := copy(buffer[1:], r.leaves), r.proof
	low, high := r.first, r.first+uint64(count)-1
	for last := r.size - 1; last > 0; low, high, last = low/2, high/2, last/2 {
		start, end := 1, 1+count
		if low%2 == 1 {
			buffer[0], proof, start = proof[0], proof[1:], 0
		}
		if high%2 == 0 && high < last {
			buffer[end], proof, end = proof[0], proof[1:], end+1
		}
		if keep {
			r.levels = append(r.levels, append([]Hash(nil), buffer[start:end]...))
		}
		count = 0
		for i := start; i < end; i += 2 {
			parent := buffer[i] // a last node with no sibling moves up as it is
			if i+1 < end {
				parent = NodeHash(parent, buffer[i+1])
			}
			count++
			buffer[count] = parent
		}
	}
	return buffer[1]
}

// Path returns the RFC 6962 path of one position, which must be in the range.
func (r *Range) Path(position uint64) []Hash {
	if position < r.first || position-r.first >= uint64(len(r.leaves)) {
		panic(fmt.Sprintf("position %d is outside the range of %d from %d", position, len(r.leaves), r.first))
	}
	if len(r.leaves) == 1 {
		return r.proof
	}
	r.once.Do(func() { r.fold(true) })
	path := make([]Hash, 0, len(r.levels))
	for level, nodes := range r.levels {
		if sibling := (position>>level ^ 1) - (r.first>>level)&^1; sibling < uint64(len(nodes)) {
			path = append(path, nodes[sibling])
		}
	}
	return path
}

// RootThrough returns the root of the tree that ends with a position, given its path in a tree of
// any size that holds it. The path must have passed CheckInclusion.
func RootThrough(leaf Hash, position, size uint64, path []Hash) Hash {
	for index, last := position, size-1; last > 0; index, last = index/2, last/2 {
		if index%2 == 1 {
			leaf, path = NodeHash(path[0], leaf), path[1:]
		} else if index < last {
			path = path[1:]
		}
	}
	return leaf
}
