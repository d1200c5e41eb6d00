package state

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tidewater.example/tidewater/internal/node/disk"
	"tidewater.example/tidewater/internal/node/disk/disktest"
)

// released returns a chain, and a disk with its state as release 0.1.0 kept it: in several layers of
// Pebble's files, among index rows and rows that have since been replaced or deleted.
func released(t *testing.T, edit func(db *pebble.DB)) (*chain, *vfs.MemFS) {
	c, random, fs := newChain(t, nil), rand.New(rand.NewPCG(1, 0)), vfs.NewCrashableMem()
	check(t, errors.Join(disk.MakeDir(fs, "state/rows"), disk.MakeDir(fs, "state/pins/7")))
	db := must(pebble.Open("state/rows", &pebble.Options{
		FS: fs, DisableWAL: true, DisableAutomaticCompactions: true, FormatMajorVersion: pebble.FormatFlushableIngestExcises, Logger: quietLogger{},
	}))
	var earlier []string
	for range 3 {
		c.fill(random, 10, false)
		for _, key := range earlier {
			check(t, db.Delete([]byte(key), pebble.NoSync))
		}
		check(t, c.store.scan(KeyRange{}, func(uint64) {}, func(key, value []byte) bool {
			earlier = append(earlier, string(key))
			return db.Set(key, value, pebble.NoSync) == nil
		}))
		at := c.store.(*MemoryStore).progress()
		check(t, errors.Join(db.Set(progressKey, at.encode(), pebble.NoSync), db.Flush()))
	}
	edit(db)
	check(t, errors.Join(db.Flush(), db.Close()))
	return c, fs
}

// checkMigrates opens a disk, and expects the chain's whole state there and nothing of the old store.
func (c *chain) checkMigrates(fs vfs.FS) {
	c.t.Helper()
	m, err := Open(configOn(fs, c.people))
	check(c.t, err)
	if m.Size() != c.Size() || m.Term() != c.Term() || m.Time() != c.Time() {
		c.t.Fatalf("the state is at size %d, not %d", m.Size(), c.Size())
	}
	c.resume(m).checkAgainstTwin()
	check(c.t, m.Close())
	if names := must(fs.List("state")); !slices.Equal(names, []string{storeFolder}) {
		c.t.Fatalf("the folder has %v", names)
	}
}

func TestMigrationSurvivesACrashAtEveryStep(t *testing.T) {
	c, fs := released(t, func(*pebble.DB) {})
	losses := rand.New(rand.NewPCG(1, 0))
	var mutex sync.Mutex
	var crashes []vfs.FS
	c.checkMigrates(disktest.BeforeChanges(fs, func() error {
		mutex.Lock()
		defer mutex.Unlock()
		for _, kept := range []int{0, 50, 100} {
			crashes = append(crashes, fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: kept, RNG: losses}))
		}
		return nil
	}))
	t.Log(len(crashes), "crashes")
	for _, crashed := range crashes {
		c.checkMigrates(crashed)
	}
}

// A full disk is no damage, wherever it is met: the old store stays, and the next start migrates it.
func TestMigrationOutlastsAFailureAtEveryStep(t *testing.T) {
	c, fs := released(t, func(*pebble.DB) {})
	for room := int64(0); ; room++ {
		var changes atomic.Int64
		copied := fs.CrashClone(vfs.CrashCloneCfg{})
		m, err := Open(configOn(disktest.BeforeChanges(copied, func() error {
			if changes.Add(1) > room {
				return syscall.ENOSPC
			}
			return nil
		}), c.people))
		if err == nil {
			_ = m.Close()
			return
		} else if errors.Is(err, ErrDamaged) {
			t.Fatalf("with room for %d changes: %v", room, err)
		}
		c.checkMigrates(copied)
	}
}

func TestMigrationRefusesRowsThatAreNotTheDigests(t *testing.T) {
	c, fs := released(t, func(db *pebble.DB) { check(t, db.Set([]byte("kstray"), []byte("row"), pebble.NoSync)) })
	if _, err := Open(configOn(fs, c.people)); !errors.Is(err, ErrDamaged) {
		t.Fatalf("opening gives %v", err)
	}
}

func TestAReleasedStoreThatCannotBeReadIsDamaged(t *testing.T) {
	c, fs := released(t, func(*pebble.DB) {})
	for _, kind := range []string{".sst", "MANIFEST"} {
		for _, errno := range []error{syscall.EIO, syscall.EMFILE} {
			failing := errorfs.Wrap(fs.CrashClone(vfs.CrashCloneCfg{}), errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind == errorfs.OpOpen && strings.Contains(op.Path, kind) {
					return fmt.Errorf("%s: %w", op.Path, errno)
				}
				return nil
			}))
			if _, err := Open(configOn(failing, c.people)); err == nil || errors.Is(err, ErrDamaged) != errors.Is(errno, syscall.EIO) {
				t.Errorf("%v on %s gives %v", errno, kind, err)
			}
		}
	}
}

func TestAReleasedStoreWithAFlippedBitIsDamaged(t *testing.T) {
	c, fs := released(t, func(*pebble.DB) {})
	flipBits(t, fs, "state/rows", ".sst", 100)
	if _, err := Open(configOn(fs, c.people)); !errors.Is(err, ErrDamaged) {
		t.Fatalf("opening gives %v", err)
	}
}

// wentBack is released, beside the store of a trial of this release from before all of the chain's entries.
func wentBack(t *testing.T) (*chain, *vfs.MemFS) {
	c, fs := released(t, func(*pebble.DB) {})
	trial := configOn(fs, c.people)
	trial.Dir = "trial"
	check(t, must(Open(trial)).Close())
	check(t, errors.Join(fs.Rename("trial/"+storeFolder, "state/"+storeFolder), disk.SyncDir(fs, "state")))
	return c, fs
}

func TestTheStoreOfATrialGivesWayToTheOldReleasesNewerOne(t *testing.T) {
	c, fs := wentBack(t)
	var mutex sync.Mutex
	var crashes []vfs.FS
	c.checkMigrates(disktest.BeforeChanges(fs, func() error {
		mutex.Lock()
		defer mutex.Unlock()
		crashes = append(crashes, fs.CrashClone(vfs.CrashCloneCfg{}))
		return nil
	}))
	for _, crashed := range crashes {
		c.checkMigrates(crashed)
	}
}

func TestTheStoreOfATrialStaysIfTheNewerOneIsDamaged(t *testing.T) {
	c, fs := wentBack(t)
	check(t, disk.ReplaceFile(fs, "state/store/witness", nil))
	flipBits(t, fs, "state/rows", ".sst", 100)
	check(t, must(Open(configOn(fs, c.people))).Close())
	must(fs.Stat("state/store/witness"))
}
