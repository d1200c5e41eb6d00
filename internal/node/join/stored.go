package join

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/bucket/snapshot"
	"tidewater.example/tidewater/internal/node/datadir"
	"tidewater.example/tidewater/internal/wake"
)

// Past a lost range no replay can make the state again, so a node then stores a snapshot in its bucket. It may also
// store one at intervals, for auditors.

const (
	storedPoll  = time.Second
	storedRetry = 10 * time.Second
	// An upload is given up after so many failures, since its pin takes ever more room.
	maxUploadFailures = 100
)

// storeSnapshots stores each snapshot that is due, until ctx ends.
func (n *Node) storeSnapshots(ctx context.Context) {
	var newest snapshot.Name
	for pause, failing := storedPoll, false; wake.Sleep(ctx, pause); {
		if pause = storedPoll; n.isRetired(n.Name) || n.Following == nil || !n.Following() || !n.isOutdated(newest) {
			continue
		}
		stored, err := snapshot.List(ctx, n.bucket.store)
		if len(stored) > 0 {
			newest = stored[0].Name
		}
		if err == nil && n.isOutdated(newest) {
			err = n.storeSnapshot(ctx)
			pause = storedRetry // A bucket may be slow to list it.
		}
		if err != nil && !failing && ctx.Err() == nil {
			n.Log.Warn("a snapshot could not be stored in the bucket, and the node will try again", "cause", err)
		}
		if failing = err != nil; failing {
			pause = storedRetry
		}
	}
}

func (n *Node) isOutdated(stored snapshot.Name) bool {
	view := n.State.View()
	defer view.Release()
	if every := n.bucket.snapshotEvery; every > 0 && stored.Time.Add(every) <= view.Time() {
		return true
	}
	lost := n.Ledger.Accepted()
	return len(lost) > 0 && stored.Size <= lost[len(lost)-1].End
}

func (n *Node) storeSnapshot(ctx context.Context) error {
	size := n.stateSize()
	for slices.Max(append(n.State.Snapshots(), 0)) < size {
		if n.State.Pin(); !wake.Sleep(ctx, storedPoll) {
			return ctx.Err()
		}
	}
	size = slices.Max(append(n.State.Snapshots(), size))
	root, err := n.rootEntryBefore(size)
	if err != nil {
		return err
	}
	rows, err := n.State.OpenSnapshot(size)
	if err != nil {
		return err
	}
	defer rows.Close()
	upload := snapshot.NewUpload(rows, size, root.Time)
	for failures := 0; ; failures++ {
		err := upload.Continue(ctx, n.bucket.store.Bucket, func(bytes int) { n.yield(ctx, bytes) })
		if err == nil {
			n.Log.Info("a snapshot has been stored in the bucket", "size", size)
		}
		if err == nil || failures == maxUploadFailures || !wake.Sleep(ctx, storedRetry) {
			return err
		}
	}
}

func (n *Node) rootEntryBefore(size uint64) (*entry.Root, error) {
	stored, err := n.Ledger.Entry(size - 1)
	if err != nil {
		return nil, err
	}
	return entry.ParseRoot(stored)
}

// usableSnapshots returns the stored snapshots from which a mending node could replay its own history.
func (f *fetch) usableSnapshots(ctx context.Context) []snapshot.Stored {
	if f.bucket.store == nil || f.Following != nil {
		return nil
	}
	after := f.stateSize()
	if holes := f.Ledger.Missing(); len(holes) > 0 {
		after = max(after, holes[len(holes)-1].End)
	}
	stored, _ := snapshot.List(ctx, f.bucket.store) // The keeper reports a bucket that is down.
	return slices.DeleteFunc(stored, func(s snapshot.Stored) bool {
		return s.Size <= after || s.Size > f.Ledger.Committed() || time.Now().Before(f.storedRests[s.Name])
	})
}

// fromBucket is for a node to which no peer gives a snapshot. It tells whether one from the bucket is to be installed.
func (f *fetch) fromBucket(ctx context.Context) bool {
	for _, stored := range f.usableSnapshots(ctx) {
		began := time.Now()
		f.Log.Info("fetching a snapshot from the bucket", "size", stored.Size)
		err := f.installStored(ctx, stored)
		if err == nil || ctx.Err() != nil {
			return err == nil
		}
		f.storedRests[stored.Name] = time.Now().Add(storedRetry + time.Since(began))
		f.Log.Warn("a snapshot in the bucket could not be used", "size", stored.Size, "cause", errors.Join(err, datadir.DiscardIncoming(f.folder)))
	}
	return false
}

func (f *fetch) installStored(ctx context.Context, stored snapshot.Stored) error {
	base, err := f.Ledger.Base(stored.Size)
	if err != nil {
		return err
	}
	root, err := f.rootEntryBefore(stored.Size)
	if err == nil && keptPreface(f.folder.Incoming()) != nil { // It would pass for the proof of this state.
		err = datadir.DiscardIncoming(f.folder)
	}
	if err != nil {
		return err
	}
	var done atomic.Uint64
	var begun sync.Once
	f.snapshot.begin(PhaseSnapshot, 0, nil)
	if err := stored.Download(ctx, f.bucket.store, root, f.folder.Incoming(), func(bytes, total uint64) {
		begun.Do(func() { f.snapshot.begin(PhaseSnapshot, total, done.Load) })
		done.Add(bytes)
	}); err != nil {
		return err
	}
	base.Waypoints = nil // They may have come from the bucket too.
	return datadir.Install(f.folder, base)
}
