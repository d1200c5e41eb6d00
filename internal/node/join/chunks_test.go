package join

import (
	"fmt"
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/internal/copies"
	"tidewater.example/tidewater/internal/node/ledger"
	"tidewater.example/tidewater/merkle"
)

func TestNumberedChunksAreThoseOfAList(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 300 {
		var spans []copies.Span
		var want []ledger.Span
		for end := uint64(0); random.IntN(5) > 0; {
			first := end + random.Uint64N(20)
			end = first + 1 + random.Uint64N(30)
			for spans = append(spans, copies.Span{First: first, End: end}); first < end; first = want[0].End {
				want = slices.Insert(want, 0, ledger.Span{First: first, End: min(end, first/8*8+8)})
			}
		}
		if got := newChunks(spans, 8).list(); !slices.Equal(got, want) {
			t.Fatalf("%v is cut into %v", spans, got)
		}
	}
}

func TestASourceIsPassedOverOnlyWhereItHoldsNothing(t *testing.T) {
	h := holding{Holding: copies.Holding{Commit: 100, Holes: []copies.Span{{End: 10}, {First: 20, End: 30}, {First: 90, End: 100}}}}
	for before, want := range map[uint64]uint64{5: 0, 10: 0, 11: 11, 20: 20, 25: 20, 30: 20, 31: 31, 95: 90, 200: 90} {
		if got := h.lastMayHold(before); got != want {
			t.Errorf("before %d it may hold up to %d, not %d", before, want, got)
		}
	}
}

// lacking returns two nodes that have both lost so many entries, and hold only the next.
func lacking(t testing.TB, entries uint64, options ledger.Options) *Node {
	fs, s := vfs.NewMem(), &ledger.Stretch{First: entries, Edge: make([]merkle.Hash, bits.OnesCount64(entries)), Entries: [][]byte{{1}}}
	must(t, ledger.Rebase(fs, "ledger", options, s))
	l, err := ledger.Open(fs, "ledger", options)
	must(t, err)
	t.Cleanup(func() { must(t, l.Close()) })
	source, _ := newSource(t, 1)
	source.Ledger = l
	return &Node{Ledger: l, Log: source.Log, Lineage: source.Lineage, Peers: newNetwork(t, source, map[string]quirks{"a": {}, "b": {}})}
}

func TestAPassOverAHoleThatNobodyCanFillIsShort(t *testing.T) {
	const chunks = 1 << 16
	n := lacking(t, chunks<<7, ledger.Options{Inline: true, BundleHeight: 2, PageHeight: 4, SegmentHeight: 7})
	if allocations := testing.AllocsPerRun(1, func() { must(t, n.fillPass(t.Context(), 1)) }); allocations > chunks {
		t.Errorf("a pass over %d chunks makes %.0f allocations", chunks, allocations)
	}
}

func BenchmarkPassOverAHole(b *testing.B) {
	for _, billions := range []uint64{2, 20} {
		n := lacking(b, billions*1e9, ledger.Options{Inline: true})
		b.Run(fmt.Sprint(billions, " billion entries"), func(b *testing.B) {
			for b.Loop() {
				must(b, n.fillPass(b.Context(), 1))
			}
		})
	}
}
