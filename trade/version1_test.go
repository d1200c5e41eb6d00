package trade_test

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"testing"

	"tidewater.example/tidewater/internal/lab/effort"
	"tidewater.example/tidewater/trade"
)

// The digest comes from the last release that knew only version 1, given these very writes. It covers which of them are
// saved, and every row and index row. If it changes, old ledgers no longer replay, or else run.draw has
// changed: then take it again from that release.
func TestVersion1LeavesTheBytesThatItAlwaysHas(t *testing.T) {
	effort.Long(t)
	const released = "b5b24ab270f9e5967139917680f626f8014eeb94d0404082d04f53a6e57783ec"
	digest := sha256.New()
	for seed := range uint64(150) {
		r := newRun(t, seed, 1, map[string]int{})
		r.onlyVersion1 = true
		for range 2000 {
			before := r.world.position
			r.step()
			if fmt.Fprintln(digest, r.world.position); r.world.position == before {
				continue
			}
			for _, key := range slices.Sorted(maps.Keys(r.world.rows)) {
				fmt.Fprintf(digest, "%x %x\n", key, r.world.rows[key])
				trade.Index([]byte(key), r.world.rows[key], func(indexKey []byte) { fmt.Fprintf(digest, "%x\n", indexKey) })
			}
		}
	}
	if got := fmt.Sprintf("%x", digest.Sum(nil)); got != released {
		t.Errorf("the digest is %s, and the release's is %s", got, released)
	}
}
