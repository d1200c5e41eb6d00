package offload

import (
	"bytes"
	"math"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/internal/bucket"
	"tidewater.example/tidewater/internal/lab/faults/badbucket"
	"tidewater.example/tidewater/internal/node/ledger"
	"tidewater.example/tidewater/merkle"
)

// A recovery has kept baseSize entries, and its base starts at a state of startSize.
const startSize, baseSize = 86, 89

// takeOver starts a node of the recovered ledger, which has grown to a size, on a bucket with some packs of the old ledger.
func takeOver(t *testing.T, size uint64, packs ...ledger.Span) *rig {
	fs, old, recovered := vfs.NewMem(), fullLedger(t, math.MaxUint64), fullLedger(t, baseSize)
	start, err := recovered.Base(startSize)
	must(t, err)
	must(t, ledger.Rebase(fs, "ledger", ledger.Tiny(), start))
	l, err := ledger.Open(fs, "ledger", ledger.Tiny())
	must(t, err)
	t.Cleanup(func() { must(t, l.Close()) })
	for l.Size() < size {
		data, err := recovered.Entry(l.Size())
		must(t, err)
		l.Append([][]byte{data}, []merkle.Hash{merkle.LeafHash(data)})
	}
	must(t, l.Adopt())
	return newRigOn(t, l, badbucket.Condition{}, func(k *Keeper) {
		k.Recovered, k.KeepBytes = true, 0
		storePacks(t, k, old, packs...)
	})
}

func storePacks(t *testing.T, k *Keeper, of *ledger.Ledger, packs ...ledger.Span) {
	for _, span := range packs {
		var data bytes.Buffer
		name, err := of.WritePack(&data, span, func(int) error { return nil })
		must(t, err)
		must(t, k.Store.Write(t.Context(), bucket.PackKey(name), &data, int64(data.Len())))
	}
}

func TestKeptEntriesComeBackFromAVoidPack(t *testing.T) {
	for name, c := range map[string]struct{ size, packEnd uint64 }{
		"whose segment has yet to end": {baseSize, 96}, "whose segment has ended": {130, 96}, "that is short": {baseSize, 92},
	} {
		t.Run(name, func(t *testing.T) {
			r := takeOver(t, c.size, ledger.Span{First: 64, End: c.packEnd})
			r.await("the kept entries", func() bool { return slices.Equal(r.Ledger.Lacking(), []ledger.Span{{End: 64}}) })
			want, err := fullLedger(t, baseSize).Read(64, c.size, math.MaxInt)
			must(t, err)
			if got, err := r.Ledger.Read(64, c.size, math.MaxInt); err != nil || !slices.EqualFunc(got, want, bytes.Equal) {
				t.Errorf("the node has %q (%v)", got, err)
			}
		})
	}
}

func TestPartsComeBackFromABucket(t *testing.T) {
	r := takeOver(t, baseSize, ledger.Span{End: 12}, ledger.Span{First: 16, End: 32}, ledger.Span{First: 32, End: 64}, ledger.Span{First: 64, End: 88})
	r.await("the entries after the loss", func() bool {
		missing := r.Ledger.Missing()
		return missing[len(missing)-1].End == 16
	})
	r.stop()
	loss := ledger.Span{First: 12, End: 16}
	for _, sharedUntil := range []uint64{0, math.MaxUint64} { // One outline is void.
		old := New(Config{Ledger: fullLedger(t, sharedUntil), Store: r.Store})
		must(t, old.keepOutlines(t.Context(), []ledger.Span{loss}))
	}
	must(t, r.salvage(t.Context(), r.Ledger.Segment(0), func(int) error { return nil }))
	if lacking := r.Ledger.Lacking(); !slices.Equal(lacking, []ledger.Span{loss}) {
		t.Errorf("the node lacks %v", lacking)
	}
}
