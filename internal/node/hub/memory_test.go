package hub

import (
	"slices"
	"testing"
)

func TestOnlyThePartiesThatHoldMostLoseConnections(t *testing.T) {
	held := []holding{{party: "modest", bytes: 30}, {party: "flood", bytes: 21}, {party: "flood", bytes: 22}, {party: "flood", bytes: 20}}
	for limit, want := range map[int][]int{93: nil, 92: {22}, 50: {22, 21}, 49: {22, 21, 30}, 0: {22, 21, 30, 20}} {
		var closed []int
		for _, victim := range excess(slices.Clone(held), limit) {
			closed = append(closed, victim.bytes)
		}
		if !slices.Equal(closed, want) {
			t.Errorf("under a limit of %d it closes those of %v bytes, not %v", limit, closed, want)
		}
	}
}
