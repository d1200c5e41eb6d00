package state

import (
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance/governancetest"
	"tidewater.example/tidewater/internal/lab/bubble"
	"tidewater.example/tidewater/internal/lab/effort"
)

// fill commits some random requests, and returns the size.
func (c *chain) fill(random *rand.Rand, requests int, snapshot bool) uint64 {
	for range requests {
		c.buildToEnd(c.PrepareRequest(c.randomRequest(random)))
	}
	return c.settle(snapshot)
}

// TestCrashAtEveryDiskOperation checks that the store is always the exact state at some root entry
// (etcd once saved its position apart from its data), and that any pin which it shows is whole.
func TestCrashAtEveryDiskOperation(t *testing.T) {
	disk, random, losses := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 0)), rand.New(rand.NewPCG(2, 0))
	var mutex sync.Mutex
	var crashes []*vfs.MemFS
	c := newChain(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			mutex.Lock()
			defer mutex.Unlock()
			crashes = append(crashes, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * losses.IntN(3), RNG: losses}))
		}
		return nil
	})))
	for round := range 5 {
		c.fill(random, 3, round%2 == 1)
	}
	check(t, c.Close())
	sizes := map[uint64]bool{}
	for _, crashed := range append(crashes, disk) {
		m, err := Open(configOn(crashed, c.people))
		check(t, err)
		sizes[m.Size()] = true
		for _, size := range m.Snapshots() {
			check(t, c.importFrom(m, size, vfs.NewMem()))
		}
		again := c.resume(m)
		check(t, again.follow(c.entries[m.Size():]...))
		check(t, again.Advance())
		again.checkAgainstTwin()
		check(t, m.Close())
	}
	if len(sizes) < 4 || !sizes[c.Size()] {
		t.Fatalf("%d crashes left stores only at the sizes %v", len(crashes), sizes)
	}
}

func TestStoreNeverPassesTheDurableMark(t *testing.T) {
	disk := vfs.NewMem()
	c := newChain(t, disk)
	c.save("shipper1", issue(1, "bank1"))
	durable := c.settle(false)
	c.save("shipper1", issue(2, "bank1"))
	c.Commit(c.root(false))
	check(t, c.Close())
	if _, err := c.View().Get([]byte("b")); !errors.Is(err, ErrClosed) {
		t.Fatalf("a read after Close gives %v", err)
	}
	m := must(Open(configOn(disk, c.people)))
	defer m.Close()
	if m.Size() != durable || m.Term() != 1 || m.Time() != startTime+1 {
		t.Fatalf("the store is at size %d, term %d and time %v; want size %d", m.Size(), m.Term(), m.Time(), durable)
	}
}

func TestOpenTellsDamageFromOtherTrouble(t *testing.T) {
	disk := vfs.NewMem()
	c := newChain(t, disk)
	c.settle(false)
	if _, err := Open(configOn(disk, c.people)); err == nil || errors.Is(err, ErrDamaged) {
		t.Fatalf("opening a store that is in use gives %v", err)
	}
	check(t, c.Close())
	if _, err := Open(configOn(disk, governancetest.New(2, 12, 4))); !errors.Is(err, ErrDamaged) {
		t.Fatalf("opening another ledger's store gives %v", err)
	}
}

// coldBills is more than a test's cache holds.
const coldBills = 30_000

// reopened returns a chain whose rows are all in files, on a disk that fails when told to.
func reopened(t *testing.T, fails func(errorfs.Op) bool) (*chain, *atomic.Bool) {
	disk, failing := vfs.NewMem(), new(atomic.Bool)
	c := newChain(t, disk)
	for batch := range coldBills / 500 {
		var writes []entry.Write
		for number := range 500 {
			writes = append(writes, issue(500*batch+number, "bank1"))
		}
		c.save("shipper1", writes...)
	}
	c.settle(false)
	check(t, c.Close())
	c = c.resume(must(Open(configOn(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if failing.Load() && fails(op) {
			return syscall.EIO
		}
		return nil
	})), c.people))))
	return c, failing
}

// Time is simulated, because a row that waits long between its prefetch and apply is rightly swept.
func TestRowsBeyondTheCacheAreRead(t *testing.T) {
	bubble.Run(t, rowsBeyondTheCacheAreRead)
}

func rowsBeyondTheCacheAreRead(t *testing.T) {
	c, _ := reopened(t, nil)
	defer c.Close()
	random := rand.New(rand.NewPCG(1, 0))
	for numbers := range slices.Chunk(random.Perm(coldBills)[:3000], 500) {
		var transfers, issues []entry.Write
		for _, number := range numbers {
			transfers, issues = append(transfers, transfer(number, 1, "bank2")), append(issues, issue(coldBills+number, "bank1"))
		}
		c.save("bank1", transfers...)
		c.save("shipper1", issues...)
		c.settle(false)
	}
	if c.txn.misses > 0 || c.Digest() != newTwin(c.people.Genesis).after(c.entries[1:]).digest() {
		t.Fatalf("apply read %d rows itself, or the digest is not the twin's", c.txn.misses)
	}
}

// If a failed read passed for a missing row, the bill would be issued twice.
func TestReadErrorIsNoMissingRow(t *testing.T) {
	c, failing := reopened(t, func(op errorfs.Op) bool { return op.Kind == errorfs.OpFileReadAt })
	failing.Store(true)
	size := c.Size()
	const number = 9000
	c.expect(c.submit("shipper1", issue(number, "bank2")), "not now busy")
	if err := c.follow(c.forge(c.people.Request("shipper1", never, issue(number, "bank2")), c.now)...); !errors.Is(err, ErrStopped) {
		t.Fatalf("apply gives %v, want a stop", err)
	}
	if err := <-c.Failed(); !errors.Is(err, syscall.EIO) || c.Size() != size || c.Close() == nil {
		t.Fatalf("the failure is %v, at size %d", err, c.Size())
	}
}

func TestFailedWriteStopsTheMachine(t *testing.T) {
	effort.Medium(t)
	for _, file := range []string{".table", "manifest", "pin-"} {
		t.Run(file, func(t *testing.T) {
			t.Parallel()
			c, failing := reopened(t, func(op errorfs.Op) bool {
				return op.Kind.ReadOrWrite() == errorfs.OpIsWrite && strings.Contains(op.Path, file)
			})
			failing.Store(true)
			c.save("bank1", transfer(1, 1, "bank2"))
			c.Commit(c.root(true))
			c.Durable(c.Size())
			if err := <-c.Failed(); !errors.Is(err, ErrStopped) || errors.Is(err, ErrDamaged) {
				t.Fatalf("the failure is %v", err)
			}
			failing.Store(false)
			if c.Close() == nil {
				t.Fatal("Close hides the failure")
			}
		})
	}
}

// A full disk is no damage: throwing the store away would not cure it.
func TestOpenOnAFullDiskIsAnError(t *testing.T) {
	disk := vfs.NewCrashableMem()
	c := newChain(t, disk)
	for range 3 {
		c.fill(rand.New(rand.NewPCG(c.Size(), 0)), 1, true)
	}
	check(t, c.Close())
	failures := 0
	for room := range int64(30) {
		var writes atomic.Int64
		copied := disk.CrashClone(vfs.CrashCloneCfg{})
		m, err := Open(configOn(errorfs.Wrap(copied, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if (op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpCreate) && writes.Add(1) > room {
				return syscall.ENOSPC
			}
			return nil
		})), c.people))
		if errors.Is(err, ErrDamaged) {
			t.Fatalf("with room for %d writes: %v", room, err)
		} else if err != nil {
			failures++
		} else {
			_ = m.Close()
			break
		}
	}
	if failures == 0 {
		t.Fatal("no open met the full disk")
	}
}

// flipBits damages the files of one kind that reach an offset.
func flipBits(t *testing.T, fs vfs.FS, dir, suffix string, offset int64) {
	for _, name := range must(fs.List(dir)) {
		if path := fs.PathJoin(dir, name); strings.HasSuffix(name, suffix) && must(fs.Stat(path)).Size() > offset {
			f, b := must(fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)), []byte{0}
			must(f.ReadAt(b, offset))
			must(f.WriteAt([]byte{b[0] ^ 1}, offset))
			check(t, f.Close())
		}
	}
}

func TestFlippedBitIsFoundAndRemembered(t *testing.T) {
	c, _ := reopened(t, nil)
	config := c.store.(*diskStore).config
	check(t, c.Close())
	flipBits(t, config.FS, "state/store", ".table", 50_000)
	m := must(Open(config))
	if err := m.Scrub(t.Context(), 1<<30); !errors.Is(err, ErrDamaged) || !errors.Is(<-m.Failed(), ErrDamaged) {
		t.Fatalf("the scrub gives %v", err)
	}
	_ = m.Close()
	if _, err := Open(config); !errors.Is(err, ErrDamaged) {
		t.Fatalf("the next start gives %v", err)
	}
}

// The next store would be opened at the same path.
func TestCloseWaitsForADamagedStoreOnASlowDisk(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		disk, slow := vfs.NewMem(), new(atomic.Bool)
		c := newChain(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if strings.Contains(op.Path, "manifest") && op.Kind.ReadOrWrite() == errorfs.OpIsWrite && slow.Swap(false) {
				time.Sleep(3 * closeGrace)
			}
			return nil
		})))
		c.settle(true)
		c.save("shipper1", issue(1, "bank1"))
		c.settle(false)
		flipBits(t, disk, "state/store", ".table", 100)
		if err := c.Scrub(t.Context(), 0); !errors.Is(err, ErrDamaged) {
			t.Fatalf("the scrub gives %v", err)
		}
		slow.Store(true)
		_ = c.Close()
		if lock, err := disk.Lock("state/store/lock"); err != nil || slow.Load() {
			t.Errorf("the old store is still at work: %v", err)
			time.Sleep(3 * closeGrace)
		} else {
			check(t, lock.Close())
		}
	})
}

func TestARemovedStoreIsDamage(t *testing.T) {
	c := newChain(t, nil)
	config := Config{Dir: t.TempDir(), Genesis: c.people.Genesis, CacheBytes: 1 << 20}
	m := must(Open(config))
	defer m.Close()
	check(t, os.RemoveAll(filepath.Join(config.Dir, storeFolder)))
	c.root(true)
	check(t, c.resume(m).follow(c.entries...))
	_ = m.Advance() // It may see the failure already.
	if err := <-m.Failed(); !errors.Is(err, ErrDamaged) || errors.Is(err, os.ErrInvalid) {
		t.Fatalf("the failure is %v", err)
	}
}
