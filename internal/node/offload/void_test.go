package offload

import (
	"slices"
	"sync"
	"testing"

	"tidewater.example/tidewater/internal/bucket"
	"tidewater.example/tidewater/internal/lab/effort"
	"tidewater.example/tidewater/internal/lab/faults/badbucket"
)

// The rig's keeper fills the bucket. The ledger is then recovered from its first 100 entries, and a new node takes the bucket over.
func TestAVoidPackIsNoCopyOfItsSegment(t *testing.T) {
	effort.Medium(t)
	r := newRig(t, badbucket.Condition{})
	r.await("the uploads", func() bool { return r.Status().Packs == fullPacks })
	config := r.Config
	config.Ledger, config.KeepBytes, config.Recovered = fullLedger(t, 100), 0, true
	r = &rig{Keeper: New(config), t: t}
	config.Ledger.UseBucket(r.Store)
	var running sync.WaitGroup
	running.Go(func() { r.Run(t.Context()) })
	t.Cleanup(running.Wait)

	r.await("the new uploads", func() bool { return r.Status().Packs == fullPacks })
	stored, err := bucket.ListPacks(t.Context(), r.Store)
	must(t, err)
	for number := range uint64(fullPacks) {
		if own := r.Ledger.Segment(number).Full; !slices.Contains(stored, own) {
			t.Errorf("the node counts all packs as stored, and the bucket lacks %v", own.Name)
		}
	}
}
