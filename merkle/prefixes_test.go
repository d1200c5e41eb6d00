package merkle_test

import (
	"fmt"
	"slices"
	"testing"

	"tidewater.example/tidewater/merkle"
)

func TestEveryChoiceOfPrefixesOfASmallTree(t *testing.T) {
	var tree merkle.Tree
	var all []merkle.Prefix
	for size := uint64(1); size <= 9; size++ {
		tree.Append(merkle.LeafHash(fmt.Append(nil, size)))
		all = append(all, merkle.Prefix{Size: size, Root: tree.Root()})
		for choice := 1; choice < 1<<size; choice++ {
			prefixes := slices.DeleteFunc(slices.Clone(all), func(p merkle.Prefix) bool { return choice>>(p.Size-1)&1 == 0 })
			slices.Reverse(prefixes)
			proof, err := merkle.ProvePrefixes(&tree, prefixes, size)
			holds := func(proof []merkle.Hash) bool { return merkle.CheckPrefixes(prefixes, size, tree.Root(), proof) == nil }
			if err != nil || !holds(proof) || holds(proof[1:]) || holds(append(slices.Clone(proof), merkle.Hash{})) {
				t.Fatalf("prefixes %b of size %d: %v, or a wrong verdict on the proof's length", choice, size, err)
			}
			var hashes []*merkle.Hash
			for i := range proof {
				hashes = append(hashes, &proof[i])
			}
			for i := range prefixes {
				hashes = append(hashes, &prefixes[i].Root)
			}
			for i, hash := range hashes {
				if hash[0]++; holds(proof) {
					t.Fatalf("prefixes %b of size %d hold with hash %d changed", choice, size, i)
				}
				hash[0]--
			}
		}
		longer := []merkle.Prefix{{Size: size + 1}}
		if _, err := merkle.ProvePrefixes(&tree, longer, size); err == nil || merkle.CheckPrefixes(longer, size, tree.Root(), nil) == nil {
			t.Fatalf("a tree of size %d extends a longer one", size)
		}
	}
}
