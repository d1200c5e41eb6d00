package ledger

import (
	"bytes"
	"errors"
	"math"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/internal/lab/effort"
	"tidewater.example/tidewater/internal/node/disk"
	"tidewater.example/tidewater/internal/node/disk/disktest"
	"tidewater.example/tidewater/internal/node/pack"
	"tidewater.example/tidewater/internal/node/platform"
)

const archiveFolder = folder + "/archive"

var everything = Span{End: math.MaxInt64}

func (d *driver) archiveFiles() []string { return disktest.Files(d.t, d.fs, archiveFolder) }

// backup returns the archive's files by path.
func (d *driver) backup() map[string][]byte {
	all := contents(d.t, d.fs)
	for path := range all {
		if !strings.HasPrefix(path, archiveFolder) {
			delete(all, path)
		}
	}
	return all
}

// packAt returns the pack from which a position is read.
func (d *driver) packAt(position uint64) *file { return (&reader{archive: d.archive}).holder(position) }

// twin returns another node's ledger of the same committed entries, which has other packs and other waypoints.
func (d *driver) twin() *driver {
	other := newDriver(d.t, d.random.Uint64(), vfs.NewMem(), Tiny())
	for rest := d.synced.entries[:d.synced.certified]; len(rest) > 0; {
		some := rest[:min(len(rest), 1+other.random.IntN(12))]
		other.Append(some, leafHashes(some))
		other.commit(other.Size())
		must(d.t, other.Write(other.Cut(platform.Stamp{})))
		rest = rest[len(some):]
	}
	must(d.t, other.moveBase())
	return other
}

// mendAlone does what a node does about its holes when no peer can help.
func (d *driver) mendAlone() {
	d.t.Helper()
	must(d.t, d.tryToMend())
}

func (d *driver) tryToMend() error {
	for range 2 {
		if err := d.Inspect(); err != nil {
			return err
		}
		scrub(d.t, d.Ledger)
		if _, err := d.Reclaim(everything); err != nil {
			return err
		}
	}
	return d.Inspect()
}

// beginCopy writes the first bytes of a file as cp does, and returns what writes the rest.
func (d *driver) beginCopy(path string, data []byte, cut int) (finish func()) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	must(d.t, err)
	_, err = file.Write(data[:cut])
	must(d.t, err)
	return func() {
		_, err = file.Write(data[cut:])
		must(d.t, errors.Join(err, file.Close()))
	}
}

// checkRefuses wants a position to stay missing, and no root to be another ledger's.
func (d *driver) checkRefuses(position uint64) {
	d.t.Helper()
	for range 2 {
		d.mendAlone()
		if _, err := d.Entry(position); !errors.Is(err, ErrMissing) {
			d.t.Fatalf("reading another ledger's entry gives %v", err)
		}
		for size := range d.Size() {
			if root, err := d.RootAt(size); err == nil && root != d.synced.root(size) {
				d.t.Fatalf("the root at %d is another ledger's", size)
			}
		}
		must(d.t, serves(d.Ledger, d.synced, true))
		d.reopen()
	}
}

func TestAnOldCopyOfTheArchiveCostsNoLaterEntry(t *testing.T) {
	for size := uint64(6); size < 70; size += 7 {
		for _, running := range []bool{false, true} {
			d := newDriver(t, 1, vfs.NewMem(), Tiny())
			d.grow(size)
			must(t, d.packBefore(d.Size()))
			packedUntil := d.backup()
			d.reopen()
			old := d.backup()
			if d.grow(200); !running {
				must(t, d.Close())
			}
			d.put(packedUntil)
			if d.put(old); !running {
				d.open()
			}
			must(t, errors.Join(serves(d.Ledger, d.synced, false), d.Inspect(), serves(d.Ledger, d.synced, false)))
			d.checkMigrated()
			if files := d.archiveFiles(); len(files) > 200/32+4 {
				t.Fatalf("%d files are left", len(files))
			}
		}
	}
}

func TestAWriteInTheMiddleOfACopyCostsNoEntry(t *testing.T) {
	effort.Long(t)
	for _, removed := range []bool{false, true} {
		for _, more := range []uint64{8, 90} {
			for cut := 0; cut < 1500; cut += 211 {
				d, _, _ := twins(t, 20)
				d.reopen()
				path := d.packAt(0).path
				old := d.backup()[path]
				if removed {
					must(t, errors.Join(os.Remove(path), d.Inspect()))
				}
				finish := d.beginCopy(path, old, cut%len(old))
				d.grow(20 + more)
				d.mendAlone()
				finish()
				d.checkMigrated()
				must(t, d.Close())
			}
		}
	}
}

func TestPacksThatArePutBackCostNoLaterEntry(t *testing.T) {
	effort.Medium(t)
	for _, size := range []uint64{0, 58, 150} { // no new entry, some in the same segment, and some in later ones
		for _, filled := range []bool{false, true} {
			for _, running := range []bool{false, true} {
				d, _, _ := twins(t, 38)
				d.reopen()
				d.grow(48)
				must(t, d.closeFiles())
				putBack := moveAway(t, "archive/*")
				d.open()
				must(t, d.Inspect())
				if d.grow(size); filled {
					fill(t, d.Ledger, d.twin().Ledger)
				}
				if d.reopen(); !running {
					must(t, d.Close())
				}
				if putBack(); !running {
					d.open()
				}
				d.grow(d.Size() + 1)
				d.checkMigrated()
				must(t, d.Close())
			}
		}
	}
}

// The other node is ahead, so its newest pack reaches past this node's archive.
func TestAnotherNodesPacksFillAHole(t *testing.T) {
	for size := uint64(10); size < 120; size += 9 {
		d, ahead := newDriver(t, 1, vfs.NewMem(), Tiny()), newDriver(t, 1, vfs.NewMem(), Tiny())
		d.grow(size)
		ahead.grow(140)
		must(t, d.Close())
		for _, path := range append(d.archiveFiles(), folder+"/"+rootsName) {
			must(t, d.fs.RemoveAll(path))
		}
		d.open()
		d.put(ahead.twin().backup())
		d.mendAlone()
		must(t, serves(d.Ledger, d.synced, false))
		d.grow(140)
		d.checkMigrated()
	}
}

func TestPacksOfAnotherLedgerAreNeitherServedNorRemoved(t *testing.T) {
	for _, ownName := range []bool{false, true} {
		d, other := newDriver(t, 1, vfs.NewMem(), Tiny()), newDriver(t, 2, vfs.NewMem(), Tiny())
		d.grow(150)
		other.grow(150)
		d.reopen()
		path, foreign := other.packAt(40).path, other.backup()[other.packAt(40).path]
		if must(t, d.fs.Remove(d.packAt(40).path)); !ownName {
			d.put(other.backup())
		} else {
			path = d.packAt(40).path
		}
		d.put(map[string][]byte{path: foreign})
		d.checkRefuses(40)
		fill(t, d.Ledger, d.twin().Ledger)
		d.mendAlone()
		if must(t, serves(d.Ledger, d.synced, false)); !ownName && !bytes.Equal(d.backup()[path], foreign) {
			t.Fatal("the other ledger's pack is gone")
		}
	}
}

func TestAPackIsRemovedOnlyForOthersThatTheDiskGivesBack(t *testing.T) {
	d, fs := onCache(t, 1)
	d.grow(20)
	d.reopen()
	old := d.backup()
	d.grow(150)
	d.reopen()
	fs.Rot(d.packAt(0).path, 30)
	d.put(old)
	must(t, d.Inspect())
	d.cutPower(fs)
	must(t, differs(d.Ledger, d.synced))
}

// Neither copy has an index, and each has lost another bundle.
func TestTwoDamagedCopiesMakeASoundOne(t *testing.T) {
	d := newDriver(t, 1, vfs.NewMem(), Tiny())
	d.grow(150)
	other := d.twin()
	must(t, d.Close())
	for records, from := range map[int]*driver{1: d, 5: other} {
		f := from.packAt(40)
		data, end := from.backup()[f.path], 0
		for range records {
			h, _ := pack.ParseHeader(data[end:])
			end += int(h.Length)
		}
		data[end-10]++
		d.put(map[string][]byte{f.path: data[:len(data)-1]})
	}
	d.open()
	d.checkMigrated()
}

func TestTheLossOfAnyPackDoesNotSpread(t *testing.T) {
	memory := vfs.NewCrashableMem()
	d := newDriver(t, 1, memory, Tiny())
	for size := uint64(5); size < 290; size += 14 {
		d.grow(size)
		d.reopen()
	}
	for _, path := range d.archiveFiles() {
		after := &driver{t: t, fs: memory.CrashClone(vfs.CrashCloneCfg{}), options: Tiny(), synced: d.synced}
		must(t, after.fs.Remove(path))
		name, _ := pack.ParseName(after.fs.PathBase(path))
		if after.open(); !slices.Equal(after.Lacking(), []Span{{name.First, name.End}}) {
			t.Errorf("without %d to %d it lacks %v", name.First, name.End, after.Lacking())
		}
	}
}

func TestFilesStayFew(t *testing.T) {
	options := Tiny()
	options.SegmentHeight, options.LogBytes = 9, 32<<10
	d := newDriver(t, 1, vfs.NewMem(), options)
	for size := uint64(4); size < 1600; size += 4 { // Each is a pack of its own.
		d.grow(size)
		must(t, errors.Join(d.moveBase(), d.Inspect()))
		if files := len(d.archiveFiles()); files > int(size>>9)+options.SmallPacks+12 {
			t.Fatalf("%d entries are in %d files", size, files)
		}
	}
	if full := d.packAt(600); full.span != (Span{512, 1024}) || len(d.archive.catalog.list(1)) != 1 {
		t.Fatalf("a whole segment is in %d files", len(d.archive.catalog.list(1)))
	}
	must(t, serves(d.Ledger, d.synced, false))
}

func TestNothingIsWrittenToAPack(t *testing.T) {
	memory, seen := vfs.NewMem(), map[string][]byte{}
	d := &driver{t: t, fs: memory}
	watched := newDriver(t, 1, disktest.BeforeChanges(memory, func() error {
		if _, err := memory.Stat(archiveFolder); err != nil {
			return nil
		}
		for _, path := range d.archiveFiles() {
			if data, _ := disk.ReadFile(memory, path); strings.HasSuffix(path, pack.Suffix) && seen[path] == nil {
				seen[path] = data
			} else if seen[path] != nil && !bytes.Equal(seen[path], data) {
				t.Fatalf("%s has changed", path)
			}
		}
		return nil
	}), Tiny())
	if watched.grow(120); len(seen) < 8 {
		t.Fatalf("only %d packs were seen", len(seen))
	}
}
