package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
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

	beyond *receipt.Anchor // does the work of a Head that lies in a lost range, and stays pinned there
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
		others := []*receipt.Anchor{m.Head, m.beyond}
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
		err := m.joinAll(ctx, nodes, top, seen[i+1:])
		if _, forked := errors.AsType[*Fork](err); forked || err == nil {
			return all, err
		}
		top.Trouble = err.Error()
	}
	return all, nil
}

func (m *Monitor) look(ctx context.Context, nodes map[string]Node) []Sighting {
	all := make([]Sighting, len(nodes))
	var group sync.WaitGroup
	for i, name := range slices.Sorted(maps.Keys(nodes)) {
		group.Go(func() {
			ctx, cancel := waitFor(ctx, nodes[name], m.Timeout)
			defer cancel()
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

// joinAll has a node prove that its checkpoint extends the older ones and Head, and makes it Head.
func (m *Monitor) joinAll(ctx context.Context, nodes map[string]Node, top *Sighting, older []*Sighting) error {
	var stranded []*Sighting
	for i, s := range older {
		err := m.join(ctx, nodes, s.anchor, top)
		if err == nil {
			continue
		}
		// No proof can begin inside a lost range. If no node can give one, the newest is not to blame.
		if errors.Is(err, receipt.ErrFork) || errors.Is(err, ErrUnproved) || m.anyJoins(ctx, nodes, s, older[:i]) {
			return err
		}
		stranded = append(stranded, s)
	}
	troubleAll := func(format string, size uint64) error {
		for _, s := range append([]*Sighting{top}, older...) {
			s.Trouble = fmt.Sprintf(format, size)
		}
		return nil
	}
	if last := cmp.Or(m.beyond, m.Head); last != nil && last.Certificate.Size > top.Size {
		return troubleAll("no node in reach has the checkpoint of size %d, which was seen before", last.Certificate.Size)
	}
	if err := m.join(ctx, nodes, m.beyond, top); err != nil {
		return err
	}
	if err := m.join(ctx, nodes, m.Head, top); err != nil {
		if errors.Is(err, receipt.ErrFork) || !m.headIsLost(ctx, nodes[top.Node]) {
			return err
		}
		m.beyond = top.anchor
		return troubleAll("the anchor of size %d lies in a lost range, so nothing ties it to later entries: keep it, and monitor into a new folder", m.Head.Certificate.Size)
	}
	for _, s := range stranded {
		s.Trouble = fmt.Sprintf("no node gives the proof that it extends this one's checkpoint of size %d, which may lie in a lost range", s.Size)
	}
	m.Head, m.beyond = top.anchor, nil
	return nil
}

// headIsLost goes by a node's word, so it never lets Head move.
func (m *Monitor) headIsLost(ctx context.Context, node Node) bool {
	ctx, cancel := waitFor(ctx, node, m.Timeout)
	defer cancel()
	lost, err := node.Lost(ctx)
	return err == nil && endsInLoss(m.Head.Certificate.Size, lost) != nil
}

func (m *Monitor) join(ctx context.Context, nodes map[string]Node, older *receipt.Anchor, newer *Sighting) error {
	if older == nil {
		return nil
	}
	ctx, cancel := waitFor(ctx, nodes[newer.Node], m.Timeout)
	defer cancel()
	_, err := Join(ctx, m.ID, nodes[newer.Node], older, newer.anchor)
	return err
}

// anyJoins tells whether any of the nodes that are ahead of one proves that it extends it, or that it does not.
func (m *Monitor) anyJoins(ctx context.Context, nodes map[string]Node, older *Sighting, others []*Sighting) bool {
	var proved atomic.Bool
	var group sync.WaitGroup
	for _, other := range others {
		if other.Size > older.Size {
			group.Go(func() {
				if err := m.join(ctx, nodes, older.anchor, other); err == nil || errors.Is(err, receipt.ErrFork) {
					proved.Store(true)
				}
			})
		}
	}
	group.Wait()
	return proved.Load()
}
