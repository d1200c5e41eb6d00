package store

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestSortsAsAStableComparisonDoes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, count := range []int{1, fewItems, fewItems + 1, 100, 20_000} {
		var b Batch
		for range count {
			var key []byte
			for range 1 + random.IntN(6) {
				key = append(key, []string{"\x00", "\xff", "a", "a part that is longer than a word"}[random.IntN(4)]...)
			}
			b.Set(key, nil)
		}
		want := slices.Clone(b.items)
		slices.SortStableFunc(want, func(x, y sortItem) int { return bytes.Compare(b.log.key(x.offset), b.log.key(y.offset)) })
		if b.log.sort(b.items, make([]sortItem, count), 0); !slices.EqualFunc(b.items, want, func(x, y sortItem) bool { return x.offset == y.offset }) {
			t.Errorf("%d changes are out of order", count)
		}
	}
}

func TestKeysWithOneHashAreToldApart(t *testing.T) {
	seen := map[uint32][]byte{}
	var first, second []byte
	for i := 0; first == nil; i++ {
		second = scatteredKey(i)
		first, seen[memtableHash(second)] = seen[memtableHash(second)], second
	}
	s := open(t, testConfig(vfs.NewMem()))
	defer s.Close()
	var b Batch
	for i, key := range [][]byte{first, second, first, second, second} {
		b.Set(key, []byte{byte(i)})
	}
	must(t, s.Write(&b, progressAt(1)))
	must(t, s.Load([][]byte{first, second}, func(i int, value []byte) {
		if !bytes.Equal(value, []byte{byte(2 + 2*i)}) {
			t.Errorf("key %d has the value %v", i, value)
		}
	}))
}
