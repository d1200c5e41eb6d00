package recovery

import (
	"fmt"
	"slices"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/member/recovery/pool"
	"tidewater.example/tidewater/merkle"
)

// watchedTree is a growing Merkle tree that remembers its roots at sizes which have been named beforehand.
type watchedTree struct {
	merkle.Edge
	roots map[uint64]*merkle.Hash // nil until the tree has had that size
}

func newWatchedTree() *watchedTree { return &watchedTree{roots: map[uint64]*merkle.Hash{}} }

func (t *watchedTree) watch(size uint64) { t.roots[size] = nil }

func (t *watchedTree) watchPool(p *pool.Pool) {
	for _, log := range p.Logs {
		t.watch(log.Last.Size)
	}
	for _, proof := range p.Proofs {
		t.watch(proof.Certificate.Size)
	}
}

func (t *watchedTree) add(leaves ...merkle.Hash) {
	for _, leaf := range leaves {
		t.Append(leaf)
		if _, watched := t.roots[t.Size()]; watched {
			t.roots[t.Size()] = new(t.Root())
		}
	}
}

// holds tells whether the tree has had a root at a watched size.
func (t *watchedTree) holds(p merkle.Prefix) bool {
	return t.roots[p.Size] != nil && *t.roots[p.Size] == p.Root
}

// is checks that the tree is that of a base.
func (t *watchedTree) is(base entry.Base) error {
	if t.Size() != base.Size || !slices.Equal(t.Hashes(), base.Edge) {
		return fmt.Errorf("it is not the base of this order: it has %d entries, and the order follows %d with another root. Get the base again from the member that made the plan", t.Size(), base.Size)
	}
	return nil
}
