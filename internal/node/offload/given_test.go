package offload

import (
	"math"
	"slices"
	"testing"

	"tidewater.example/tidewater/internal/copies"
	"tidewater.example/tidewater/internal/lab/effort"
	"tidewater.example/tidewater/internal/lab/faults/badbucket"
)

func TestAPackIsGivenOnlyIfAllOfItIsSound(t *testing.T) {
	effort.Medium(t)
	r := newRig(t, badbucket.Condition{})
	r.othersHold.Store(math.MaxUint64)
	r.settleAt(fullPacks)
	r.await("an empty disk", func() bool { return slices.Equal(r.Ledger.OnlyRemote(), r.Ledger.Remote()) })
	r.stop()
	r.bucket.Flip(r.bucket.Packs()[2], 0)
	r.bucket.Lose(r.bucket.Packs()[5])
	given, err := Given(t.Context(), r.Ledger, r.Store.Bucket)
	if err != nil || !slices.Equal(given, []copies.Span{{End: 2 * 32}, {First: 3 * 32, End: 5 * 32}, {First: 6 * 32, End: fullPacks * 32}}) {
		t.Errorf("with a damaged and a lost pack, the bucket is said to give %v (%v)", given, err)
	}
	r.bucket.Impose(badbucket.Condition{Drop: 1})
	if given, err := Given(t.Context(), r.Ledger, r.Store.Bucket); len(given) > 0 || err == nil {
		t.Errorf("a dead bucket is said to give %v (%v)", given, err)
	}
}
