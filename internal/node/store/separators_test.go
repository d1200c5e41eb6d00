package store

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

// The keys have two letters, so they share long prefixes and often tie in the digits.
func TestSeparatorsAgreeWithABisection(t *testing.T) {
	random := rand.New(rand.NewPCG(7, 7))
	for range 300 {
		prefix := strings.Repeat("p", random.IntN(12))
		word := func() string {
			b := []byte(prefix[:max(len(prefix)-random.IntN(400)/399, 0)] + "k")
			for range random.IntN(14) {
				b = append(b, "\x00\x00\x00z"[random.IntN(4)])
			}
			return string(b)
		}
		keys := make([]string, 1+random.IntN(400))
		for i := range keys {
			keys[i] = word()
		}
		slices.Sort(keys)
		keys = slices.Compact(keys)
		var w separatorWriter
		starts := []int{0}
		for i, key := range keys {
			starts = append(starts, starts[i]+1+random.IntN(100)/99)
			w.add([]byte(key), starts[i], starts[i+1]-starts[i])
		}
		f, ok := parseSeparators(w.appendTo(nil))
		for _, key := range append([]string{"", "a", "q", prefix, word(), word(), word(), word()}, keys...) {
			block, equal := slices.BinarySearch(keys, key)
			if !equal {
				block = max(block-1, 0)
			}
			if page, pages := f.find([]byte(key)); !ok || page != starts[block] || page+pages != starts[block+1] {
				t.Fatalf("%q is in block %d at page %d, not in %d pages from %d", key, block, starts[block], pages, page)
			}
		}
	}
}
