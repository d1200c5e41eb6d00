package record

import (
	"github.com/transparency-dev/merkle/compact"
	"github.com/transparency-dev/merkle/rfc6962"

	"tidewater.example/tidewater/merkle"
)

// Tree is an RFC 6962 tree that shares no code with the one under test.
type Tree struct{ edge *compact.Range }

// NewTree returns an empty tree.
func NewTree() Tree {
	factory := compact.RangeFactory{Hash: rfc6962.DefaultHasher.HashChildren}
	return Tree{factory.NewEmptyRange(0)}
}

// Append adds an entry.
func (t Tree) Append(entry []byte) {
	if err := t.edge.Append(rfc6962.DefaultHasher.HashLeaf(entry), nil); err != nil {
		panic(err) // only a corrupt range fails
	}
}

// Size returns the number of entries.
func (t Tree) Size() uint64 { return t.edge.End() }

// Root returns the root of a tree that is not empty.
func (t Tree) Root() merkle.Hash {
	root, err := t.edge.GetRootHash(nil)
	if err != nil {
		panic(err) // only a range that starts above 0 fails
	}
	return merkle.Hash(root)
}
