package state

import (
	"errors"
	"fmt"
	"io/fs"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater.example/tidewater/internal/node/disk"
	rowstore "tidewater.example/tidewater/internal/node/store"
)

// The folders of release 0.1.0 inside Config.Dir. It kept its rows and its snapshots in Pebble.
const (
	releasedFolder = "rows"
	releasedPins   = "pins"
	// releasedTrash is the rows while they are removed.
	releasedTrash = "rows.old"
	// outdatedFolder is the store of a later release, after the node went back to 0.1.0 and that got further.
	outdatedFolder = "store.old"
	// Releases 0.2.0 and 0.3.0 could prepare their store under these names. It is not used.
	earlyFolder, earlyLock = "early", "early.lock"
)

// HasReleased tells whether the folder has a store of release 0.1.0, which Open would take away.
func HasReleased(c Config) bool {
	_, err := c.FS.Stat(c.FS.PathJoin(c.Dir, releasedFolder))
	return err == nil
}

// migrate imports a store of release 0.1.0, if there is one. It returns the names that are left to remove, which takes
// long and need not hold up the start.
//
// It only reads the old store until the new one is synced, has the same digest and is in its place. So after a
// crash it goes on with the ranges that are left.
func migrate(c Config) (leftovers []string, err error) {
	names, err := c.FS.List(c.Dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	has := map[string]bool{}
	for _, name := range names {
		has[name] = true
	}
	if has[releasedFolder] && has[storeFolder] {
		outdated, err := setAsideIfOutdated(c)
		if err != nil {
			return nil, err
		}
		has[storeFolder], has[outdatedFolder] = !outdated, has[outdatedFolder] || outdated
	}
	if has[releasedFolder] && !has[storeFolder] {
		err := importReleased(c)
		if errors.Is(err, ErrDamaged) && has[outdatedFolder] { // An old state is better than none.
			err = c.FS.Rename(c.path(outdatedFolder), c.path(storeFolder))
		}
		if err != nil {
			return nil, fmt.Errorf("migrating the store of release 0.1.0, which is unchanged: %w", err)
		}
	}
	if has[releasedFolder] {
		// The sync is for a run that was killed just after it had moved the new store into its place.
		if err := errors.Join(disk.SyncDir(c.FS, c.Dir), c.FS.RemoveAll(c.path(releasedTrash))); err != nil {
			return nil, err
		}
		if err := c.FS.Rename(c.path(releasedFolder), c.path(releasedTrash)); err != nil {
			return nil, err
		}
		has[releasedTrash] = true
	}
	leftovers = slices.DeleteFunc([]string{releasedPins, releasedTrash, outdatedFolder, earlyFolder, earlyLock}, func(name string) bool { return !has[name] })
	if len(leftovers) == 0 && !has[importFolder] {
		return nil, nil
	}
	if err := disk.SyncDir(c.FS, c.Dir); err != nil {
		return nil, err
	}
	return leftovers, c.FS.RemoveAll(c.path(importFolder))
}

// setAsideIfOutdated is for a folder with both stores. They are equal if a migration was cut short at its end.
// The old release's is ahead if that has run since.
func setAsideIfOutdated(c Config) (outdated bool, err error) {
	released, err := c.releasedProgress()
	if errors.Is(err, ErrDamaged) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	own, _ := c.storedProgress() // one that cannot be read is at 0
	if released.size <= own.size {
		return false, nil
	}
	if err := c.FS.RemoveAll(c.path(outdatedFolder)); err != nil {
		return false, err
	}
	if err := c.FS.Rename(c.path(storeFolder), c.path(outdatedFolder)); err != nil {
		return false, err
	}
	return true, disk.SyncDir(c.FS, c.Dir)
}

// OfOtherLedger tells whether a store in the folder, of any release, is another ledger's. It changes none, and
// leaves one that it cannot read to Open.
func OfOtherLedger(config Config) bool {
	c := config.withDefaults()
	other := func(at progress, err error) bool { return err == nil && at.size > 0 && at.ledger != c.Genesis.ID() }
	return other(c.storedProgress()) || HasReleased(c) && other(c.releasedProgress())
}

// releasedProgress reads how far the store of release 0.1.0 is.
func (c Config) releasedProgress() (progress, error) {
	old, err := openReleased(c)
	if err != nil {
		return progress{}, err
	}
	defer old.close()
	return old.progress()
}

// storedProgress reads how far the folder's store is, without opening it.
func (c Config) storedProgress() (progress, error) {
	stored, err := rowstore.ReadProgress(c.storeIn(c.path(storeFolder)))
	if err != nil {
		return progress{}, err
	}
	return decodeProgress(stored.Record)
}

func importReleased(c Config) error {
	old, err := openReleased(c)
	if err != nil {
		return err
	}
	defer old.close()
	at, err := old.progress()
	if err != nil || at.size == 0 {
		return err
	}
	if at.ledger != c.Genesis.ID() {
		return errOtherLedger(at.ledger, c.Genesis.ID())
	}
	ranges, bytes, err := old.ranges()
	if err != nil {
		return err
	}
	im, err := newImport(c, at, at.sum.digest(), ranges)
	if err != nil {
		return err
	}
	defer im.Close()
	began := time.Now()
	c.Log.Info("migrating the state to this release's store; that needs as much free space again", "size", at.size, "bytes", bytes)
	if err := importRanges(im, old); err != nil {
		return err
	}
	switch err = im.Finish(); {
	case errors.Is(err, ErrMismatch):
		return fmt.Errorf("%w: its rows do not match its digest", ErrDamaged)
	case errors.Is(err, ErrDamaged): // of the new files, which is no reason to give up the old ones
		return errors.Join(errors.New(err.Error()+"; start the node again"), c.FS.RemoveAll(c.path(importFolder)))
	case err == nil:
		c.Log.Info("migrated the state, and checked its digest", "took", time.Since(began).Round(time.Millisecond))
	}
	return err
}

func importRanges(im *Import, old *releasedStore) error {
	var workers errgroup.Group
	workers.SetLimit(min(2*runtime.GOMAXPROCS(0), MaxPartsAtOnce)) // Half of them may be waiting for the disk.
	for i := range im.parts {
		if _, received := im.Received(i); !received {
			workers.Go(func() error {
				_, err := im.take(i, func(add func(key, value []byte) error) error { return old.visit(im.parts[i].span, add) })
				if errors.Is(err, ErrBadSnapshot) {
					return fmt.Errorf("%w: %w", ErrDamaged, err)
				}
				return err
			})
		}
	}
	return workers.Wait()
}
