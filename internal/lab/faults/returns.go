package faults

import (
	"math/rand/v2"
	"slices"
	"time"
)

// returning takes some voters of one region away until they lack seconds of writes, and brings them back together. Their
// clients have gone to other nodes meanwhile, and are drawn back to nodes that have yet to catch up.
// In turn the voters are killed, cut off and paused. The region is the leader's in every other round.
func returning(l *local, round int) {
	region := l.regionOf(l.leader)
	if round%2 == 0 {
		region = 1 + (region+l.draw.IntN(l.regions-1))%l.regions
	}
	away := slices.DeleteFunc(l.lineUp(true), func(name string) bool { return l.regionOf(name) != region })
	l.strike([]string{"kill", "isolate", "pause"}[round%3], 8*time.Second, away[:min(len(away), l.minority())]...)
	time.Sleep(outlast) // new writes must meet the nodes as they catch up
}

// sometimesReturn plays returning before one round in ten. It has draws of its own, so that a seed's other faults stay as they are.
func (l *local) sometimesReturn(round int) {
	others := l.draw
	defer func() { l.draw = others }()
	if l.draw = rand.New(rand.NewPCG(l.config.Seed, uint64(round)<<8|2)); l.draw.IntN(10) == 0 {
		returning(l, l.draw.IntN(6))
		l.settle()
	}
}
