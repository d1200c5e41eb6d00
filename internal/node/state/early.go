package state

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/internal/node/disk"
	"tidewater.example/tidewater/merkle"
)

// A node of release 0.1.0 can be migrated while it runs, so that its restart is as short as any other. That happens
// in earlyFolder, inside Config.Dir. It is a state's folder of its own, and begins as links to the old store's files.
const (
	earlyFolder = "early"
	earlyLock   = "early.lock"
	// earlyLinks is the old store's files while they are linked.
	earlyLinks = "rows.new"
)

// ErrNotReleased means that the folder has no store of release 0.1.0.
var ErrNotReleased = errors.New("the node has no state of release 0.1.0")

func (c Config) early() Config {
	c.Dir = c.path(earlyFolder)
	return c
}

// MigrateEarly builds this release's store beside that of a node of release 0.1.0, which may be running, and returns
// its size. It brings that store up to the end of the history, which is the error end, so a later call costs only what
// is new. The next Open takes it. Nothing that the old release uses is changed.
func MigrateEarly(config Config, history History, end error) (size uint64, err error) {
	c := config.withDefaults()
	if _, err := c.FS.Stat(c.path(releasedFolder)); errors.Is(err, fs.ErrNotExist) {
		return 0, ErrNotReleased
	}
	lock, err := c.lockEarly()
	if err != nil {
		return 0, err
	}
	defer lock.Close()
	if size, err = catchUpEarly(c, history, end); errors.Is(err, ErrDamaged) {
		// The old release may just have replaced a file while the others were linked.
		return 0, errors.Join(fmt.Errorf("the copy was given up, so try again: %w", err), c.discardEarly())
	}
	return size, err
}

func catchUpEarly(c Config, history History, end error) (size uint64, err error) {
	if err := linkReleased(c); err != nil {
		return 0, fmt.Errorf("linking the files of release 0.1.0: %w", err)
	}
	m, err := Open(c.early())
	if err != nil {
		return 0, err
	}
	if err = m.Replay(history, math.MaxUint64, m.advanceAtRoots); errors.Is(err, end) {
		err = nil
	}
	return m.committed.Load().size, errors.Join(err, m.Close())
}

func (c Config) lockEarly() (io.Closer, error) {
	lock, err := c.FS.Lock(c.path(earlyLock))
	if err != nil {
		return nil, fmt.Errorf("'tidewater node migrate' seems to be at work in %s; let it end, or stop it: %w", c.Dir, err)
	}
	return lock, nil
}

// linkReleased gives the early folder the old store as it is now, unless it has a store of either kind.
//
// Tables never change, so links keep them. The other files say which tables count, and are copied between two
// rounds of linking: the first keeps what is removed meanwhile, and the second finds what is added.
func linkReleased(c Config) error {
	early := c.early()
	from, to := c.path(releasedFolder), early.path(earlyLinks)
	if names, _ := c.FS.List(early.Dir); slices.Contains(names, releasedFolder) || slices.Contains(names, storeFolder) {
		return nil
	}
	if err := errors.Join(c.FS.RemoveAll(to), disk.MakeDir(c.FS, to)); err != nil {
		return err
	}
	for _, tables := range []bool{true, false, true} {
		names, err := c.FS.List(from)
		if err != nil {
			return err
		}
		for _, name := range names {
			source, target := c.FS.PathJoin(from, name), c.FS.PathJoin(to, name)
			switch isTable := strings.HasSuffix(name, ".sst"); {
			case isTable && tables:
				err = c.FS.Link(source, target)
			case !isTable && !tables && name != "LOCK":
				err = vfs.Copy(c.FS, source, target)
			}
			if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, fs.ErrExist) {
				return err
			}
		}
	}
	if err := disk.SyncDir(c.FS, to); err != nil {
		return err
	}
	if err := c.FS.Rename(to, early.path(releasedFolder)); err != nil {
		return err
	}
	return disk.SyncDir(c.FS, early.Dir)
}

// discardEarly renames the folder first, so that a crash cannot leave a part of it in place.
func (c Config) discardEarly() error {
	if err := c.FS.RemoveAll(c.path(releasedTrash)); err != nil {
		return err
	}
	if err := c.FS.Rename(c.path(earlyFolder), c.path(releasedTrash)); err != nil {
		return err
	}
	return errors.Join(disk.SyncDir(c.FS, c.Dir), c.FS.RemoveAll(c.path(releasedTrash)))
}

// An entry takes about as long to replay as this many take to migrate.
const replayCostRatio = 64

// adoptEarly moves the early store into place, once it has all that the old release's has. It discards one that is
// unfinished, damaged, so old that migrating is quicker than replaying, or cannot be brought up to date.
func adoptEarly(c Config, released progress) (adopted bool, err error) {
	early := c.early()
	names, err := c.FS.List(early.Dir)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	at, err := early.storedProgress()
	behind := released.size - min(released.size, at.size)
	worthIt := err == nil && !slices.Contains(names, damagedFile) && at.ledger == released.ledger && behind <= max(released.size/replayCostRatio, 1<<20)
	if worthIt && behind > 0 {
		err = replayEarly(c, released.size)
	}
	if !worthIt || err != nil {
		c.Log.Warn("the store of 'tidewater node migrate' is unfinished, damaged or too old, and is not used", "size", at.size, "cause", err)
		return false, c.discardEarly()
	}
	if err := c.FS.Rename(early.path(storeFolder), c.path(storeFolder)); err != nil {
		return false, err
	}
	c.Log.Info("took the store of 'tidewater node migrate'", "size", at.size)
	return true, errors.Join(disk.SyncDir(c.FS, c.Dir), disk.SyncDir(c.FS, early.Dir))
}

// replayEarly brings the early store to a size that is committed. The entries may be damaged, and the old release's
// store would then be the only copy of what they did.
func replayEarly(c Config, size uint64) error {
	if c.History == nil {
		return errors.New("there is no history to bring it up to date with")
	}
	history, committed, err := c.History()
	if err != nil {
		return err
	} else if committed < size {
		return fmt.Errorf("the ledger has committed only %d of %d entries", committed, size)
	}
	m, err := Open(c.early())
	if err != nil {
		return err
	}
	return errors.Join(m.Replay(history, size, m.advanceAtRoots), m.Close())
}

func (m *Machine) advanceAtRoots(u *Unit, _ *merkle.Edge) error {
	if u.Root == nil {
		return nil
	}
	return m.Advance()
}
