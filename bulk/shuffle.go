package bulk

import (
	"iter"
	"math/rand/v2"
	"slices"
)

// shuffled passes items through work in runs, each in a random order, and yields them in their own. Sealed bills that were saved in
// order of number would give a rival each number by its position. work must keep the order that it is given.
func shuffled(items iter.Seq[*Item], work func(iter.Seq[*Item]) iter.Seq[*Item]) iter.Seq[*Item] {
	return func(yield func(*Item) bool) {
		runs := make(chan []*Item, 4) // work is at most a window ahead of what it has yielded
		var run []*Item
		left := 0
		for range work(inRandomRuns(items, runs)) {
			if left == 0 {
				run = <-runs
				left = len(run)
			}
			if left--; left == 0 && slices.ContainsFunc(run, func(item *Item) bool { return !yield(item) }) {
				return
			}
		}
	}
}

// inRandomRuns sends each run, in its own order, before it yields the first of its items.
func inRandomRuns(items iter.Seq[*Item], runs chan<- []*Item) iter.Seq[*Item] {
	return func(yield func(*Item) bool) {
		var run []*Item
		flush := func() bool {
			var first, repeats []*Item              // A repeat waits for its first copy, so it must not come before that.
			for _, i := range rand.Perm(len(run)) { //nolint:gosec // its generator is ChaCha8, seeded by the system
				if run[i].repeats == nil {
					first = append(first, run[i])
				} else {
					repeats = append(repeats, run[i])
				}
			}
			runs <- run
			run = nil
			return !slices.ContainsFunc(append(first, repeats...), func(item *Item) bool { return !yield(item) })
		}
		for item := range items {
			if run = append(run, item); len(run) == window && !flush() {
				return
			}
		}
		if len(run) > 0 {
			flush()
		}
	}
}
