package recovery

import (
	"fmt"
	"slices"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/member/recovery/pool"
	"tidewater.example/tidewater/internal/node/ledger"
	"tidewater.example/tidewater/merkle"
)

// watchedTree is a growing Merkle tree that remembers its roots at sizes which have been named beforehand.
type watchedTree struct {
	merkle.Edge
	roots map[uint64]*merkle.Hash // nil until the tree has had that size
	first uint64                  // the size at which it began; it knows no root below that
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

// begin moves an empty tree to the end of a stretch, unless that is nil.
func (t *watchedTree) begin(start *ledger.Stretch) error {
	if start == nil {
		return nil
	}
	edge, err := merkle.NewEdge(start.First, start.Edge)
	if err != nil {
		return err
	}
	t.Edge, t.first = *edge, start.End()
	t.addEntries(start.Entries)
	return nil
}

func (t *watchedTree) addEntries(entries [][]byte) {
	for _, e := range entries {
		t.add(merkle.LeafHash(e))
	}
}

// mayHold is holds, and also true of a size from before the tree began.
func (t *watchedTree) mayHold(p merkle.Prefix) bool { return p.Size < t.first || t.holds(p) }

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
	return p.Size >= t.first && t.roots[p.Size] != nil && *t.roots[p.Size] == p.Root
}

// is checks that the tree is that of a base.
func (t *watchedTree) is(base entry.Base) error {
	if t.Size() != base.Size || !slices.Equal(t.Hashes(), base.Edge) {
		return fmt.Errorf("it is not the base of this order: it has %d entries, and the order follows %d with another root. Get the base again from the member that made the plan", t.Size(), base.Size)
	}
	return nil
}
