package recovery

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/member/recovery/pool"
	"tidewater.example/tidewater/merkle"
)

// A cursor of 0.5.0 has no root, so it cannot show on which side of a fork it lies. The order therefore names a size up to which
// the sides are proved to be the same, and clients refuse every cursor past that. Too small a size costs readers only time.

func sidesIn(p *pool.Pool) []pool.Side {
	if p == nil {
		return nil
	}
	return p.Sides()
}

func (t *watchedTree) watchSides(sides []pool.Side) {
	for _, side := range sides {
		for _, tree := range side.Trees {
			t.watch(tree.Size)
		}
	}
}

// forkOf returns the Fork of a plan. It keeps that of any plan which this one replaces.
func (d *Inputs) forkOf(base *candidate) (fork uint64, err error) {
	if d.Dropped != nil && len(base.dropped) == 0 {
		return 0, errors.New("the sources of the dropped side show nothing that was committed")
	}
	for _, earlier := range d.Earlier {
		if earlier.Fork > 0 {
			fork = min(cmp.Or(fork, earlier.Fork), earlier.Fork)
		}
	}
	for _, side := range base.dropped {
		shared, differs := uint64(1), false // All have the genesis.
		for _, tree := range side.Trees {
			if base.tree.holds(tree) {
				shared = max(shared, tree.Size)
			} else {
				differs = true
			}
		}
		if !differs {
			return 0, fmt.Errorf("%s is of no dropped side of a fork, since the base holds all that it has committed", side.Name)
		}
		fork = min(cmp.Or(fork, shared), shared)
	}
	return fork, nil
}

// unnamedForks objects to each side that differs from the base where readers would take the base for their own history.
// What was read under an order that the plan replaces differs with no fork, and clients refuse those cursors anyway.
func (p *Plan) unnamedForks(sides []pool.Side, base *watchedTree, replaced []*entry.Order) (objections []Objection) {
	trusted := min(cmp.Or(p.Fork, p.Base.Certified()), p.Base.Certified())
	for _, o := range replaced {
		trusted = min(trusted, o.Base.Certified())
	}
	differs := func(tree merkle.Prefix) bool {
		return tree.Size <= trusted && !base.holds(tree) && !base.cannotTell(tree.Size)
	}
	for _, side := range sides {
		if slices.ContainsFunc(side.Trees, differs) {
			objections = append(objections, Objection{Risk: RiskFork, Reason: fmt.Sprintf("%s has committed another side of a fork within the base's first %d entries, "+
				"and readers of that side would not be told to undo it. Send it to the planner, for 'tidewater recover plan --dropped'", side.Name, trusted)})
		}
	}
	return objections
}
