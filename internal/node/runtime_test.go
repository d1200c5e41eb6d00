package node

import (
	"log/slog"
	"runtime/debug"
	"testing"

	"tidewater.example/tidewater/internal/node/nodedir"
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

func TestTheHeapsSizeFitsTheOperatorsLimit(t *testing.T) {
	const limit = 200 << 20
	t.Setenv("GOMEMLIMIT", "200MiB")
	t.Setenv("GOGC", "100") // so that this process's setting stays
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(limit))
	n := &node{Options: Options{Log: slog.New(slog.DiscardHandler)}, home: new(nodedir.Node)}
	if n.tuneRuntime(); n.heap.size > limit/2 {
		t.Errorf("the heap is kept at %d bytes", n.heap.size)
	}
}
