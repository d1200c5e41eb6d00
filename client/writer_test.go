package client

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestFlightsLandOnceInAnyOrder(t *testing.T) {
	var w writer
	for i := range 50 {
		b := &batch{link: &link{node: new(node)}, bytes: 1 + i, place: 1 + i}
		w.flights, w.flying = append(w.flights, b), w.flying+b.cost()
	}
	left := slices.Clone(w.flights)
	rand.New(rand.NewPCG(1, 2)).Shuffle(len(left), func(i, j int) { left[i], left[j] = left[j], left[i] })
	for len(left) > 0 {
		if !w.land(left[0]) || w.land(left[0]) {
			t.Fatalf("the flight of %d bytes did not land exactly once", left[0].bytes)
		}
		left = left[1:]
		cost := 0
		for _, b := range left {
			if cost += b.cost(); w.flights[b.place-1] != b {
				t.Fatalf("the flight of %d bytes has lost its place", b.bytes)
			}
		}
		if len(w.flights) != len(left) || w.flying != cost {
			t.Fatalf("%d flights cost %d, want %d that cost %d", len(w.flights), w.flying, len(left), cost)
		}
	}
}
