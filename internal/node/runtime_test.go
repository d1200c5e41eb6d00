package node

import (
	"testing"

	"tidewater.example/tidewater/internal/node/state"
	"tidewater.example/tidewater/sig"
)

func TestTheHeapGivesWayToAnOldLedgersFilters(t *testing.T) {
	cache, limit := shareMemory(state.DefaultCacheBytes, 1<<40)
	if state.HeapBytes(cache) > 0 {
		t.Skip("the filters lie on the heap")
	}
	if young := heapBeside(limit, cache, 200<<20); young != limit {
		t.Errorf("a young ledger's heap has %d bytes of %d", young, limit)
	}
	const program = 30 << 20
	for _, filters := range []int64{1020e6, 1100e6} { // of 720 million rows, after and before a merge into the base
		if all := filters + state.LeastRowBytes(cache) + sig.WideBytes + heapBeside(limit, cache, filters) + program; all > 2e9 {
			t.Errorf("with %d bytes of filters a node may take %d", filters, all)
		}
	}
	if heapBeside(limit, cache, 4*cache) < limit/2 {
		t.Error("filters leave the heap no room to work")
	}
}
