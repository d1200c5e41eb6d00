package offload

import (
	"cmp"
	"math"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/bucket"
	"tidewater.example/tidewater/internal/lab/effort"
	"tidewater.example/tidewater/internal/lab/faults/badbucket"
	"tidewater.example/tidewater/internal/node/ledger"
	"tidewater.example/tidewater/internal/node/pack"
)

// outlineOfRelease5 is what 0.5.0 stored for a segment that is all lost: its hash, and the tree's edges at its ends.
func outlineOfRelease5(t *testing.T, l *ledger.Ledger, s ledger.Span) []byte {
	subtrees := slices.Concat(slices.Collect(pack.Cover(0, s.First)), slices.Collect(pack.Cover(s.First, s.End)), slices.Collect(pack.Cover(0, s.End)))
	slices.SortFunc(subtrees, func(a, b pack.Subtree) int { return cmp.Or(a.Level-b.Level, cmp.Compare(a.Index, b.Index)) })
	subtrees = slices.Compact(subtrees)
	b := entry.AppendUint(nil, uint64(len(subtrees)))
	for _, s := range subtrees {
		hash, err := l.Node(s.Level, s.Index)
		must(t, err)
		b = append(entry.AppendUint(entry.AppendUint(b, uint64(s.Level)), s.Index), hash[:]...)
	}
	return b
}

// recoveredAtItsEnd returns a ledger that knows only the edge of another, as a recovery that starts at a state leaves it.
func recoveredAtItsEnd(t *testing.T, old *ledger.Ledger) *ledger.Ledger {
	fs := vfs.NewMem()
	start, err := old.Base(fullPacks*old.SegmentEntries() + 1)
	must(t, err)
	must(t, ledger.Rebase(fs, "ledger", ledger.Tiny(), start))
	l, err := ledger.Open(fs, "ledger", ledger.Tiny())
	must(t, err)
	return l
}

func TestAfterARecoveryALostPackStrandsNoEarlierOne(t *testing.T) {
	effort.Medium(t)
	old := fullLedger(t, math.MaxUint64)
	length := old.SegmentEntries()
	inBucket := func(k *Keeper, loss ledger.Span) {
		k.Ledger.AcceptLoss(loss)
		must(t, New(Config{Ledger: old, Store: k.Store}).keepOutlines(t.Context(), []ledger.Span{loss}))
	}
	ofRelease5 := func(k *Keeper, loss ledger.Span) {
		k.Ledger.AcceptLoss(loss)
		for _, first := range []uint64{loss.First, loss.End - length} {
			must(t, bucket.Outlines.Keep(t.Context(), k.Store.Bucket, first, outlineOfRelease5(t, old, ledger.Span{First: first, End: first + length})))
		}
	}
	inBase := func(k *Keeper, _ ledger.Span) {
		for outline := range ledger.SegmentOutlines(old, k.Ledger.Archived(), ledger.Tiny().SegmentHeight) {
			must(t, k.Ledger.LearnOutline(outline))
		}
	}
	for name, c := range map[string]struct {
		first, end uint64 // of the lost segments
		giveHashes func(*Keeper, ledger.Span)
	}{
		"one pack": {7, 8, inBucket}, "five packs": {1, 6, inBucket}, "five packs, and no vote": {1, 6, inBase},
		"an outline of 0.5.0": {6, 8, ofRelease5}, "an outline of 0.5.0 that needs a later pack's hashes": {1, 2, ofRelease5},
	} {
		t.Run(name, func(t *testing.T) {
			loss := ledger.Span{First: c.first * length, End: c.end * length}
			r := newRigOn(t, recoveredAtItsEnd(t, old), badbucket.Condition{}, func(k *Keeper) {
				k.Recovered, k.KeepBytes = true, 0
				for number := range uint64(fullPacks) {
					if number < c.first || number >= c.end {
						storePacks(t, k, old, old.Segment(number).Span)
					}
				}
				c.giveHashes(k, loss)
			})
			r.await("all the other packs", func() bool { return slices.Equal(r.Ledger.Lacking(), []ledger.Span{loss}) })
		})
	}
}
