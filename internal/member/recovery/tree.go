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
	last  map[uint64]merkle.Hash  // the last leaf at each of those sizes
	first uint64                  // the size at which it began; it knows a root below that only if it has been shown one
}

func newWatchedTree() *watchedTree {
	return &watchedTree{roots: map[uint64]*merkle.Hash{}, last: map[uint64]merkle.Hash{}}
}

func (t *watchedTree) watch(size uint64) { t.roots[size] = nil }

func (t *watchedTree) watchPool(p *pool.Pool) {
	for _, log := range p.Logs {
		t.watch(log.Settled)
		t.watch(log.Committed.Size)
		t.watch(log.Last.Size)
	}
	for _, proof := range p.Proofs {
		t.watch(proof.Certificate.Size)
	}
	for _, plan := range p.Plans {
		t.watch(plan.Base.Certified())
		t.watch(plan.Base.Size)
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

// learnEarlier takes the watched roots below the tree's beginning from another tree, as far as that can prove them.
func (t *watchedTree) learnEarlier(from merkle.Nodes) {
	for size := range t.roots {
		if size == 0 || !t.cannotTell(size) {
			continue
		}
		root, err := merkle.Root(from, size)
		proof, lacking := merkle.ProveConsistency(from, size, t.Size())
		if err == nil && lacking == nil && merkle.CheckConsistency(size, root, t.Size(), t.Root(), proof) == nil {
			t.roots[size] = &root
		}
	}
}

// learnStretch takes the watched roots within a stretch that has been proved to be earlier history.
func (t *watchedTree) learnStretch(s *ledger.Stretch) error {
	return (&watchedTree{roots: t.roots, last: t.last}).begin(s)
}

// cannotTell tells whether the root at a watched size is unknown, since the tree began later.
func (t *watchedTree) cannotTell(size uint64) bool { return size < t.first && t.roots[size] == nil }

func (t *watchedTree) add(leaves ...merkle.Hash) {
	for _, leaf := range leaves {
		t.Append(leaf)
		if _, watched := t.roots[t.Size()]; watched {
			t.roots[t.Size()], t.last[t.Size()] = new(t.Root()), leaf
		}
	}
}

// holds tells whether the tree has had a root at a watched size.
func (t *watchedTree) holds(p merkle.Prefix) bool {
	return p.Size <= t.Size() && t.roots[p.Size] != nil && *t.roots[p.Size] == p.Root
}

// hasEntry tells whether the tree has ended with an entry at a watched size.
func (t *watchedTree) hasEntry(size uint64, e []byte) bool {
	return size <= t.Size() && t.last[size] == merkle.LeafHash(e)
}

// is checks that the tree is that of a base.
func (t *watchedTree) is(base entry.Base) error {
	if t.Size() != base.Size || !slices.Equal(t.Hashes(), base.Edge) {
		return fmt.Errorf("it is not the base of this order: it has %d entries, and the order follows %d with another root. Get the base again from the member that made the plan", t.Size(), base.Size)
	}
	return nil
}
