package offload

import (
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

// sequelPause is how long a sequel counts as stored before it is read back again.
const sequelPause = 10 * time.Minute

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

// sequel is made once, since its certificate may be the newest, which every commit replaces.
type sequel struct {
	stretch *ledger.Stretch
	keptAt  time.Time
}

// keepSequel stores a sequel, and reads it back. If the node lacks those entries, the pack is still worth having, and keepSequels tries again.
func (k *Keeper) keepSequel(ctx context.Context, end uint64, s *sequel) (err error) {
	if s.stretch == nil {
		if s.stretch, err = k.sequelOf(end); errors.Is(err, ledger.ErrMissing) {
			return nil
		}
	}
	if err == nil && len(s.stretch.Entries) > 0 {
		err = bucket.Sequels.Keep(ctx, k.Store.Bucket, end, s.stretch.Append(nil))
	}
	if err == nil {
		s.keptAt = time.Now()
	}
	return err
}

// keepSequels sees to the packs from which no other goes on, until ctx ends. An earlier release may have uploaded them, or an operator copied them.
func (k *Keeper) keepSequels(ctx context.Context) {
	sequels, failing := map[uint64]sequel{}, false
	for wake.Sleep(ctx, time.Second) {
		ends := k.looseEnds()
		maps.DeleteFunc(sequels, func(end uint64, _ sequel) bool { return !slices.Contains(ends, end) })
		for _, end := range ends {
			s := sequels[end]
			if time.Since(s.keptAt) < sequelPause || !k.isWorking() {
				continue
			}
			err := k.keepSequel(ctx, end, &s)
			if err != nil && !failing && ctx.Err() == nil {
				k.Log.Warn("the entries that follow a pack could not be uploaded, and the node will try again", "position", end, "cause", err)
			}
			if sequels[end], failing = s, err != nil; failing {
				wake.Sleep(ctx, probePause)
			}
		}
	}
}

// looseEnds returns where the bucket's runs of packs end. Packs that reach past the archive may be void, and do not count.
func (k *Keeper) looseEnds() []uint64 {
	all := ledger.Span{End: k.Ledger.Archived()}
	return bucket.LooseEnds(append(k.inventory.within(all), k.parts.within(all)...), all.End)
}
