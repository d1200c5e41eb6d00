package offload

import (
	"context"
	"errors"

	"tidewater.example/tidewater/internal/bucket"
	"tidewater.example/tidewater/internal/node/ledger"
	"tidewater.example/tidewater/internal/node/pack"
)

const (
	// A remote pack counts as lost once so many readings in a row have failed while the bucket answered its probes.
	maxRechecks = 5
	// A job's bytes count as one part in cheaper of as many that a peer is sent, since a pack passes four times on its way out.
	cheaper = 4
)

// action is worded to follow "a pack could not be".
type action string

const (
	upload   action = "uploaded"
	rely     action = "read back from the bucket"
	recheck  action = "read from the bucket"
	compare  action = "compared with the ledger"
	restore  action = "copied from the bucket"
	takeBack action = "taken back from the bucket"
	salvage  action = "searched for missing entries"
)

// job is one step for one segment.
type job struct {
	ledger.Segment
	action action
	pack   pack.Object
	failed int // how many of the segment's jobs have failed in a row
}

func (k *Keeper) do(ctx context.Context, j job) (err error) {
	pace := func(bytes int) error {
		k.Yield(ctx, bytes/cheaper)
		return ctx.Err()
	}
	if j.action == upload {
		// If the node lacks the next entries, the pack is still worth having, and keepSequels tries again.
		if err := k.storeSequel(ctx, j.pack.Name.End); err != nil && !errors.Is(err, ledger.ErrMissing) {
			return err
		}
	}
	if j.action == salvage {
		return k.salvage(ctx, j.Segment, pace)
	} else if k.isShort(j.pack) {
		return k.uploadPart(ctx, ledger.Span{First: j.pack.Name.First, End: j.pack.Name.End}, pace)
	}
	switch j.action {
	case upload:
		err = k.upload(ctx, j, pace)
	case restore:
		err = k.Ledger.Restore(j.pack, k.Signed, pace)
	case takeBack:
		err = k.Ledger.TakeBack(j.pack, k.Signed, pace)
	case rely:
		err = k.Ledger.Rely(j.pack, func() bool { return k.mayRely(j.Segment) }, pace)
	case compare: // Two histories that have parted differ in their last entries.
		err = k.Ledger.CheckRemote(j.pack, ledger.Span{First: j.End - k.Ledger.BundleEntries(), End: j.End}, pace)
	case recheck:
		err = k.Ledger.Rely(j.pack, func() bool { return false }, pace)
	}
	damaged := errors.Is(err, ledger.ErrRemoteDamaged)
	unreadable := err != nil && j.failed+1 >= maxRechecks && ctx.Err() == nil && !errors.Is(err, ledger.ErrBucketDown)
	if j.action == recheck && (damaged || unreadable) {
		k.release(j.Segment, true)
	}
	if damaged || unreadable && j.action != upload {
		k.inventory.note(j.pack, true)
	} else if err == nil && j.action != restore {
		k.inventory.note(j.pack, false)
	}
	if j.action == compare && damaged { // A void pack is no failure. The upload follows.
		return nil
	}
	return err
}

func (k *Keeper) upload(ctx context.Context, j job, pace func(int) error) error {
	contents, err := k.Ledger.OpenPack(j.pack.Name, pace)
	if err != nil {
		return err
	}
	if err := k.Store.Write(ctx, bucket.PackKey(j.pack.Name), contents, j.pack.Size); err != nil {
		return err
	}
	return k.Ledger.CheckRemote(j.pack, j.Span, pace)
}
