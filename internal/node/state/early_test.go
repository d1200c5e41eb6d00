package state

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/node/disk/disktest"
	"tidewater.example/tidewater/merkle"
)

var errEnd = errors.New("the history ends")

// history gives one unit at a time.
type history [][]byte

func (h history) Read(from, _ uint64, _ int) ([][]byte, error) {
	if from >= uint64(len(h)) {
		return nil, errEnd
	}
	return h[from:][:entry.UnitLength(h[from])], nil
}

func (h history) Node(level int, index uint64) (merkle.Hash, error) {
	if (index+1)<<level > uint64(len(h)) {
		return merkle.Hash{}, errEnd
	}
	var leaves []merkle.Hash
	for _, e := range h[index<<level : (index+1)<<level] {
		leaves = append(leaves, merkle.LeafHash(e))
	}
	return merkle.RootOf(leaves), nil
}

func (c *chain) checkMigratesEarly(fs vfs.FS) {
	c.t.Helper()
	if size, err := MigrateEarly(configOn(fs, c.people), history(c.entries), errEnd); err != nil || size != c.Size() {
		c.t.Fatalf("an early migration reaches %d of %d entries: %v", size, c.Size(), err)
	}
}

// The old store stays at its size, so a state that has the later entries is the early one.
func TestAnEarlyMigrationFollowsTheHistoryAndSurvivesACrashAtEveryStep(t *testing.T) {
	c, fs := released(t, func(*pebble.DB) {})
	random := rand.New(rand.NewPCG(2, 0))
	var mutex sync.Mutex
	var crashes []*vfs.MemFS
	crashing := disktest.BeforeChanges(fs, func() error {
		mutex.Lock()
		defer mutex.Unlock()
		crashes = append(crashes, fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random}))
		return nil
	})
	old := c.Size()
	for range 2 {
		c.fill(random, 5, false)
		c.checkMigratesEarly(crashing)
	}
	checkStarts := func(crashed *vfs.MemFS) {
		m := must(Open(configOn(crashed, c.people)))
		if m.Size() < old {
			t.Fatalf("a start after a crash is at size %d, and the old store at %d", m.Size(), old)
		}
		c.resume(m).checkAgainstTwin()
		check(t, m.Close())
	}
	for _, crashed := range crashes {
		checkStarts(crashed.CrashClone(vfs.CrashCloneCfg{}))
		c.checkMigratesEarly(crashed)
		c.checkMigrates(crashed)
	}
	crashes = nil
	c.checkMigrates(crashing)
	for _, crashed := range crashes {
		checkStarts(crashed) // This disk may keep half of a rename, and lose the early store.
	}
	if _, err := MigrateEarly(configOn(fs, c.people), history(c.entries), errEnd); !errors.Is(err, ErrNotReleased) {
		t.Fatalf("once the node has migrated it gives %v", err)
	}
}

func TestADamagedEarlyStoreIsNotTaken(t *testing.T) {
	c, fs := released(t, func(*pebble.DB) {})
	c.checkMigratesEarly(fs)
	flipBits(t, fs, "state/early/store", "manifest", 1)
	c.checkMigrates(fs)
}

func TestANodeDoesNotStartBesideAnEarlyMigration(t *testing.T) {
	c, fs := released(t, func(*pebble.DB) {})
	lock := must(configOn(fs, c.people).lockEarly())
	if _, err := Open(configOn(fs, c.people)); err == nil || errors.Is(err, ErrDamaged) || !slices.Contains(must(fs.List("state")), releasedFolder) {
		t.Fatalf("opening gives %v", err)
	}
	check(t, lock.Close())
	c.checkMigrates(fs)
}

// behindReleased returns a disk whose early store has been passed by the old release's.
func behindReleased(t *testing.T) (*chain, *vfs.MemFS) {
	c, fs := released(t, func(*pebble.DB) {})
	m := must(Open(configOn(fs, c.people).early()))
	check(t, c.resume(m).follow(c.entries[0]))
	check(t, errors.Join(m.Advance(), m.Close()))
	return c, fs
}

func TestAnEarlyStoreIsTakenOnlyOnceItHasCaughtUp(t *testing.T) {
	for _, readable := range []bool{true, false} {
		c, fs := behindReleased(t)
		config, log := configOn(fs, c.people), new(strings.Builder)
		config.Log = slog.New(slog.NewTextHandler(log, nil))
		entries := history(c.entries)
		if !readable {
			entries = entries[:1]
		}
		config.History = func() (History, uint64, error) { return entries, c.Size(), nil }
		m := must(Open(config))
		if m.Size() != c.Size() || strings.Contains(log.String(), "took the store") != readable {
			t.Fatalf("the state is at size %d, and that of the old release was at %d:\n%s", m.Size(), c.Size(), log)
		}
		check(t, m.Close())
		c.checkMigrates(fs)
	}
}
