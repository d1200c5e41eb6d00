package offload

import (
	"context"
	"errors"
	"slices"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/bucket"
	"tidewater.example/tidewater/internal/node/ledger"
	"tidewater.example/tidewater/internal/wake"
)

// Past an accepted loss, a recovery from the bucket needs two things that no part can hold. One is the snapshot's certificate,
// whose bundle never fills on an idle ledger. The other is the hashes of the lost range, for the proofs of the entries beside it.

// The supplements are stored when the snapshot or the holes change, and are read again after supplementsRest.
const supplementsRest, supplementsRetry = time.Minute, 2 * time.Second

// keepSupplements works until ctx ends.
func (k *Keeper) keepSupplements(ctx context.Context) {
	var (
		shelved uint64
		lacking []ledger.Span
		due     time.Time
		failed  error
	)
	for wake.Sleep(ctx, planPause) {
		if len(k.Ledger.Accepted()) == 0 || !k.isWorking() {
			continue
		}
		size, holes := k.Shelved(), k.lostSpans()
		if size == shelved && slices.Equal(holes, lacking) && time.Now().Before(due) {
			continue
		}
		err := errors.Join(k.keepTail(ctx, size), k.keepOutlines(ctx, holes))
		if err != nil && failed == nil && ctx.Err() == nil {
			k.Log.Warn("what a recovery needs past the accepted loss could not be stored, and the node will try again", "cause", err)
		}
		if shelved, lacking, failed, due = size, holes, err, time.Now().Add(supplementsRest); err != nil {
			due = time.Now().Add(supplementsRetry)
		}
	}
}

// lostSpans returns the holes that have an accepted loss in them. It does not touch the disk.
func (k *Keeper) lostSpans() []ledger.Span {
	return slices.DeleteFunc(slices.Clone(k.Ledger.Missing()), func(hole ledger.Span) bool {
		return !slices.ContainsFunc(k.Ledger.Accepted(), func(l ledger.Span) bool { return l.First < hole.End && hole.First < l.End })
	})
}

// keepTail stores the first certificate that covers a snapshot, with the entries of its bundle. The parts have those before.
func (k *Keeper) keepTail(ctx context.Context, size uint64) error {
	if size == 0 {
		return nil
	} else if k.tail.of != size {
		certificate := k.Ledger.Waypoint(size - 1)
		if certificate == nil {
			return errors.New("no certificate covers the snapshot yet")
		} else if certificate.Size > size+certifiedWithin { // A dropped pack has an earlier one, and no part leads up to this.
			return nil
		}
		stretch, err := k.Ledger.Base(certificate.Size)
		if err != nil {
			return err
		}
		stretch.Waypoints = []*entry.Certificate{certificate}
		k.tail = tail{size, stretch.Append(nil)}
	}
	return bucket.Tails.Keep(ctx, k.Store.Bucket, size, k.tail.contents)
}

// tail is made once for each snapshot, since its certificate may be the newest, which every commit replaces.
type tail struct {
	of       uint64
	contents []byte
}

// keepOutlines serves the segments in which the holes begin and end. Those between have no entries left.
func (k *Keeper) keepOutlines(ctx context.Context, holes []ledger.Span) error {
	length := k.Ledger.SegmentEntries()
	for _, hole := range holes {
		for _, first := range slices.Compact([]uint64{hole.First / length * length, (hole.End - 1) / length * length}) {
			outline := k.Ledger.OutlineAround(ledger.Span{First: max(hole.First, first), End: min(hole.End, first+length)})
			if err := bucket.Outlines.Keep(ctx, k.Store.Bucket, first, outline); err != nil {
				return err
			}
		}
	}
	return nil
}

// outlinesOf returns the sound outlines that the bucket has for a segment. They may be void.
func (k *Keeper) outlinesOf(ctx context.Context, s ledger.Segment) (outlines [][]byte, failed error) {
	listed, failed := bucket.Outlines.List(ctx, k.Store)
	for _, o := range listed {
		if o.Position != s.First {
			continue
		} else if outline, err := o.Read(ctx, k.Store); err == nil {
			outlines = append(outlines, outline)
		} else if !errors.Is(err, bucket.ErrDamaged) {
			failed = errors.Join(failed, err)
		}
	}
	return outlines, failed
}
