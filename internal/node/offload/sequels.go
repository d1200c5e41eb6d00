package offload

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/bucket"
	"tidewater.example/tidewater/internal/node/ledger"
	"tidewater.example/tidewater/internal/wake"
)

// A pack ends at a fixed position, which may be within a request. Its signature covers all its writes, so a recovery can keep
// none of them without the rest. So each pack's sequel goes into the bucket before the pack does. See
// journal/bugs/recovery/request-cut-by-a-packs-end.md.

// A sequel is read back again after sequelPause, or after retryPause if that or its upload has failed.
const sequelPause, retryPause = 10 * time.Minute, 30 * time.Second

// sequelOf returns the entries from a pack's end up to the next certificate or, if that is far, the rest of the pack's last request.
func (k *Keeper) sequelOf(end uint64) (*ledger.Stretch, error) {
	if c := k.Ledger.Waypoint(end); c != nil && c.Size <= end+certifiedWithin {
		if s, err := k.Ledger.Extract(ledger.Span{First: end, End: c.Size}, math.MaxInt); err == nil && s.End() == c.Size {
			s.Waypoints = []*entry.Certificate{c}
			return s, nil
		}
	}
	limit := min(end+entry.MaxWrites, k.Ledger.Committed())
	s, err := k.Ledger.Extract(ledger.Span{First: end, End: limit}, math.MaxInt)
	if err != nil {
		return nil, err
	}
	for i, e := range s.Entries {
		if entry.UnitLength(e) > 0 {
			s.Entries, s.Waypoints = s.Entries[:i], nil
			return s, nil
		}
	}
	return nil, ledger.ErrMissing // Committed entries end with a root entry, so this is a hole.
}

// storeSequel stores a sequel, and reads it back.
func (k *Keeper) storeSequel(ctx context.Context, end uint64) error {
	s, err := k.sequelOf(end)
	if err != nil || len(s.Entries) == 0 {
		return err
	}
	return bucket.Sequels.Keep(ctx, k.Store.Bucket, end, s.Append(nil))
}

// keepSequel stores a sequel unless the bucket has one of this history. Those of other nodes and other times end elsewhere, and serve as well.
func (k *Keeper) keepSequel(ctx context.Context, end uint64) error {
	listed, err := bucket.Sequels.List(ctx, k.Store)
	if err != nil {
		return err
	}
	for _, o := range slices.DeleteFunc(listed, func(o bucket.Supplement) bool { return o.Position != end }) {
		data, err := o.Read(ctx, k.Store)
		if err != nil && !errors.Is(err, bucket.ErrDamaged) {
			return err
		}
		stored := ledger.ReadStretch(new(entry.NewReader(data)))
		own, err := k.Ledger.Extract(ledger.Span{First: end, End: end + uint64(len(stored.Entries))}, math.MaxInt)
		if err == nil && len(own.Entries) > 0 && slices.EqualFunc(own.Entries, stored.Entries, bytes.Equal) {
			return nil
		}
	}
	return k.storeSequel(ctx, end)
}

// keepSequels sees to the packs from which no other goes on, until ctx ends. An earlier release may have uploaded them, or an operator copied them.
func (k *Keeper) keepSequels(ctx context.Context) {
	due, failing := map[uint64]time.Time{}, false
	for wake.Sleep(ctx, time.Second) {
		maps.DeleteFunc(due, func(_ uint64, at time.Time) bool { return time.Now().After(at) })
		for _, end := range k.looseEnds() {
			if _, rests := due[end]; rests || !k.isWorking() {
				continue
			}
			err := k.keepSequel(ctx, end)
			if err != nil && !failing && ctx.Err() == nil && !errors.Is(err, ledger.ErrMissing) {
				k.Log.Warn("the entries that follow a pack could not be stored in the bucket, and the node will try again", "position", end, "cause", err)
			}
			if due[end], failing = time.Now().Add(sequelPause), err != nil; failing {
				due[end] = time.Now().Add(retryPause)
			}
		}
	}
}

// looseEnds returns where the bucket's runs of packs end. Packs that reach past the archive may be void, and do not count.
func (k *Keeper) looseEnds() []uint64 {
	all := ledger.Span{End: k.Ledger.Archived()}
	return bucket.LooseEnds(append(k.inventory.within(all), k.parts.within(all)...), all.End)
}
