package join

import (
	"errors"
	"maps"
	"sync"

	"tidewater.example/tidewater/internal/copies"
	"tidewater.example/tidewater/internal/node/ledger"
	"tidewater.example/tidewater/merkle"
)

// knownRoot returns the largest size, up to that of another copy of the ledger, at which the node knows its own root.
// Where the copy ends inside a hole, that is the end of one of the copy's complete subtrees, or 0.
func (n *Node) knownRoot(most uint64) (size uint64, root merkle.Hash, err error) {
	for size = min(most, n.Ledger.Committed()); size > 0; size &= size - 1 {
		if root, err = n.Ledger.RootAt(size); err == nil {
			return size, root, nil
		} else if !errors.Is(err, ledger.ErrMissing) {
			return 0, root, err
		}
	}
	return 0, root, nil
}

// claimedBy returns what a source says that it holds of the holes within a chunk, as far as the node can check it.
func (n *Node) claimedBy(l *link, chunk ledger.Span) ([]copies.Span, error) {
	if l.holding == nil {
		h, err := ask(l, request{kind: askHolding}, readHolding)
		if err == nil {
			h.Commit, _, err = n.knownRoot(h.Commit)
		}
		if err != nil {
			return nil, err
		}
		if l.holding = &h; n.isRetired(l.name) {
			n.checkable.note(l.name, h.Commit)
		}
	}
	h := *l.holding
	if len(h.Holes) == copies.MaxHoles && chunk.End > h.Holes[copies.MaxHoles-1].First { // The last may stand for many.
		near, err := ask(l, request{kind: askHolding, span: chunk}, readHolding)
		if err != nil {
			return nil, err
		}
		h.Holes = near.Holes
	}
	return h.gives(n.missingOf(chunk), n.Ledger.BundleEntries()), nil
}

// checkable is, for each retired node that has been asked for history, how much of its ledger this node could check.
type checkable struct {
	mutex sync.Mutex
	sizes map[string]uint64
}

func (c *checkable) note(name string, size uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.sizes == nil {
		c.sizes = map[string]uint64{}
	}
	c.sizes[name] = size
}

// Checkable returns how many entries of each retired node this one could check against its own tree, when it last
// asked that node for history. It does not touch the disk.
func (n *Node) Checkable() map[string]uint64 {
	n.checkable.mutex.Lock()
	defer n.checkable.mutex.Unlock()
	return maps.Clone(n.checkable.sizes)
}
