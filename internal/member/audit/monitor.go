package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/receipt"
)

// Monitor compares nodes with each other, and with all that it has seen before.
type Monitor struct {
	ID      entry.ID
	Timeout time.Duration // for each question to a node
	// Head is the newest checkpoint known to extend every earlier Head. It may be nil at first.
	Head *receipt.Anchor
}

// Sighting is what one round found of one node.
type Sighting struct {
	Node    string `json:"node"`
	Size    uint64 `json:"size"`
	Trouble string `json:"trouble,omitempty"` // why its checkpoint is not known to be consistent

	anchor *receipt.Anchor
}

// Round asks each node for its newest checkpoint, and has the one that is furthest ahead prove that
// it extends the others and Head. A node that is down or gives bad answers is only a sighting with
// trouble, so that it cannot stop the others from being compared. The error is a *Fork.
func (m *Monitor) Round(ctx context.Context, nodes map[string]Node) ([]Sighting, error) {
	all := m.look(ctx, nodes)
	var seen []*Sighting
	for i := range all {
		if all[i].anchor != nil {
			seen = append(seen, &all[i])
		}
	}
	// Some forks need no node's help to prove, so look for those first.
	for i, s := range seen {
		others := []*receipt.Anchor{m.Head}
		for _, earlier := range seen[:i] {
			others = append(others, earlier.anchor)
		}
		for _, other := range others {
			if other != nil && (other.Certificate.Checkpoint != s.anchor.Certificate.Checkpoint) {
				if err := Compatible(m.ID, other, s.anchor); err != nil {
					return all, err
				}
			}
		}
	}
	slices.SortStableFunc(seen, func(a, b *Sighting) int { return cmp.Compare(b.Size, a.Size) })
	for i, top := range seen {
		err := m.joinAll(ctx, nodes[top.Node], top, seen[i+1:])
		if _, forked := errors.AsType[*Fork](err); forked || err == nil {
			return all, err
		}
		top.Trouble = err.Error()
	}
	return all, nil
}

func (m *Monitor) look(ctx context.Context, nodes map[string]Node) []Sighting {
	ctx, cancel := context.WithTimeout(ctx, m.Timeout)
	defer cancel()
	all := make([]Sighting, len(nodes))
	var group sync.WaitGroup
	for i, name := range slices.Sorted(maps.Keys(nodes)) {
		group.Go(func() {
			anchor, err := nodes[name].Newest(ctx)
			if err == nil {
				_, err = anchor.Verify(m.ID)
			}
			if err != nil {
				all[i] = Sighting{Node: name, Trouble: err.Error()}
				return
			}
			all[i] = Sighting{Node: name, Size: anchor.Certificate.Size, anchor: anchor}
		})
	}
	group.Wait()
	return all
}

// standsInLoss tells whether a proof failed since it would need lost entries. That is the older node's trouble.
func (m *Monitor) standsInLoss(ctx context.Context, node Node, older *Sighting, failure error) bool {
	if _, forked := errors.AsType[*Fork](failure); forked {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, m.Timeout)
	defer cancel()
	lost, _ := node.Lost(ctx) // if that fails, the first failure stands
	if endsInLoss(older.Size, lost) == nil {
		return false
	}
	older.Trouble = fmt.Sprintf("its checkpoint of size %d lies in a range that is lost, so nothing ties it to later ones", older.Size)
	return true
}

// joinAll has a node prove that its checkpoint extends the older ones and Head, and makes it Head.
func (m *Monitor) joinAll(ctx context.Context, node Node, top *Sighting, older []*Sighting) error {
	join := func(older *receipt.Anchor) error {
		ctx, cancel := context.WithTimeout(ctx, m.Timeout)
		defer cancel()
		_, err := Join(ctx, m.ID, node, older, top.anchor)
		return err
	}
	for _, s := range older {
		if err := join(s.anchor); err != nil && !m.standsInLoss(ctx, node, s, err) {
			return err
		}
	}
	if m.Head != nil && m.Head.Certificate.Size > top.Size {
		for _, s := range append([]*Sighting{top}, older...) {
			s.Trouble = fmt.Sprintf("no node in reach has the checkpoint of size %d, which was seen before", m.Head.Certificate.Size)
		}
		return nil
	}
	if m.Head != nil {
		if err := join(m.Head); err != nil {
			return err
		}
	}
	m.Head = top.anchor
	return nil
}
