package ledger

import (
	"errors"
	"math"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tidewater.example/tidewater/internal/lab/effort"
	"tidewater.example/tidewater/internal/node/disk"
	"tidewater.example/tidewater/internal/node/disk/disktest"
	"tidewater.example/tidewater/internal/node/pack"
	"tidewater.example/tidewater/merkle"
)

// overwrite durably zeroes some bytes of a file.
func (d *driver) overwrite(f *file, offset int64, length int) {
	opened, err := d.fs.OpenReadWrite(f.path, vfs.WriteCategoryUnspecified)
	must(d.t, err)
	must(d.t, errors.Join(disk.Overwrite(opened, make([]byte, length), offset), opened.Close()))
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
	effort.Long(t)
	for name, harm := range map[string]func(fs *disktest.BadPages, path string) error{
		"removed":   func(_ *disktest.BadPages, path string) error { return os.Remove(path) },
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
			for _, first := range []uint64{0, 64, 128} { // the last is in no full pack
				d, peer, fs := twins(t, 150)
				d.reopen()
				lost := d.packAt(first)
				if !running {
					must(t, d.Close())
				}
				must(t, harm(fs, lost.path))
				if running {
					if name == "unreadable" { // Its size is right, so it takes a reader or the scrub.
						_, _ = d.Entry(first)
					}
					must(t, d.Inspect())
				} else {
					d.open()
				}
				if want := []Span{lost.span}; !slices.Equal(d.Missing(), want) {
					t.Fatalf("%s, running %t: the holes are %v, want %v", name, running, d.Missing(), want)
				}
				d.grow(200)
				peer.grow(200)
				fill(t, d.Ledger, peer.Ledger)
				d.reopen()
				if err := differs(d.Ledger, d.synced); err != nil || !d.Whole() {
					t.Fatalf("%s, running %t, file %d: %v, with holes %v", name, running, first, err, d.Missing())
				}
				if d.checkMigrated(); fs.Lost() > 0 {
					t.Fatal("the unreadable file is left")
				}
				must(t, d.Close())
			}
		}
	}
}

func TestARunningLedgerInspectsItself(t *testing.T) {
	effort.Medium(t)
	d, _, _ := twins(t, 100)
	d.options.Inline = false
	d.reopen()
	old := d.backup()
	await := func(what string, done func() bool) {
		for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(10 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("%s has not happened: the holes are %v, and the files %v", what, d.Missing(), d.archiveFiles())
			}
		}
	}
	must(t, os.Remove(d.packAt(32).path))
	await("the hole", func() bool { return slices.Equal(d.Missing(), []Span{{32, 64}}) })
	d.put(old)
	d.grow(140)
	await("the merge", func() bool {
		_, err := d.Reclaim(everything)
		must(t, err)
		return d.Whole() && d.packAt(96) != nil && d.packAt(96).span == Span{96, 128} && d.Archived() == d.lastBundle(d.Size())
	})
	must(t, d.Close())
}

func TestAHalfFilledHoleIsNotWholeAfterACrash(t *testing.T) {
	memory := vfs.NewCrashableMem()
	d := newDriver(t, 1, memory, Tiny())
	d.grow(100)
	must(t, errors.Join(d.Close(), memory.Remove(d.packAt(32).path)))
	d.open()
	must(t, d.fillPiece(d.twin(), Span{48, 64}))
	l, err := Open(memory.CrashClone(vfs.CrashCloneCfg{}), folder, Tiny())
	must(t, err)
	if _, err := l.Reclaim(everything); err != nil || !slices.Equal(l.Missing(), []Span{{32, 48}}) {
		t.Fatalf("the holes are %v (%v)", l.Missing(), err)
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
		must(t, d.archive.handles.close())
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
	f := d.packAt(0)
	first, _ := pack.ParseHeader(d.backup()[f.path])
	d.overwrite(f, int64(first.Length), pack.HeaderBytes)
	d.overwrite(f, f.size-100, 100)
	d.reopen()
	if d.mendAlone(); !slices.Equal(d.Missing(), []Span{{4, 8}}) {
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
	if d.mendAlone(); !d.Whole() {
		t.Fatalf("the holes are %v", d.Missing())
	}
}
