package ledger

import (
	"testing"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/node/pack"
	"tidewater.example/tidewater/merkle"
)

// outlineWith has every subtree of so many segments of height 0, but for those that are inside a hole.
func outlineWith(segments uint64, hole Span) *outline {
	o := &outline{high: pack.Hashes{}}
	for level := range 20 {
		for index := range segments >> level {
			if s := (Subtree{Level: level, Index: index}); s.First() < hole.First || s.End() > hole.End || (Span{s.First(), s.End()}) == hole {
				o.high[s] = merkle.LeafHash(entry.AppendUint([]byte{byte(level)}, index))
			}
		}
	}
	return o
}

func TestStoredRootsLeaveOutOnlyWhatFollowsFromTheRest(t *testing.T) {
	for _, hole := range []Span{{}, {0, 8}, {8, 16}, {20, 24}} {
		o := outlineWith(27, hole)
		encoded, count := o.encodeHigh()
		r := entry.NewReader(encoded[1:])
		stored := readSubtrees(&r)
		if err := r.Finish(rootsName); err != nil || count != len(o.high) || len(stored) > 27+5 {
			t.Fatalf("with the hole %v, %d of %d hashes are stored: %v", hole, len(stored), count, err)
		}
		var follows func(Subtree) bool
		follows = func(s Subtree) bool {
			if hash, ok := stored[s]; ok || s.Level == 0 {
				return ok && hash == o.high[s]
			}
			return follows(Subtree{Level: s.Level - 1, Index: 2 * s.Index}) && follows(Subtree{Level: s.Level - 1, Index: 2*s.Index + 1})
		}
		for s := range o.high {
			if !follows(s) {
				t.Errorf("with the hole %v, %v is lost", hole, s)
			}
		}
	}
}

func BenchmarkEncodeTenYearsOfRoots(b *testing.B) {
	o := outlineWith(77_000, Span{})
	for b.Loop() {
		o.encodeHigh()
	}
}
