package merkle

import (
	"cmp"
	"fmt"
	"iter"
	"math/bits"
	"slices"
)

// Prefix is the tree over the first Size leaves of a larger one.
type Prefix struct {
	Size uint64
	Root Hash
}

// ProvePrefixes returns one proof that the first size leaves extend each of several prefixes. It cuts the leaves at every
// prefix's end, and lists the largest complete subtrees of each piece from left to right. So nearby prefixes share most
// of it, and it needs no node below the edge of the shortest. With no prefix it is empty.
func ProvePrefixes(n Nodes, prefixes []Prefix, size uint64) (proof []Hash, err error) {
	var from uint64
	for _, cut := range cuts(prefixes, Prefix{Size: size}) {
		if cut.Size > size {
			return nil, fmt.Errorf("a tree of size %d cannot extend one of size %d", size, cut.Size)
		}
		for level, index := range Subtrees(from, cut.Size) {
			hash, err := n.Node(level, index)
			if err != nil {
				return nil, err
			}
			proof = append(proof, hash)
		}
		from = cut.Size
	}
	return proof, nil
}

// CheckPrefixes checks a proof from ProvePrefixes.
func CheckPrefixes(prefixes []Prefix, size uint64, root Hash, proof []Hash) error {
	var edge Edge
	for _, cut := range cuts(prefixes, Prefix{size, root}) {
		if cut.Size > size {
			return fmt.Errorf("%w: a tree of size %d cannot extend one of size %d", ErrProof, size, cut.Size)
		}
		for level := range Subtrees(edge.Size(), cut.Size) {
			if len(proof) == 0 {
				return fmt.Errorf("%w: it ends before size %d", ErrProof, cut.Size)
			}
			edge.AppendSubtree(level, proof[0], func(int, uint64, Hash) {})
			proof = proof[1:]
		}
		if edge.Root() != cut.Root {
			return fmt.Errorf("%w at size %d", errOtherRoot, cut.Size)
		}
	}
	if len(proof) > 0 {
		return fmt.Errorf("%w: %d hashes are left over", ErrProof, len(proof))
	}
	return nil
}

// cuts returns the prefixes and the whole tree by ascending size, or nothing if there is no prefix.
func cuts(prefixes []Prefix, whole Prefix) []Prefix {
	if len(prefixes) == 0 {
		return nil
	}
	all := append(slices.Clone(prefixes), whole)
	slices.SortFunc(all, func(a, b Prefix) int { return cmp.Compare(a.Size, b.Size) })
	return all
}

// Subtrees yields the level and index of the largest complete subtrees over the leaves from first up to end.
func Subtrees(first, end uint64) iter.Seq2[int, uint64] {
	return func(yield func(int, uint64) bool) {
		for first < end {
			level := min(bits.TrailingZeros64(first), bits.Len64(end-first)-1)
			if !yield(level, first>>level) {
				return
			}
			first += 1 << level
		}
	}
}
