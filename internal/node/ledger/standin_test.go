package ledger

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/internal/lab/known"
	"tidewater.example/tidewater/internal/node/disk"
	"tidewater.example/tidewater/internal/node/disk/disktest"
)

// The file is moved while the ledger runs, and memory or a peer makes its stand-in whole.
func TestAFileThatIsPutBackOverAWholeStandInCostsNoLaterEntry(t *testing.T) {
	for size := uint64(8); size < 70; size += 3 {
		for _, more := range []uint64{12, 80} {
			d, peer := newDriver(t, 1, vfs.NewMem(), Tiny()), newDriver(t, 1, vfs.NewMem(), Tiny())
			d.grow(size)
			peer.grow(size + more)
			must(t, d.keepUp())
			path := archivePath((d.Archived()-1)&^31, false)
			must(t, errors.Join(d.fs.Rename(path, "away"), d.Inspect()))
			fill(t, d.Ledger, peer.Ledger)
			d.grow(size + more/2)
			d.reopen()
			d.grow(size + more)
			must(t, errors.Join(d.UseRemnants(), d.Close(), d.fs.Rename("away", path)))
			d.open()
			d.mendAlone()
			if err := differs(d.Ledger, d.synced); err != nil {
				t.Fatalf("%d entries and %d more: the holes are %v: %v", size, more, d.Missing(), err)
			}
		}
	}
}

func TestAFileThatTheBaseKnowsNothingOfCanBePutBack(t *testing.T) {
	d, path := newDriver(t, 1, vfs.NewMem(), Tiny()), archivePath(32, false)
	d.grow(28)
	d.reopen()
	d.grow(38)
	must(t, errors.Join(d.archiveBefore(d.Size()), d.closeFiles(), d.fs.Rename(path, "away")))
	if d.open(); d.Archived() > 32 {
		t.Fatalf("the base has moved to %d", d.Archived())
	}
	d.grow(70)
	must(t, errors.Join(d.Close(), d.fs.Rename("away", path)))
	d.open()
	d.mendAlone()
	must(t, differs(d.Ledger, d.synced))
}

func TestCrashBesideAStandIn(t *testing.T) {
	for seed := range max(1, *crashSeeds/4) {
		random, memory, path := rand.New(rand.NewPCG(seed, 8)), vfs.NewCrashableMem(), archivePath(0, false)
		var d *driver
		var moved []byte
		d = newDriver(t, seed, disktest.BeforeChanges(memory, func() error {
			if moved == nil {
				return nil
			}
			after := &driver{t: t, fs: disktest.PowerLoss(t, memory, random), options: Tiny()}
			after.open()
			must(t, errors.Join(after.Inspect(), after.UseRemnants(), after.Close(), disk.ReplaceFile(after.fs, path, moved)))
			after.open()
			if after.mendAlone(); differs(after.Ledger, d.synced) != nil {
				must(t, differs(after.Ledger, d.writing))
			}
			return nil
		}), Tiny())
		d.grow(10)
		must(t, d.moveBase())
		old := contents(t, memory)[path]
		must(t, errors.Join(memory.Remove(path), disk.SyncDir(memory, folder+"/archive")))
		moved = old
		must(t, d.Inspect())
		d.grow(45)
		must(t, d.Close())
	}
}

// Nothing tells the ledger that a copy has been made, so it keeps no second one of what follows.
func TestAnOldCopyOfAnArchiveFileCostsNoLaterEntry(t *testing.T) {
	d, path := newDriver(t, 1, vfs.NewMem(), Tiny()), archivePath(32, false)
	d.grow(42)
	d.reopen()
	old, copied := contents(t, d.fs)[path], d.Archived()
	d.grow(200)
	must(t, errors.Join(d.Close(), disk.ReplaceFile(d.fs, path, old)))
	d.open()
	d.mendAlone()
	must(t, serves(d.Ledger, d.synced, true))
	known.Bug(t, "old-copy-over-archive-file", func() error {
		if d.Whole() {
			return nil
		}
		lost := []Span{{copied, 64}}
		if !slices.Equal(d.Lacking(), lost) {
			t.Errorf("it lacks %v by its own account, and %v in truth", d.Lacking(), lost)
		}
		for position := range d.Size() {
			if _, err := d.Entry(position); (err != nil) != (copied <= position && position < 64) {
				t.Errorf("with %v lost, reading %d gives %v", lost, position, err)
			}
		}
		if onDisk := d.heldAnywhere(lost[0]); len(onDisk) > 0 {
			t.Errorf("positions %v are still in some file", onDisk)
		}
		return fmt.Errorf("%v is in no file", lost)
	})
}

// heldAnywhere returns the positions of a span whose marks are in any of the ledger's files.
func (d *driver) heldAnywhere(span Span) (held []uint64) {
	for _, data := range contents(d.t, d.fs) {
		for position := span.First; position < span.End; position++ {
			if bytes.Contains(data, fmt.Appendf(nil, "<entry %d>", position+1)) {
				held = append(held, position)
			}
		}
	}
	return held
}

// Writes come between the return of the file and the inspection that finds what the index no longer describes.
func TestAFileThatIsPutBackUnderLoadIsNotWrittenOver(t *testing.T) {
	for _, copied := range []bool{false, true} {
		for _, whole := range []bool{false, true} {
			for size := uint64(6); size < 16; size += 3 {
				d, peer, _ := twins(t, size)
				d.reopen()
				d.grow(size + 8)
				must(t, d.moveBase())
				path := archivePath(0, false)
				old, err := os.ReadFile(path)
				must(t, err)
				putBack := moveAway(t, "archive/*.entries")
				if must(t, d.Inspect()); whole {
					peer.grow(d.Size())
					fill(t, d.Ledger, peer.Ledger)
				}
				if copied {
					must(t, os.WriteFile(path, old, 0o600))
				} else {
					putBack()
				}
				d.grow(d.Size() + 4)
				must(t, d.moveBase())
				d.grow(d.Size() + 4)
				must(t, d.moveBase())
				if now, _ := os.ReadFile(path); !bytes.HasPrefix(now, old) {
					t.Errorf("size %d, copied %t, whole %t: the file has been written over", size, copied, whole)
				}
				d.mendAlone()
				d.reopen()
				d.mendAlone()
				must(t, errors.Join(differs(d.Ledger, d.synced), d.Close()))
			}
		}
	}
}

// afterAnOlderRelease returns a closed ledger that has filled a stand-in and kept no remnants, as release 0.2.0 does.
func afterAnOlderRelease(t *testing.T, size uint64, suffixes ...string) *driver {
	d := newDriver(t, 1, vfs.NewCrashableMem(), Tiny())
	d.grow(10)
	d.reopen()
	must(t, errors.Join(d.fs.Rename(archivePath(0, false), "away"), d.Inspect()))
	d.grow(size)
	must(t, d.Close())
	for path := range contents(t, d.fs) {
		if slices.Contains(suffixes, filepath.Ext(path)) {
			must(t, d.fs.Remove(path))
		}
	}
	return d
}

// startAndPutBack runs the ledger once, puts the file back, and returns what is wrong then.
func (d *driver) startAndPutBack() error {
	d.open()
	must(d.t, errors.Join(d.closeFiles(), d.fs.Rename("away", archivePath(0, false))))
	d.open()
	d.mendAlone()
	return differs(d.Ledger, d.synced)
}

// Release 0.2.0 leaves a note alone, and keeps no remnants for it.
func TestAFileCanBePutBackAfterATimeOnAnOlderRelease(t *testing.T) {
	d := afterAnOlderRelease(t, 90, remnantSuffix)
	err := d.startAndPutBack()
	must(t, serves(d.Ledger, d.synced, true))
	known.Bug(t, "stand-in-of-older-release", func() error { return err })
}

// The ledger's volume may be far smaller than the archive's.
func TestAStartCopiesNoArchiveFile(t *testing.T) {
	d := afterAnOlderRelease(t, 90, remnantSuffix)
	d.open()
	if kept, err := d.remnants(); err != nil || len(kept) > 0 {
		t.Errorf("it has made %d remnants (%v)", len(kept), err)
	}
}

// Release 0.2.0 leaves no note, and a hole alone does not tell a stand-in from a file that is being fetched.
func TestAFileThatAnOlderReleaseMissedCanBePutBack(t *testing.T) {
	d := afterAnOlderRelease(t, 90, remnantSuffix, missedSuffix)
	err := d.startAndPutBack()
	must(t, serves(d.Ledger, d.synced, true))
	known.Bug(t, "stand-in-of-older-release", func() error { return err })
}

// What memory stores again lies before the base, and leaves the window in time.
func TestWhatMemoryPutsIntoAStandInIsKeptBesideIt(t *testing.T) {
	d, path := newDriver(t, 1, vfs.NewMem(), Tiny()), archivePath(0, false)
	d.grow(6)
	if must(t, errors.Join(d.moveBase(), d.fs.Remove(path), d.Inspect())); !d.Whole() {
		t.Fatalf("memory lacks %v", d.Missing())
	}
	d.grow(200)
	must(t, errors.Join(d.Close(), disk.ReplaceFile(d.fs, path, nil)))
	d.open()
	d.mendAlone()
	must(t, differs(d.Ledger, d.synced))
}

// The ledger and the copy are two writers of one file. The copy's source still has all that they spoil.
func TestAWriteInTheMiddleOfACopyCostsNoEntry(t *testing.T) {
	d, _, _ := twins(t, 20)
	d.reopen()
	path := archivePath(0, false)
	old, err := os.ReadFile(path)
	must(t, errors.Join(err, os.Remove(path), d.Inspect()))
	cut := recordHeaderBytes + 1
	must(t, os.WriteFile(path, old[:cut], 0o600))
	d.grow(28)
	must(t, d.moveBase())
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	must(t, err)
	_, err = file.WriteAt(old[cut:], int64(cut))
	must(t, errors.Join(err, file.Close()))
	d.reopen()
	d.mendAlone()
	must(t, serves(d.Ledger, d.synced, true))
	known.Bug(t, "write-during-copy-of-archive-file", func() error { return differs(d.Ledger, d.synced) })
	must(t, errors.Join(d.Close(), os.WriteFile(path, old, 0o600)))
	d.open()
	d.mendAlone()
	must(t, errors.Join(differs(d.Ledger, d.synced), d.Close()))
}
