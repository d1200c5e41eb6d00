package faults

import (
	"slices"
	"time"
)

// failover kills the leader, pauses it, or cuts it off with its region, in turn. After those three rounds, it does each
// as a change of nodes begins.
func failover(l *local, round int) {
	if missing := l.config.Voters - len(l.voters); missing > 0 {
		l.pass(l.changeOfNodes(missing, nil))
		return
	}
	kind, victims := []string{"kill", "pause", "isolate"}[round%3], []string{l.leader}
	neighbours := slices.DeleteFunc(l.lineUp(false), func(name string) bool { return l.regionOf(name) != l.regionOf(l.leader) })
	if kind == "isolate" && len(neighbours) <= l.minority() {
		victims = neighbours
	}
	hit := l.aim(kindNamed(kind), outlast, victims)
	if round < 3 || l.spares() < 2 {
		hit()
		return
	}
	// The leader's neighbours retire, so that the other regions keep a majority of the new set.
	_, decide := l.canvass(l.changeOfNodes(0, neighbours[:min(2, len(neighbours), l.minority())]))
	together(decide, after(between(l.draw, 150*time.Millisecond, 300*time.Millisecond), hit))
}

// bareMajority has some followers miss 5 s of writes, paused or cut off in turn. As they come back, the leader and
// so many others go silent that every commit needs them all.
func bareMajority(l *local, round int) {
	order := l.lineUp(true)
	failing, rest := order[:l.minority()], order[l.minority():]
	hit := l.aim(kindNamed("pause"), 2*outlast, failing)
	l.strike([]string{"pause", "isolate"}[round%2], 5*time.Second, rest[:len(rest)/2]...)
	hit()
}
