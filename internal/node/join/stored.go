package join

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/bucket/snapshot"
	"tidewater.example/tidewater/internal/node/datadir"
)

// This file takes a state back from the snapshots that shelve.go has stored.

// shelf is a place for snapshots, and its name in the log.
type shelf struct {
	snapshot.Shelf
	name string
}

// shelves returns where the node may have snapshots. It stores new ones on the first. A snapshot is of use only with the
// history after it, so without a bucket it lies in the archive, and shares no file and no volume of its own with the state.
func (n *Node) shelves() (shelves []shelf) {
	if n.bucket.store != nil {
		shelves = append(shelves, shelf{n.bucket.store, "the bucket"})
	}
	if n.Folder.FS != nil {
		shelves = append(shelves, shelf{snapshot.Disk{FS: n.Folder.FS, Dir: n.Folder.ArchiveDir()}, "the archive"})
	}
	return shelves
}

// rootEntryOf returns the entry of this node's history at which a snapshot claims to end.
func (n *Node) rootEntryOf(name snapshot.Name) (*entry.Root, error) {
	stored, err := n.Ledger.Entry(name.Size - 1)
	if err != nil {
		return nil, err
	}
	return name.RootIn(stored)
}

// shelved is a snapshot, and where it is.
type shelved struct {
	snapshot.Stored
	on shelf
}

// usableSnapshots returns the stored snapshots from which a mending node could replay its own history.
func (f *fetch) usableSnapshots(ctx context.Context) (usable []shelved) {
	if f.Following != nil {
		return nil
	}
	after := f.stateSize()
	if holes := f.Ledger.Missing(); len(holes) > 0 {
		after = max(after, holes[len(holes)-1].End)
	}
	for _, on := range f.shelves() {
		stored, _ := snapshot.List(ctx, on) // The next call tries again, and the keeper reports a bucket that is down.
		for _, s := range stored {
			if after < s.Size && s.Size <= f.Ledger.Committed() && !time.Now().Before(f.storedRests[s.Name]) {
				usable = append(usable, shelved{s, on})
			}
		}
	}
	return usable
}

// fromShelf is for a node to which no peer gives a snapshot. It tells whether a stored one is to be installed.
func (f *fetch) fromShelf(ctx context.Context) bool {
	for _, stored := range f.usableSnapshots(ctx) {
		began := time.Now()
		f.Log.Info("fetching a snapshot from "+stored.on.name, "size", stored.Size)
		err := f.installStored(ctx, stored)
		if err == nil || ctx.Err() != nil {
			return err == nil
		}
		f.storedRests[stored.Name] = time.Now().Add(storedRetry + time.Since(began))
		f.Log.Warn("a snapshot in "+stored.on.name+" could not be used", "size", stored.Size, "cause", errors.Join(err, datadir.DiscardIncoming(f.folder)))
	}
	return false
}

func (f *fetch) installStored(ctx context.Context, stored shelved) error {
	base, err := f.Ledger.Base(stored.Size)
	if err != nil {
		return err
	}
	root, err := f.rootEntryOf(stored.Name)
	if err == nil && keptPreface(f.folder.Incoming()) != nil { // It would pass for the proof of this state.
		err = datadir.DiscardIncoming(f.folder)
	}
	if err != nil {
		return err
	}
	var done atomic.Uint64
	var begun sync.Once
	f.snapshot.begin(PhaseSnapshot, 0, nil)
	if err := stored.Download(ctx, stored.on, root, f.folder.Incoming(), func(bytes, total uint64) {
		begun.Do(func() { f.snapshot.begin(PhaseSnapshot, total, done.Load) })
		done.Add(bytes)
	}); err != nil {
		return err
	}
	base.Waypoints = nil // They may have come from the bucket too.
	return datadir.Install(f.folder, base)
}
