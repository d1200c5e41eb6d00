package bulk

import (
	"context"
	"fmt"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/lab/localnet"
	"tidewater.example/tidewater/internal/lab/localnet/localnettest"
)

func liveHeap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // The second empties the pools.
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// A bill that has been issued and reported needs no memory. Issue holds the list that Read gave until its last window of
// bills, so the test weighs what that list keeps alive.
func TestTheMemoryThatEachIssuedBillKeeps(t *testing.T) {
	const bills, noise = 1000, 256
	carrier := localnettest.Client(t, localnettest.Start(t, localnet.Options{Nodes: 3}), "shipper1")
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	path, sample := filepath.Join(t.TempDir(), "bills"), whole("NUMBER")+"\n"
	var lines strings.Builder
	for i := range bills {
		lines.WriteString(strings.ReplaceAll(sample, "NUMBER", fmt.Sprint("B", i)))
	}
	write(t, path, lines.String())
	items := must(Source{Path: path, Defaults: heldBlank}.Read())
	for item := range Issue(ctx, carrier, items, nil) {
		if item.Err != nil {
			t.Fatal(item.Err)
		}
	}
	withList := liveHeap()
	runtime.KeepAlive(items)
	if each := (withList - liveHeap()) / bills; each > noise {
		t.Errorf("each bill keeps %d bytes of live heap", each)
	} else {
		t.Log(each, "bytes for each bill")
	}
}
