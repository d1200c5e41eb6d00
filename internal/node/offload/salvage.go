package offload

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"tidewater.example/tidewater/internal/node/ledger"
	"tidewater.example/tidewater/internal/node/pack"
)

// Some objects are no full pack of the node's archive, and may still have the last copy of its holes. Those are the parts, and a
// pack that reaches past the archive since a recovery has made its end void. The node takes from them what matches its tree.

// salvagePause is how long a segment then rests, if it still has holes. Other sources may bring the hashes that were lacking.
const salvagePause = 5 * time.Minute

// salvageable returns those objects of a segment that reach into a hole. The last comes first, since it helps to prove the others.
func (k *Keeper) salvageable(s ledger.Segment) []pack.Object {
	objects, holes := k.parts.within(s.Span), k.Ledger.Missing()
	if k.Recovered && s.End > k.Ledger.Archived() {
		objects = append(objects, k.inventory.within(s.Span)...)
	}
	slices.SortFunc(objects, func(a, b pack.Object) int { return cmp.Compare(b.Name.End, a.Name.End) })
	return slices.DeleteFunc(objects, func(o pack.Object) bool {
		return !slices.ContainsFunc(holes, func(hole ledger.Span) bool { return hole.First < o.Name.End && o.Name.First < hole.End })
	})
}

// chooseSalvage returns the salvage of a segment, if one is due. It is given the sound full packs of that segment.
func (k *Keeper) chooseSalvage(s ledger.Segment, sound []pack.Object) (j job, due bool) {
	archived := k.Ledger.Archived()
	if !s.Holes || len(sound) > 0 && s.End <= archived || time.Since(k.salvaged[s.First]) < salvagePause {
		return j, false
	}
	objects := k.salvageable(s)
	if len(objects) == 0 || !k.Ledger.CanCheck(ledger.Span{First: s.First, End: min(s.End, archived)}) {
		return j, false
	}
	return job{Segment: s, action: salvage, pack: objects[0]}, true
}

func (k *Keeper) salvage(ctx context.Context, s ledger.Segment, pace func(int) error) error {
	outlines, failed := k.outlinesOf(ctx, s)
	for _, o := range k.salvageable(s) {
		for _, outline := range outlines { // The last object may have brought the hash that one leads to.
			failed = errors.Join(failed, k.Ledger.LearnOutline(outline))
		}
		failed = errors.Join(failed, k.Ledger.Salvage(o, k.Signed, pace))
	}
	return failed
}
