package faults

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/internal/lab/faults/record"
	"tidewater.example/tidewater/internal/node/pack/packtest"
)

// sharedDamage has every voter lose the same entry, so that no state can be replayed from the start. Then all are
// killed, or lose power. Then that happens again, and all states but one are damaged meanwhile. Each time the ledger
// must go on. In the end one copy of the entry turns up, so that the history can be judged.
func sharedDamage(l *local, round int) {
	for try := range maxLosses { // A node that still has the entry in its log mends all the others.
		if l.loseEverywhere(round+2*try) || !l.settle() {
			return
		}
	}
	l.Incident("in %d tries no entry was lost on every voter", maxLosses)
}

const maxLosses = 4

// loseEverywhere plays sharedDamage once, and tells whether no voter had the entry throughout.
func (l *local) loseEverywhere(round int) (lost bool) {
	d := &damage{local: l, spot: l.draw.Float64(), bit: l.draw.IntN(8)}
	l.grow()
	if d.aim(l.draw.Float64() / 2); d.target == nil {
		return false
	}
	if round == 0 { // Otherwise a young ledger's nodes would find the entry in their logs or their memory.
		newDisks(l, round)
	}
	order := l.lineUp(l.draw.IntN(2) == 0)
	defer l.begin(record.Fault{Kind: "shared-damage", Nodes: order, Down: order})()
	var flips []record.Flip
	for _, d.node = range order {
		await(50*time.Millisecond, d.archived)
	}
	for _, d.node = range order {
		if flip, flipped := d.flip(); flipped {
			flips = append(flips, flip)
		}
	}
	if len(flips) == 0 {
		l.Incident("no voter has archived position %d", d.target.Position)
		return false
	}
	for _, name := range order { // A reader meets the damage sooner than the scrub.
		ctx, cancel := context.WithTimeout(context.Background(), 200*time.Millisecond)
		_, _ = l.observer.Entries(ctx, client.Query{From: d.target.Position, Limit: 1, Node: name})
		cancel()
	}
	for i, damaged := range [][]string{nil, order[1:]} {
		l.endAll(order, (round+i)%2 == 0)
		for _, name := range damaged {
			if err := packtest.Flip(filepath.Join(l.DataDir(name), "state/store/manifest"), 20, d.bit); !errors.Is(err, os.ErrNotExist) {
				l.must(err)
			}
		}
		for _, name := range order {
			l.revive(name)
		}
		if !l.awaitCommits(order) {
			l.Incident("with position %d lost everywhere and %d states damaged, the ledger does not go on", d.target.Position, len(damaged))
			break
		}
	}
	lost = !slices.ContainsFunc(order, func(name string) bool { d.node = name; return d.archived() })
	last := flips[len(flips)-1]
	l.must(l.Stop(last.Node))
	if err := packtest.Flip(last.File, last.Offset, d.bit); !errors.Is(err, os.ErrNotExist) { // A pack goes once others have its entries.
		l.must(err)
	}
	l.revive(last.Node)
	return lost
}

// endAll cuts the power of some nodes at once, or kills them.
func (l *local) endAll(names []string, cutPower bool) {
	end := blow{local: l}.kill
	if cutPower {
		end = blow{local: l}.cutPower
	}
	var steps []func()
	for _, name := range names {
		steps = append(steps, func() { l.must(end(name)) })
	}
	together(steps...)
}

// awaitCommits tells whether each node comes to be confirmed, and then sees its commit move.
func (l *local) awaitCommits(names []string) bool {
	first := map[string]uint64{}
	return await(50*time.Millisecond, func() bool {
		return !slices.ContainsFunc(names, func(name string) bool {
			status := l.status(name)
			if status.Confirmed && first[name] == 0 {
				first[name] = status.Commit
			}
			return !status.Confirmed || status.Commit <= first[name]
		})
	})
}
