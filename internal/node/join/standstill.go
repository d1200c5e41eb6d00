package join

import (
	"cmp"
	"context"
	"slices"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/wake"
)

// A snapshot point must commit, and commit may need the very node that waits for it. So where commit stands still,
// each node is asked for the state that it has.

// stillAfter is how long no source's commit must have moved, though a snapshot point was asked for.
const stillAfter = 400 * time.Millisecond

// candidate is a state that a source has, at a standstill.
type candidate struct {
	source string
	size   uint64
}

// everyone returns all sources that are not banned, and this node's own old state.
func (f *fetch) everyone() []string {
	followers, leader := f.Peers.Sources()
	names := append(shuffled(slices.Clone(followers)), leader)
	if f.OldState != nil {
		names = slices.Insert(names, 0, ownDisk)
	}
	return slices.DeleteFunc(names, func(name string) bool { return name == "" || f.isBanned(name) })
}

// standsStill tells whether some source has answered both times, and none of those has moved.
func standsStill(before, now map[string]listing) (still bool) {
	for name, listed := range now {
		if earlier, known := before[name]; known && listed.committed != earlier.committed {
			return false
		} else if known {
			still = true
		}
	}
	return still
}

// watchStandstill has every source pin its state for as long as commit stands still, until ctx ends. A pin that is
// sound ends the search before long. From the second time on it sends all that the sources have, damaged or not.
func (f *fetch) watchStandstill(ctx context.Context, found chan<- []candidate) {
	var before map[string]listing
	for asked := false; ctx.Err() == nil; wake.Sleep(ctx, stillAfter) {
		now := askEach(ctx, f.Node, f.everyone(), request{kind: askList}, readListing)
		still := standsStill(before, now)
		if before = now; !still {
			asked = false
			continue
		}
		old := askEach(ctx, f.Node, f.everyone(), request{kind: askPin}, (*entry.Reader).Uint)
		if !asked || f.soundOnly {
			asked = true
			continue
		}
		var candidates []candidate
		for name, listed := range now {
			for _, size := range append(listed.sizes, old[name]) {
				candidates = append(candidates, candidate{name, size})
			}
		}
		select {
		case found <- candidates:
		case <-ctx.Done():
		}
	}
}

// lastResort returns the preface of the candidate that has been given up least often, or nil. Of those it takes the
// newest, since the others can replay their way to it.
func (f *fetch) lastResort(ctx context.Context, candidates []candidate) (*preface, *entry.Root) {
	slices.SortFunc(candidates, func(a, b candidate) int {
		return cmp.Or(cmp.Compare(f.givenUp[a.size], f.givenUp[b.size]), cmp.Compare(b.size, a.size))
	})
	for _, c := range candidates {
		if c.size <= f.stateSize() {
			continue
		}
		l, err := f.dial(ctx, ctx, c.source)
		if err != nil {
			continue
		}
		o, root, err := f.askPrefaceAt(l, c.size)
		if l.close(); err == nil {
			return o, root
		}
	}
	return nil, nil
}
