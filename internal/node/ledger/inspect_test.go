package ledger

import (
	"errors"
	"math"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tidewater.example/tidewater/internal/node/disk"
	"tidewater.example/tidewater/internal/node/disk/disktest"
	"tidewater.example/tidewater/merkle"
)

func archivePath(first uint64, index bool) string {
	return folder + "/archive/" + fileKey{first, index}.name()
}

// twins returns two ledgers with the same entries. The first is in a real folder, whose pages can be lost.
func twins(t *testing.T, size uint64) (d, peer *driver, fs *disktest.BadPages) {
	t.Chdir(t.TempDir())
	fs = &disktest.BadPages{FS: vfs.Default}
	d, peer = newDriver(t, 1, fs, Tiny()), newDriver(t, 1, vfs.NewMem(), Tiny())
	d.grow(size)
	peer.grow(size)
	return d, peer, fs
}

func TestALostFileIsOneHole(t *testing.T) {
	for name, harm := range map[string]func(fs *disktest.BadPages, path string) error{
		"removed": func(_ *disktest.BadPages, path string) error { return os.Remove(path) },
		"removed with its index": func(_ *disktest.BadPages, path string) error {
			return errors.Join(os.Remove(path), os.Remove(path[:len(path)-len("entries")]+"index"))
		},
		"emptied":   func(_ *disktest.BadPages, path string) error { return os.Truncate(path, 0) },
		"cut short": func(_ *disktest.BadPages, path string) error { return os.Truncate(path, 10) },
		"replaced":  func(fs *disktest.BadPages, path string) error { return disk.ReplaceFile(fs, path, make([]byte, 9000)) },
		"a folder": func(_ *disktest.BadPages, path string) error {
			return errors.Join(os.Remove(path), os.Mkdir(path, 0o700))
		},
		"unreadable": func(fs *disktest.BadPages, path string) error {
			fs.Lose(path, 0, 1<<15)
			return nil
		},
	} {
		for _, running := range []bool{false, true} {
			for _, first := range []uint64{0, 64, 128} { // the last is the file that is being written
				d, peer, fs := twins(t, 150)
				if d.reopen(); !running {
					must(t, d.Close())
				}
				must(t, harm(fs, archivePath(first, false)))
				if running {
					if name == "unreadable" { // Its size is right, so it takes a reader or the scrub.
						_, _ = d.Entry(first)
					}
					must(t, d.Inspect())
				} else {
					d.open()
				}
				if want := []Span{{first, min(first+32, d.Archived())}}; !slices.Equal(d.Missing(), want) {
					t.Fatalf("%s, running %t: the holes are %v, want %v", name, running, d.Missing(), want)
				}
				d.grow(200)
				peer.grow(200)
				fill(t, d.Ledger, peer.Ledger)
				d.reopen()
				if err := differs(d.Ledger, d.synced); err != nil || !d.Whole() {
					t.Fatalf("%s, running %t, file %d: %v, with holes %v", name, running, first, err, d.Missing())
				}
				if aside, _ := filepath.Glob(folder + "/archive/*" + disk.SetAsideSuffix); len(aside) > 0 {
					t.Fatalf("%v is left", aside)
				}
				must(t, d.Close())
			}
		}
	}
}

func TestARunningLedgerInspectsItself(t *testing.T) {
	d, _, _ := twins(t, 100)
	d.options.Inline = false
	d.reopen()
	must(t, errors.Join(os.Remove(archivePath(32, false)), os.Remove(archivePath(0, true))))
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
		if _, err := os.Stat(archivePath(0, true)); err == nil && slices.Equal(d.Missing(), []Span{{32, 64}}) {
			break
		} else if time.Now().After(deadline) {
			t.Fatalf("the holes are %v, and the index: %v", d.Missing(), err)
		}
	}
	must(t, d.Close())
}

func TestAWriteDoesNotHideThatAFileWasCutShort(t *testing.T) {
	d, _, _ := twins(t, 75)
	d.reopen()
	d.grow(84)
	must(t, errors.Join(d.moveBase(), os.Truncate(archivePath(64, false), 10)))
	lost := Span{64, d.Archived()}
	d.grow(91)
	must(t, errors.Join(d.moveBase(), d.Inspect()))
	if !slices.Equal(d.Missing(), []Span{lost}) {
		t.Fatalf("the holes are %v, want %v", d.Missing(), lost)
	}
}

func TestAHalfFilledFileIsNotWholeAfterACrash(t *testing.T) {
	memory := vfs.NewCrashableMem()
	d, peer := newDriver(t, 1, memory, Tiny()), newDriver(t, 1, vfs.NewMem(), Tiny())
	d.grow(100)
	peer.grow(100)
	must(t, errors.Join(d.Close(), memory.Remove(archivePath(32, false))))
	d.open()
	s, err := peer.Extract(Span{48, 64}, math.MaxInt)
	must(t, err)
	proof, err := merkle.ProveConsistency(peer, s.End(), d.Size())
	must(t, errors.Join(err, d.Fill(s, d.Size(), proof), d.archive.files.sync()))
	l, err := Open(memory.CrashClone(vfs.CrashCloneCfg{}), folder, Tiny())
	must(t, err)
	if !l.archive.holes.has(32) {
		t.Fatalf("the holes are %v", l.Missing())
	}
}

func TestTroubleWithTheProcessIsNoHole(t *testing.T) {
	for kind, cause := range map[errorfs.OpKind]error{errorfs.OpOpen: syscall.EMFILE, errorfs.OpFileReadAt: syscall.ENOMEM} {
		failing := false
		d := newDriver(t, 1, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if failing && op.Kind == kind {
				return cause
			}
			return nil
		})), Tiny())
		d.grow(100)
		d.reopen()
		must(t, d.archive.files.close())
		clear(d.archive.files.open)
		failing = true
		if _, err := d.Entry(0); !errors.Is(err, cause) || !d.Whole() {
			t.Fatalf("%v gave %v, and the holes %v", cause, err, d.Missing())
		}
		failing = false
		must(t, serves(d.Ledger, d.synced, false))
	}
}

func TestRecordsAreFoundPastADamagedHeader(t *testing.T) {
	d := newDriver(t, 1, vfs.NewMem(), Tiny())
	d.grow(100)
	d.reopen()
	header, err := d.archive.storedSlot(1)
	must(t, err)
	must(t, d.archive.files.write(fileKey{}, make([]byte, recordHeaderBytes), header.offset))
	must(t, d.archive.files.write(fileKey{index: true}, make([]byte, d.archive.slotOffset(7)-d.archive.slotOffset(4)), d.archive.slotOffset(4)))
	d.reopen()
	if scrub(t, d.Ledger); !slices.Equal(d.Missing(), []Span{{4, 8}}) {
		t.Fatalf("the holes are %v", d.Missing())
	}
}

func TestFillKeepsWhatMayBeReclaimed(t *testing.T) {
	d, peer, _ := twins(t, 100)
	d.reopen()
	d.archive.lose(Span{32, 64}) // as after a fault of the medium that has passed
	s, err := peer.Extract(Span{60, 64}, math.MaxInt)
	must(t, err)
	proof, err := merkle.ProveConsistency(peer, s.End(), d.Size())
	must(t, errors.Join(err, d.Fill(s, d.Size(), proof)))
	if scrub(t, d.Ledger); !d.Whole() {
		t.Fatalf("the holes are %v", d.Missing())
	}
}
