package ledger

import (
	"bytes"
	"errors"
	"flag"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tidewater.example/tidewater/internal/lab/effort"
	"tidewater.example/tidewater/internal/node/disk"
	"tidewater.example/tidewater/internal/node/disk/disktest"
)

var crashSeeds = flag.Uint64("crash-seeds", 4, "how many histories each crash test runs")

// checkCrash opens what a crash has left, which must be one of the pictures.
func checkCrash(t *testing.T, fs vfs.FS, pictures ...picture) {
	t.Helper()
	l, err := Open(fs, folder, Tiny())
	must(t, err)
	defer l.Close()
	var all error
	for _, p := range pictures {
		if err = differs(l, p); err == nil {
			return
		}
		all = errors.Join(all, err)
	}
	t.Fatal(all)
}

func TestCrashAtEveryDiskOperation(t *testing.T) {
	effort.Medium(t)
	for seed := range *crashSeeds {
		random, memory := rand.New(rand.NewPCG(seed, 2)), vfs.NewCrashableMem()
		d := &driver{t: t, random: random, options: Tiny()}
		crashes := 0
		// Each round goes on from a crash of the one before, so recovery itself is crashed too.
		for range 5 {
			var next *vfs.MemFS
			var possible []picture
			inRound := 0
			d.fs = disktest.BeforeChanges(memory, func() error {
				checkCrash(t, disktest.PowerLoss(t, memory, random), d.synced, d.writing)
				if inRound++; random.IntN(inRound) == 0 {
					next, possible = disktest.PowerLoss(t, memory, random), []picture{d.synced, d.writing}
				}
				return nil
			})
			d.open()
			for range 90 {
				must(t, d.step())
			}
			must(t, d.Close())
			crashes += inRound
			memory, d.synced = next, possible[0]
			l, err := Open(memory.CrashClone(vfs.CrashCloneCfg{}), folder, Tiny())
			must(t, err)
			if differs(l, d.synced) != nil {
				d.synced = possible[1]
			}
			d.writing = d.synced
		}
		t.Logf("seed %d: %d crashes", seed, crashes)
	}
}

// A process that dies between a write and its sync leaves the write in the page cache. The next one
// reads it, and may vouch for it.
func TestWhatOpenFindsIsDurable(t *testing.T) {
	memory, dying := vfs.NewCrashableMem(), false
	d := newDriver(t, 1, errorfs.Wrap(memory, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if dying && op.Kind == errorfs.OpFileSyncData {
			return errorfs.ErrInjected
		}
		return nil
	})), Tiny())
	d.grow(20)
	d.add(3)
	if dying = true; d.write() == nil {
		t.Fatal("the sync did not fail")
	}
	l, err := Open(memory, folder, Tiny())
	must(t, err)
	must(t, differs(l, d.writing))
	checkCrash(t, memory.CrashClone(vfs.CrashCloneCfg{}), d.writing)
}

func TestBug13NoSuccessBeforeTheSync(t *testing.T) {
	memory := vfs.NewCrashableMem()
	d := newDriver(t, 1, memory, Tiny())
	for range 300 {
		must(t, d.step())
		checkCrash(t, memory.CrashClone(vfs.CrashCloneCfg{}), d.synced)
	}
}

func TestWriteIsOneWriteAndOneSync(t *testing.T) {
	var seen []errorfs.OpKind
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		seen = append(seen, op.Kind)
		return nil
	}))
	d := newDriver(t, 1, fs, Options{Inline: true})
	d.add(5)
	d.cut()
	d.SetVote(1, "n1")
	d.add(5)
	d.commit(5)
	seen = nil
	must(t, d.write())
	// The last two check that the file still has its name, and touch no disk.
	if !slices.Equal(seen, []errorfs.OpKind{errorfs.OpFileWriteAt, errorfs.OpFileSyncData, errorfs.OpStat, errorfs.OpFileStat}) {
		t.Fatalf("the operations were %v", seen)
	}
}

func TestBug11DiscardedTailLeavesNoTrace(t *testing.T) {
	for seed := range uint64(30) {
		random, memory := rand.New(rand.NewPCG(seed, 3)), vfs.NewCrashableMem()
		var crashed []*vfs.MemFS
		watching := false
		d := newDriver(t, seed, disktest.BeforeChanges(memory, func() error {
			if watching {
				crashed = append(crashed, disktest.PowerLoss(t, memory, random))
			}
			return nil
		}), Tiny())
		d.grow(seed * 2)
		d.add(2)
		kept := d.Size()
		var tail [][]byte
		for range 1 + seed {
			tail = append(tail, d.add(3)...)
			must(t, d.write())
		}
		old := d.synced
		d.truncate(kept)
		d.add(1)
		watching = true
		must(t, d.write())
		must(t, serves(d.Ledger, d.now, false))
		noTrace := func(fs vfs.FS) {
			for path, data := range contents(t, fs) {
				for _, discarded := range tail {
					if mark := discarded[bytes.Index(discarded, []byte("<entry")) : bytes.LastIndexByte(discarded, '>')+1]; bytes.Contains(data, mark) {
						t.Fatalf("seed %d: %s still holds %s", seed, path, mark)
					}
				}
			}
		}
		noTrace(memory.CrashClone(vfs.CrashCloneCfg{}))
		for _, fs := range crashed {
			l, err := Open(fs, folder, Tiny())
			must(t, err)
			if differs(l, old) != nil {
				must(t, differs(l, d.synced))
				noTrace(fs)
			}
		}
	}
}

func TestBug28TornWriteDoesNotBlockTheStart(t *testing.T) {
	memory := vfs.NewCrashableMem()
	d := newDriver(t, 1, memory, Tiny())
	d.grow(30)
	old, before := d.synced, contents(t, memory)
	d.add(5)
	d.cut()
	_, err := d.log.write(d.batches) // without the upkeep that Write might do
	must(t, err)
	place := d.log.frames[len(d.log.frames)-1].run
	path := folder + "/" + place.file.name
	for cut := range place.length {
		fs := memory.CrashClone(vfs.CrashCloneCfg{})
		torn := slices.Concat(contents(t, fs)[path][:place.offset+cut], before[path][min(int64(len(before[path])), place.offset+cut):])
		must(t, disk.ReplaceFile(fs, path, torn))
		checkCrash(t, fs, old)
	}
}

// A full disk or a failed sync, at any operation, ends all writing. What was synced is there after it.
func TestFailureOfAnyDiskOperationIsFinal(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 4))
	for failing, reached := 0, true; reached; failing++ {
		memory, left := vfs.NewCrashableMem(), failing
		fs := disktest.BeforeChanges(memory, func() error {
			if left--; left == -1 { // only once, since a sync that is tried again may well report success
				return syscall.ENOSPC
			}
			return nil
		})
		d := &driver{t: t, random: rand.New(rand.NewPCG(1, 5)), options: Tiny()}
		var err error
		d.Ledger, err = Open(fs, folder, Tiny())
		for i := 0; err == nil && i < 200; i++ {
			err = d.step()
		}
		if reached = left < 0; reached != errors.Is(err, syscall.ENOSPC) {
			t.Fatalf("operation %d failed, and the result was %v", failing, err)
		}
		pictures := []picture{d.synced, d.writing}
		if reached && d.Ledger != nil && (!errors.Is(d.write(), syscall.ENOSPC) || d.Close() == nil) {
			t.Fatalf("the ledger went on after operation %d failed", failing)
		}
		checkCrash(t, disktest.PowerLoss(t, memory, random), pictures...)
	}
}

func TestCrashWhileRebasingAndFilling(t *testing.T) {
	effort.Medium(t)
	for seed := range *crashSeeds {
		random, memory := rand.New(rand.NewPCG(seed, 6)), vfs.NewCrashableMem()
		source, joiner := newDriver(t, seed, vfs.NewMem(), Tiny()), newDriver(t, seed, memory, Tiny())
		source.grow(150)
		joiner.grow(20)
		joiner.add(2) // it conflicts with the source
		joiner.SetVote(3, "n3")
		joiner.now.term = 3
		must(t, joiner.write())
		must(t, joiner.Close())
		joined := joiner.synced
		joined.entries, joined.certified = source.now.entries, source.Size()
		fs := disktest.BeforeChanges(memory, func() error {
			l, err := Open(disktest.PowerLoss(t, memory, random), folder, Tiny())
			must(t, err)
			if l.Size() != source.Size() {
				must(t, differs(l, joiner.synced))
				return nil
			}
			must(t, serves(l, joined, true))
			fill(t, l, source.Ledger)
			must(t, differs(l, joined))
			return nil
		})
		s, err := source.Base(source.Size())
		must(t, err)
		must(t, Rebase(fs, folder, Tiny(), s))
		l, err := Open(fs, folder, Tiny())
		must(t, err)
		fill(t, l, source.Ledger)
		checkCrash(t, memory.CrashClone(vfs.CrashCloneCfg{}), joined)
	}
}
