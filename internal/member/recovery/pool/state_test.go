package pool

import (
	"errors"
	"fmt"
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/internal/node/ledger"
	"tidewater.example/tidewater/merkle"
)

// The lost bundle ends an old segment, so no pack has its hash, and all that segment's other entries depend on it.
func TestABaseCarriesTheHashOfAnOldLoss(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	open := func(start *ledger.Stretch) *ledger.Ledger {
		fs, options := vfs.NewMem(), ledger.Options{Inline: true, SegmentHeight: 10}
		if start != nil {
			check(ledger.Rebase(fs, "ledger", options, start))
		}
		l, err := ledger.Open(fs, "ledger", options)
		check(err)
		t.Cleanup(func() { check(l.Close()) })
		return l
	}
	whole := open(nil)
	for whole.Size() < 4100 {
		data := fmt.Append(nil, "entry ", whole.Size())
		whole.Append([][]byte{data}, []merkle.Hash{merkle.LeafHash(data)})
	}
	check(whole.Adopt())
	start, err := whole.Base(whole.Size())
	check(err)
	survivor, recovered := open(start), open(start)
	for _, left := range []ledger.Span{{End: 992}, {First: 1024, End: start.First}} {
		stretch, err := whole.Extract(left, math.MaxInt)
		check(err)
		proof, err := merkle.ProveConsistency(whole, left.End, start.End())
		check(errors.Join(err, survivor.Fill(stretch, start.End(), proof)))
	}

	from := &State{Start: start, tree: merkle.Prefix{Size: whole.Size(), Root: whole.Root()}, disk: survivor, run: &Run{First: start.First}}
	for stretch, proof := range new(Pool).Earlier(from, math.MaxInt) {
		check(recovered.Fill(stretch, start.End(), proof))
	}
	if _, err := merkle.ProveConsistency(recovered, 992, start.End()); err != nil {
		t.Error("the new node cannot check the pack that ends at the loss:", err)
	}
}
