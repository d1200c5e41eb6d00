package ledger

import (
	"errors"
	"math"
	"os"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tidewater.example/tidewater/internal/lab/effort"
	"tidewater.example/tidewater/internal/node/disk"
	"tidewater.example/tidewater/internal/node/pack"
)

// onlyLogged commits entries and does no upkeep, so they are in the log alone.
func (d *driver) onlyLogged() {
	d.add(20)
	d.commit(d.Size())
	d.cut()
	_, err := d.log.write(d.batches)
	must(d.t, err)
	d.batches, d.synced = nil, d.now.clone()
}

// freshlyArchived adds entries that are in an unnamed pack, and in the log too. It returns the first bundle of them.
func (d *driver) freshlyArchived() Span {
	first := d.Archived()
	d.onlyLogged()
	must(d.t, d.packBefore(d.Size()))
	return Span{first, first + d.BundleEntries()}
}

func TestTheLogIsNotReleasedForADamagedArchive(t *testing.T) {
	effort.Medium(t)
	for name, harm := range map[string]func(path string) error{
		"overwritten": func(path string) error { return os.WriteFile(path, make([]byte, 100), 0o600) },
		"emptied":     func(path string) error { return os.Truncate(path, 0) },
		"removed":     os.Remove,
	} {
		for _, noticed := range []bool{true, false} {
			for _, stopped := range []bool{true, false} {
				d, _, _ := twins(t, 0)
				d.freshlyArchived()
				must(t, harm(d.unnamedPacks[0].path()))
				if noticed {
					d.mendAlone()
				}
				if !stopped {
					d.grow(100)
				}
				d.reopen()
				if err := differs(d.Ledger, d.synced); err != nil {
					t.Fatalf("%s, noticed %t, stopped %t: %v", name, noticed, stopped, err)
				}
				must(t, d.Close())
			}
		}
	}
}

func TestAHoleIsFilledFromMemory(t *testing.T) {
	d, _, _ := twins(t, 0)
	bundle := d.freshlyArchived()
	must(t, d.moveBase())
	must(t, os.WriteFile(d.packAt(0).path, make([]byte, 100), 0o600))
	if scrub(t, d.Ledger); d.Whole() {
		t.Fatal("the damage is not noticed")
	}
	if _, err := d.Extract(bundle, math.MaxInt); err != nil {
		t.Errorf("a peer is not given what memory holds: %v", err)
	}
	must(t, d.Inspect())
	if scrub(t, d.Ledger); !d.Whole() {
		t.Fatalf("the holes are %v", d.Missing())
	}
}

func TestTheLogIsKeptIfTheArchiveDoesNotReadBack(t *testing.T) {
	d, fs := onCache(t, 1)
	d.onlyLogged()
	fs.Garble = ofKind(unnamedSuffix)
	if d.Close() == nil {
		t.Error("a disk that stores zeros is not reported")
	}
	fs.Garble = nil
	must(t, fs.Evict())
	d.open()
	must(t, differs(d.Ledger, d.synced))
}

func TestAHoleStaysUntilItsEntriesReadBack(t *testing.T) {
	d, peer, fs := joined(t)
	fs.Garble = ofKind(unnamedSuffix)
	for hole := d.Missing()[0]; d.Failure() == nil; {
		if err := d.fillPiece(peer, hole); err == nil || d.Whole() {
			t.Fatalf("a disk that stores zeros is whole: %v", err)
		}
	}
}

func TestTheScrubReadsPastTheCache(t *testing.T) {
	for _, index := range []bool{false, true} {
		d, fs := onCache(t, 1)
		d.grow(100)
		d.reopen()
		path := d.packAt(32).path
		before, err := disk.ReadFile(fs, path)
		must(t, err)
		if fs.Rot(path, map[bool]int64{false: 30, true: int64(len(before) - 30)}[index]); serves(d.Ledger, d.synced, false) != nil {
			t.Fatal("the cache does not hide the damage")
		}
		if scrub(t, d.Ledger); d.Whole() {
			t.Fatalf("in the index: %t; the damage is not noticed", index)
		}
		d.mendAlone() // The cache still has a sound copy.
		d.cutPower(fs)
		if after, _ := disk.ReadFile(fs, path); !slices.Equal(before, after) {
			t.Fatalf("in the index: %t; the disk is not mended", index)
		}
		must(t, differs(d.Ledger, d.synced))
	}
}

func TestAHoleOutlastsACrash(t *testing.T) {
	memory := vfs.NewCrashableMem()
	d := newDriver(t, 1, memory, Tiny())
	d.grow(100)
	d.reopen()
	d.overwrite(d.packAt(0), 0, 10)
	scrub(t, d.Ledger)
	must(t, d.Inspect())
	l, err := Open(memory.CrashClone(vfs.CrashCloneCfg{}), folder, Tiny())
	if must(t, err); !slices.Equal(l.Missing(), []Span{{0, 4}}) {
		t.Fatalf("the holes are %v, and were %v", l.Missing(), d.Missing())
	}
}

// A node that has lost its bases takes the first entries from the leader again. Its old records of later
// ones may be the last copy.
func TestCatchingUpOverwritesNoRecordThatTheLogLacks(t *testing.T) {
	d, peer := newDriver(t, 1, vfs.NewMem(), Tiny()), newDriver(t, 1, vfs.NewMem(), Tiny())
	d.options.WaypointEntries = 1000 // so the records are shorter the first time
	d.reopen()
	d.grow(100)
	peer.grow(100)
	must(t, errors.Join(d.Close(), d.fs.Remove(folder+"/1.base"), d.fs.Remove(folder+"/2.base")))
	again := newDriver(t, 1, d.fs, Tiny())
	again.grow(18)
	base, err := peer.Base(peer.Size())
	must(t, errors.Join(err, again.Close(), Rebase(d.fs, folder, Tiny(), base)))
	again.open()
	again.mendAlone()
	must(t, serves(again.Ledger, peer.now, false))
}

func TestASnapshotReplacesNoLogWhoseTailDoesNotReadBack(t *testing.T) {
	d, fs := onCache(t, 1)
	peer := newDriver(t, 2, vfs.NewMem(), Tiny())
	peer.grow(100)
	d.add(10)
	base, err := peer.Base(peer.Size())
	must(t, errors.Join(err, d.write(), d.Close()))
	fs.Garble = ofKind(unnamedSuffix)
	if Rebase(fs, folder, Tiny(), base) == nil {
		t.Error("a disk that stores zeros is not reported")
	}
	d.open()
	must(t, differs(d.Ledger, d.synced))
}

// The hashes on the tree's edge that cover a lost archive are left only in the base and the window, which move on.
func TestALossDoesNotSpreadToLaterEntries(t *testing.T) {
	for _, running := range []bool{true, false} {
		d, _, _ := twins(t, 75)
		if d.reopen(); !running {
			must(t, d.Close())
		}
		eachFile(t, "archive/*", os.Remove)
		if !running {
			d.open()
		}
		lost := []Span{{0, d.Archived()}}
		must(t, d.Inspect())
		d.grow(200)
		if d.reopen(); !slices.Equal(d.Lacking(), lost) {
			t.Errorf("running %t: it lost %v, and now lacks %v", running, lost, d.Lacking())
		}
		must(t, d.Close())
	}
}

func TestAFileThatMayNotBeOpenedIsNoDamage(t *testing.T) {
	denied := false
	d := newDriver(t, 1, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if denied && op.Kind == errorfs.OpOpen && ofKind(pack.Suffix)(op.Path) {
			return &os.PathError{Op: "open", Path: op.Path, Err: syscall.EACCES}
		}
		return nil
	})), Tiny())
	d.grow(100)
	must(t, d.Close())
	denied = true
	if _, err := Open(d.fs, folder, Tiny()); !errors.Is(err, os.ErrPermission) {
		t.Errorf("opening gives %v", err)
	}
	denied = false
	d.open()
	must(t, differs(d.Ledger, d.synced))
}
