package ledger

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/node/disk"
	"tidewater.example/tidewater/internal/node/disk/disktest"
	"tidewater.example/tidewater/internal/node/pack"
)

// The files here are made by the test, at any size. internal/lab/compatibility opens those that the releases made.

func oldPath(first uint64, suffix string) string { return archiveFolder + "/" + oldName(first, suffix) }

// oldFiles returns by path what release 0.3.0 stored for a span, if nothing came before that in its files.
func oldFiles(t testing.TB, l *Ledger, span Span) map[string][]byte {
	files, a := map[string][]byte{}, l.archive
	for at := span.First; at < span.End; at += a.bundleEntries() {
		first, number := a.segment(a.segmentOf(at)).First, at>>a.BundleHeight
		records, index := files[oldPath(first, entriesSuffix)], files[oldPath(first, indexSuffix)]
		s, err := l.Extract(a.bundleAround(at), math.MaxInt)
		must(t, err)
		waypoint := append(s.Waypoints, nil)[0]
		body := disk.Seal(appendEntries(appendOptional(nil, waypoint), s.Entries), 0, number)
		length := uint32(pack.HeaderBytes + len(body))
		header := disk.Seal(littleEndian.AppendUint32(littleEndian.AppendUint64([]byte{oldFormat}, number), length), 0, 0)
		slot := littleEndian.AppendUint32(littleEndian.AppendUint64(nil, uint64(len(records))), length)
		index = append(index, make([]byte, a.slotOffset(at)-int64(len(index)))...)
		index = append(index, disk.Seal(entry.AppendBool(slot, waypoint != nil), 0, number)...)
		for above := range bits.TrailingZeros64(number+1) + 1 {
			level := a.BundleHeight + above
			hash, err := l.Node(level, number>>above)
			must(t, err)
			index = append(index, disk.Seal(hash[:], 0, (2*(number>>above)+1)<<level-1)...)
		}
		files[oldPath(first, entriesSuffix)], files[oldPath(first, indexSuffix)] = slices.Concat(records, header, body), index
	}
	return files
}

// age closes a ledger, and leaves its folder as release 0.3.0 would have. It returns the archive's files.
func (d *driver) age(holes ...Span) map[string][]byte {
	d.reopen()
	files, b := oldFiles(d.t, d.Ledger, Span{End: d.Archived()}), *d.bases.last
	must(d.t, d.closeFiles())
	for _, path := range append(d.archiveFiles(), folder+"/"+rootsName) {
		must(d.t, d.fs.RemoveAll(path))
	}
	b.format, b.holes = oldFormat, holes
	d.put(map[string][]byte{folder + "/1.base": b.encode(), folder + "/2.base": b.encode()})
	d.put(files)
	return files
}

func (d *driver) put(files map[string][]byte) {
	for path, data := range files {
		must(d.t, disk.ReplaceFile(d.fs, path, slices.Clone(data)))
	}
}

// checkMigrated wants all entries, in nothing but packs.
func (d *driver) checkMigrated() {
	d.t.Helper()
	d.mendAlone()
	d.reopen()
	must(d.t, differs(d.Ledger, d.synced))
	for path := range contents(d.t, d.fs) {
		if strings.Contains(path, "/archive/") != strings.HasSuffix(path, pack.Suffix) || strings.HasSuffix(path, remnantSuffix) || strings.HasSuffix(path, missedSuffix) {
			d.t.Fatalf("%s is left", path)
		}
	}
}

// The archive may be far larger than the time or the room that a start has.
func TestAnOldArchiveIsServedAtOnceAndConvertedLater(t *testing.T) {
	for size := uint64(3); size < 200; size += 13 {
		d := newDriver(t, size, vfs.NewMem(), Tiny())
		d.grow(size)
		files := d.age()
		for range 2 {
			d.open()
			must(t, errors.Join(differs(d.Ledger, d.synced), d.closeFiles()))
		}
		if now := d.archiveFiles(); len(now) != len(files) || slices.ContainsFunc(now, func(path string) bool { return !strings.HasSuffix(path, frozenSuffix) }) {
			t.Fatalf("a start has made %v of %d files", now, len(files))
		}
		d.open()
		waypoint := d.Waypoint(0)
		d.grow(size + 9)
		if d.checkMigrated(); size > 20 && d.Waypoint(0).Size != waypoint.Size {
			t.Fatalf("the first waypoint was at %d, and is at %d", waypoint.Size, d.Waypoint(0).Size)
		}
	}
}

func TestAnOldArchiveNeedsNoIndex(t *testing.T) {
	for _, size := range []uint64{38, 90, 150, 300} {
		for name, harm := range map[string]func(index []byte) []byte{
			"emptied": func([]byte) []byte { return nil },
			"flipped": func(index []byte) []byte { index[len(index)/2] ^= 1; return index },
			"cut":     func(index []byte) []byte { return index[:len(index)/2] },
		} {
			t.Log(size, name)
			d := newDriver(t, 1, vfs.NewMem(), Tiny())
			d.grow(size)
			for path, data := range d.age() {
				if strings.HasSuffix(path, indexSuffix) {
					d.put(map[string][]byte{path: harm(data)})
				}
			}
			d.open()
			must(t, serves(d.Ledger, d.synced, true))
			d.checkMigrated()
		}
	}
}

func TestALossInAnOldArchiveStaysAsLargeAsItWas(t *testing.T) {
	d, lost := newDriver(t, 1, vfs.NewMem(), Tiny()), []Span{{8, 12}, {32, 64}}
	d.grow(150)
	files := d.age(lost...)
	first := files[oldPath(0, entriesSuffix)]
	first[bytes.Index(first, []byte("<entry 10>"))]++
	d.put(files)
	must(t, d.fs.Remove(oldPath(32, entriesSuffix)))
	for range 3 {
		if d.open(); !slices.Equal(d.Lacking(), lost) {
			t.Fatalf("it lacks %v", d.Lacking())
		}
		d.mendAlone()
		must(t, errors.Join(serves(d.Ledger, d.synced, true), d.Close()))
	}
	d.open()
	fill(t, d.Ledger, d.twin().Ledger)
	d.checkMigrated()
}

// withRemnant returns a closed folder of 0.3.0 in which some entries are in a remnant alone.
func withRemnant(t *testing.T, fs vfs.FS) *driver {
	d := newDriver(t, 1, fs, Tiny())
	d.grow(110)
	kept, err := d.Extract(Span{44, 72}, math.MaxInt)
	must(t, err)
	first, later := oldFiles(t, d.Ledger, Span{32, 44}), oldFiles(t, d.Ledger, Span{72, 96})
	d.age(Span{44, 72})
	d.put(first)
	d.put(later)
	d.put(map[string][]byte{folder + "/44-72.remnant": disk.Seal(kept.Append([]byte{oldFormat}), 0, 0), folder + "/32.missed": nil})
	return d
}

func TestCrashWhileMigrating(t *testing.T) {
	for seed := range max(1, *crashSeeds/4) {
		random, memory := rand.New(rand.NewPCG(seed, 7)), vfs.NewCrashableMem()
		d := withRemnant(t, memory)
		d.fs = disktest.BeforeChanges(memory, func() error {
			after := &driver{t: t, fs: disktest.PowerLoss(t, memory, random), options: Tiny(), synced: d.synced}
			after.open()
			must(t, serves(after.Ledger, d.synced, true))
			after.checkMigrated()
			return nil
		})
		d.open()
		d.checkMigrated()
	}
}

// Release 0.2.0 has written later entries into the file that stood in for a missing one, and kept no remnants.
func TestAFileCanBePutBackOverAStandInOfAnOlderRelease(t *testing.T) {
	for _, noted := range []bool{false, true} {
		for _, tidied := range []bool{false, true} {
			d := newDriver(t, 1, vfs.NewMem(), Tiny())
			d.grow(90)
			away, standIn := oldFiles(t, d.Ledger, Span{0, 8}), oldFiles(t, d.Ledger, Span{8, 32})
			delete(away, oldPath(0, indexSuffix))
			d.age(Span{0, 8})
			if d.put(standIn); noted {
				d.put(map[string][]byte{folder + "/0.missed": nil})
			}
			if d.open(); tidied {
				d.mendAlone()
			}
			must(t, d.closeFiles())
			d.put(away)
			d.open()
			d.checkMigrated()
		}
	}
}

func TestAnOldCopyOfAnOldArchiveFileCostsNoLaterEntry(t *testing.T) {
	for _, running := range []bool{false, true} {
		d := newDriver(t, 1, vfs.NewMem(), Tiny())
		d.grow(200)
		old := oldFiles(t, d.Ledger, Span{32, 40})
		d.age()
		if d.open(); !running {
			must(t, d.Close())
		}
		if d.put(old); !running {
			d.open()
		}
		must(t, serves(d.Ledger, d.synced, false))
		d.checkMigrated()
	}
}

// The ledger renames the file between two writes of the copy.
func TestAWriteInTheMiddleOfACopyOfAnOldFileCostsNoEntry(t *testing.T) {
	d, _, _ := twins(t, 20)
	path := oldPath(0, entriesSuffix)
	old := d.age()[path]
	must(t, d.fs.Remove(path))
	d.open()
	finish := d.beginCopy(path, old, pack.HeaderBytes+1)
	d.grow(28)
	d.mendAlone()
	finish()
	d.checkMigrated()
	must(t, d.Close())
}

func TestOldFilesOfAnotherLedgerAreNeitherServedNorRemoved(t *testing.T) {
	d, other := newDriver(t, 1, vfs.NewMem(), Tiny()), newDriver(t, 2, vfs.NewMem(), Tiny())
	d.grow(110)
	other.grow(110)
	d.age()
	d.put(oldFiles(t, other.Ledger, Span{0, 64}))
	d.open()
	d.checkRefuses(40)
	fill(t, d.Ledger, d.twin().Ledger)
	d.mendAlone()
	must(t, serves(d.Ledger, d.synced, false))
	if kept := fmt.Sprint(d.archiveFiles()); strings.Count(kept, entriesSuffix) != 2 {
		t.Fatalf("the files are %v", kept)
	}
}
