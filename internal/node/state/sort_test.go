package state

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestSortAgreesWithTheStandardLibrary(t *testing.T) {
	forSeeds(t, func(t *testing.T, random *rand.Rand) {
		for range 50 {
			rows := make([]Row, random.IntN(1+random.IntN(5000)))
			for i := range rows {
				for range random.IntN(8) {
					rows[i].Key = append(rows[i].Key, [...]string{"\x00", "\xff", "a", "shared prefix"}[random.IntN(4)]...)
				}
			}
			want := slices.SortedFunc(slices.Values(rows), func(a, b Row) int { return bytes.Compare(a.Key, b.Key) })
			sortRows(rows, make([]Row, len(rows)), 0)
			if !slices.EqualFunc(rows, want, func(a, b Row) bool { return bytes.Equal(a.Key, b.Key) }) {
				t.Fatalf("%d keys are in the wrong order", len(rows))
			}
		}
	})
}
