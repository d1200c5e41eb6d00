package ledger

import (
	"errors"
	"math/rand/v2"
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/internal/node/disk"
	"tidewater.example/tidewater/internal/node/disk/disktest"
)

func TestAnArchiveFileIsPutBackWithoutItsIndex(t *testing.T) {
	for _, size := range []uint64{38, 90, 150} {
		for _, writesFirst := range []bool{false, true} {
			d, _, _ := twins(t, size)
			d.reopen()
			must(t, d.Close())
			eachFile(t, "archive/*.index", os.Remove)
			putBack := moveAway(t, "archive/*.entries")
			d.open()
			must(t, d.Inspect())
			d.grow(size + 20)
			must(t, d.Close())
			putBack()
			if d.open(); writesFirst {
				d.grow(size + 60)
			}
			d.mendAlone()
			if d.reopen(); !d.Whole() {
				t.Fatalf("size %d: every entry is on disk, but the holes are %v", size, d.Missing())
			}
			must(t, errors.Join(differs(d.Ledger, d.synced), d.Close()))
		}
	}
}

// withStrays returns a closed ledger whose archive has had no index since its files were away. They
// have come back from a ledger of some seed, which is its own if that is 1.
func withStrays(t *testing.T, fs vfs.FS, seed uint64) *driver {
	d, giver := newDriver(t, 1, fs, Tiny()), newDriver(t, seed, vfs.NewMem(), Tiny())
	d.grow(90)
	giver.grow(90)
	must(t, errors.Join(d.Close(), giver.Close()))
	for _, path := range disktest.Files(t, fs, folder+"/archive") {
		must(t, fs.Remove(path))
	}
	d.open()
	d.grow(110)
	must(t, d.Close())
	for _, first := range []uint64{0, 32, 64} {
		must(t, disk.ReplaceFile(fs, archivePath(first, false), contents(t, giver.fs)[archivePath(first, false)]))
	}
	return d
}

func TestStraysOfAnotherLedgerAreNotServed(t *testing.T) {
	d := withStrays(t, vfs.NewMem(), 2)
	for range 2 {
		d.open()
		d.mendAlone()
		if _, err := d.Entry(40); !errors.Is(err, ErrMissing) {
			t.Fatalf("reading another ledger's entry gives %v", err)
		}
		for size := range d.Size() {
			if root, err := d.RootAt(size); err == nil && root != d.synced.root(size) {
				t.Fatalf("the root at %d is another ledger's", size)
			}
		}
		must(t, errors.Join(serves(d.Ledger, d.synced, true), d.Close()))
	}
	peer := newDriver(t, 1, vfs.NewMem(), Tiny())
	peer.grow(110)
	d.open()
	fill(t, d.Ledger, peer.Ledger)
	d.reopen()
	must(t, differs(d.Ledger, d.synced))
}

func TestCrashWhileTakingStraysBack(t *testing.T) {
	for seed := range max(1, *crashSeeds/4) {
		random, memory := rand.New(rand.NewPCG(seed, 7)), vfs.NewCrashableMem()
		d := withStrays(t, memory, 1)
		d.fs = disktest.BeforeChanges(memory, func() error {
			after := &driver{t: t, fs: disktest.PowerLoss(t, memory, random), options: Tiny()}
			after.open()
			must(t, serves(after.Ledger, d.synced, true))
			after.mendAlone()
			must(t, differs(after.Ledger, d.synced))
			return nil
		})
		d.open()
		d.mendAlone()
		must(t, errors.Join(differs(d.Ledger, d.synced), d.Close()))
	}
}
