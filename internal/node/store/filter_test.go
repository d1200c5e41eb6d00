package store

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestFiltersAdmitTheirKeysAndFewOthers(t *testing.T) {
	const probes = 400_000
	random := rand.New(rand.NewPCG(8, 8))
	for _, count := range []int{1, 2, 3, 100, 50_000} {
		hashes := make([]uint64, count)
		for i := range hashes {
			hashes[i] = random.Uint64()
		}
		hashes = append(hashes, hashes[0]) // two keys may have one hash
		narrow, err := appendFilter[uint8](nil, slices.Clone(hashes))
		must(t, err)
		wide, err := appendFilter[uint16](nil, slices.Clone(hashes))
		must(t, err)
		for oneIn, b := range map[int][]byte{220: narrow, 20_000: wide} {
			f, ok := parseFilter(b)
			if !ok || slices.ContainsFunc(hashes, func(hash uint64) bool { return !f.admits(hash) }) {
				t.Fatalf("a filter of %d keys has lost one", count)
			}
			for _, slot := range f.appendSlots(nil, hashes[0]) {
				if *slot++; f.admits(hashes[0]) {
					t.Errorf("a filter of %d keys does not read a slot that is fetched for it", count)
				}
				*slot--
			}
			wrong := 0
			for range probes {
				if f.admits(random.Uint64()) {
					wrong++
				}
			}
			if wrong > probes/oneIn {
				t.Errorf("a filter of %d keys admits %d of %d others, more than one in %d", count, wrong, probes, oneIn)
			}
		}
	}
}
