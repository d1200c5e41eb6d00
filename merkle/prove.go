package merkle

import (
	"fmt"
	"math/bits"
	"slices"
)

// Nodes gives the hashes of a tree's complete subtrees. Level 0 holds the leaves, and the node
// (level, index) covers the positions from index<<level up to (index+1)<<level.
type Nodes interface {
	Node(level int, index uint64) (Hash, error)
}

// Root returns the root of the first size leaves.
func Root(n Nodes, size uint64) (Hash, error) {
	if size == 0 {
		return RootOf(nil), nil
	}
	return subtree(n, 0, size)
}

// subtree hashes the leaves from start up to end, which must be one node of a tree of size end.
// Such a node is a row of complete subtrees, one for each bit of its width.
func subtree(n Nodes, start, end uint64) (root Hash, err error) {
	for rest := end; rest > start; {
		level := bits.TrailingZeros64(rest - start)
		hash, err := n.Node(level, rest>>level-1)
		if err != nil {
			return Hash{}, err
		}
		if rest < end {
			hash = NodeHash(hash, root)
		}
		root, rest = hash, rest-1<<level
	}
	return root, nil
}

// ProveInclusion returns the RFC 6962 path from a position to the root of the first size leaves.
func ProveInclusion(n Nodes, position, size uint64) ([]Hash, error) {
	return ProveRange(n, position, position+1, size)
}

// ProveRange returns the hashes that join the leaves from first up to end to the root of the first
// size leaves: from the bottom up, the left and then the right neighbour that each level needs. For
// one leaf that is its RFC 6962 path.
func ProveRange(n Nodes, first, end, size uint64) ([]Hash, error) {
	p := Prover{Nodes: n, Size: size}
	return p.Range(first, end)
}

// Prover makes one proof after another in the same tree. Those of nearby leaves end in the same hashes,
// which it finds only once.
type Prover struct {
	Nodes Nodes
	Size  uint64

	low, high    uint64 // the leaves of the last proof
	proof, spare []Hash // proof is nil if there is none
}

// Range is ProveRange, except that the proof serves only until the next call.
func (p *Prover) Range(first, end uint64) ([]Hash, error) {
	if first >= end || end > p.Size {
		return nil, fmt.Errorf("positions %d to %d are not all in a tree of size %d", first, end-1, p.Size)
	}
	low, high, last := first, end-1, p.Size-1
	joined := allLevels // from this level up, both proofs climb from the same node
	if p.proof != nil {
		joined = bits.Len64(min(low, p.low) ^ max(high, p.high))
	}
	proof, err := climb(p.Nodes, slices.Grow(p.spare[:0], proofLength(low, high, last)), 0, joined, low, high, p.Size)
	if err != nil {
		return nil, err
	}
	proof = append(proof, p.proof[len(p.proof)-proofLength(low>>joined, high>>joined, last>>joined):]...)
	p.low, p.high, p.proof, p.spare = low, high, proof, p.proof
	return proof, nil
}

const allLevels = 64

// proofLength counts the neighbours of the nodes low to high, in a level that ends with last, and of their ancestors.
func proofLength(low, high, last uint64) int {
	below := bits.Len64(high ^ last) // at higher levels, high is the last node
	return bits.OnesCount64(low) + bits.OnesCount64(^high&(1<<below-1))
}

// climb appends the neighbours of the nodes low to high of a level, and of their ancestors below the level top.
func climb(n Nodes, proof []Hash, level, top int, low, high, size uint64) ([]Hash, error) {
	for last := (size - 1) >> level; last > 0 && level < top; level, low, high, last = level+1, low/2, high/2, last/2 {
		if low%2 == 1 {
			hash, err := n.Node(level, low-1)
			if err != nil {
				return nil, err
			}
			proof = append(proof, hash)
		}
		if high%2 == 0 && high < last {
			start := (high + 1) << level
			hash, err := subtree(n, start, start+min(1<<level, size-start))
			if err != nil {
				return nil, err
			}
			proof = append(proof, hash)
		}
	}
	return proof, nil
}

// ProveConsistency returns the RFC 6962 proof that the first size leaves extend the first old.
func ProveConsistency(n Nodes, old, size uint64) ([]Hash, error) {
	if old > size {
		return nil, fmt.Errorf("a tree of size %d cannot extend one of size %d", size, old)
	}
	if old == 0 || old == size {
		return nil, nil
	}
	// The proof is the old tree's last complete subtree and its path in the new tree. Where that
	// subtree is the whole old tree, the verifier has its hash already.
	level := bits.TrailingZeros64(old)
	index := old>>level - 1
	var proof []Hash
	if index > 0 {
		hash, err := n.Node(level, index)
		if err != nil {
			return nil, err
		}
		proof = append(proof, hash)
	}
	return climb(n, proof, level, allLevels, index, index, size)
}
