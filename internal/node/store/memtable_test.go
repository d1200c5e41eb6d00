package store

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestSortsAsAStableComparisonDoes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, count := range []int{1, 12, 13, 100, 20_000} {
		var b Batch
		for range count {
			var key []byte
			for range 1 + random.IntN(6) {
				key = append(key, []string{"\x00", "\xff", "a", "a part that is longer than a word"}[random.IntN(4)]...)
			}
			b.Set(key, nil)
		}
		want := slices.Clone(b.offsets)
		slices.SortStableFunc(want, func(x, y uint32) int { return bytes.Compare(b.log.key(x), b.log.key(y)) })
		if b.log.sort(b.offsets, make([]uint32, count), 0); !slices.Equal(b.offsets, want) {
			t.Errorf("%d changes are out of order", count)
		}
	}
}
