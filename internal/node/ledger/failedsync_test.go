package ledger

import (
	"bytes"
	"errors"
	"math"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/internal/lab/effort"
	"tidewater.example/tidewater/internal/node/disk"
	"tidewater.example/tidewater/internal/node/disk/disktest"
	"tidewater.example/tidewater/merkle"
)

// watchedFS tells of each WriteAt.
type watchedFS struct {
	vfs.FS
	wrote func(b []byte)
}

type watchedFile struct {
	vfs.File
	wrote func(b []byte)
}

func (fs watchedFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.OpenReadWrite(name, category, options...)
	return watchedFile{file, fs.wrote}, err
}

func (f watchedFile) WriteAt(b []byte, offset int64) (int, error) {
	f.wrote(b)
	return f.File.WriteAt(b, offset)
}

// After a failed sync Linux may keep the pages and mark them clean. The next process reads them, and its
// own sync succeeds without writing them, so they are lost when they leave the cache.
func TestFrameWhoseSyncFailedIsWrittenAgainBeforeItCounts(t *testing.T) {
	memory := vfs.NewMem()
	d := newDriver(t, 1, memory, Tiny())
	d.add(1)
	must(t, d.write())
	place := d.log.frames[len(d.log.frames)-1].run
	frame := make([]byte, place.length)
	_, err := place.file.ReadAt(frame, place.offset)
	must(t, err)
	must(t, d.closeFiles())

	onDisk := false
	d.fs = watchedFS{memory, func(b []byte) { onDisk = onDisk || bytes.Equal(b, frame) }}
	d.open()
	d.add(1)
	must(t, d.write())
	if place = d.log.frames[0].run; !onDisk {
		must(t, disk.Overwrite(place.file, make([]byte, place.length), place.offset))
	}
	must(t, d.closeFiles())
	d.open()
	must(t, differs(d.Ledger, d.synced))
}

// onCache returns a ledger on a disk with a page cache.
func onCache(t *testing.T, seed uint64) (*driver, *disktest.PageCache) {
	fs := &disktest.PageCache{FS: vfs.NewMem()}
	return newDriver(t, seed, fs, Tiny()), fs
}

// cutPower ends a ledger as a loss of power does, and opens it again.
func (d *driver) cutPower(fs *disktest.PageCache) {
	d.t.Helper()
	must(d.t, errors.Join(d.closeFiles(), fs.Evict()))
	d.open()
}

func ofKind(suffix string) func(path string) bool {
	return func(path string) bool { return strings.HasSuffix(path, suffix) }
}

func TestBasesWhoseSyncFailedAreWrittenAgainBeforeTheLogIsReused(t *testing.T) {
	d, fs := onCache(t, 1)
	d.onlyLogged()
	fs.Refuse = ofKind(".base")
	if d.Close() == nil {
		t.Fatal("the base was saved on a disk that refuses it")
	}
	for range 4 { // as a service manager does
		if l, err := Open(fs, folder, Tiny()); err == nil {
			must(t, l.closeFiles())
		}
	}
	fs.Refuse = nil
	d.open()
	d.onlyLogged()
	d.cutPower(fs)
	must(t, differs(d.Ledger, d.synced))
}

// The disk refuses some of its files for a while, during which the ledger is stopped and started. Later the
// power fails.
func TestFailedSyncsAndRestartsLoseNothing(t *testing.T) {
	effort.Medium(t)
	for seed := range uint64(150) {
		d, fs := onCache(t, seed)
		for range 4 {
			for range d.random.IntN(60) {
				must(t, d.step())
			}
			fs.Refuse = ofKind([]string{"", ".base", "1.base", "2.base", ".log", unnamedSuffix, rootsName + ".new"}[d.random.IntN(7)])
			for range d.random.IntN(60) {
				if d.step() != nil {
					break
				}
			}
			_ = d.Close()
			for range d.random.IntN(4) {
				if l, err := Open(fs, folder, Tiny()); err == nil {
					_ = l.Close()
				}
			}
			fs.Refuse = nil
			if d.open(); d.Stamp() != d.synced.stamp { // The write that failed may have taken effect.
				d.synced, d.now = d.writing, d.writing.clone()
			}
			for range d.random.IntN(10) {
				must(t, d.step())
			}
			d.cutPower(fs)
			if err := differs(d.Ledger, d.synced); err != nil {
				t.Fatalf("seed %d: %v", seed, err)
			}
		}
	}
}

// fillPiece stores a span from a peer.
func (d *driver) fillPiece(peer *driver, span Span) error {
	s, err := peer.Extract(span, math.MaxInt)
	must(d.t, err)
	proof, err := merkle.ProveConsistency(peer, s.End(), d.Committed())
	must(d.t, err)
	return d.Fill(s, d.Committed(), proof)
}

// joined returns a ledger that has yet to fill in its history, and a peer that has it.
func joined(t *testing.T) (d, peer *driver, fs *disktest.PageCache) {
	d, fs = onCache(t, 1)
	peer = newDriver(t, 1, vfs.NewMem(), Tiny())
	peer.grow(100)
	base, err := peer.Base(peer.Size())
	must(t, errors.Join(err, d.Close(), Rebase(fs, folder, Tiny(), base)))
	d.open()
	return d, peer, fs
}

func TestHistoryWhoseSyncFailedIsWrittenAgainBeforeItCounts(t *testing.T) {
	d, peer, fs := joined(t)
	fs.Refuse = ofKind(unnamedSuffix)
	if d.fillPiece(peer, d.Missing()[0]) == nil {
		t.Fatal("history was stored on a disk that refuses it")
	}
	for range 4 {
		_ = d.Close()
		d.open()
		if _, _ = d.Reclaim(everything); d.Whole() {
			t.Fatal("history counts on a disk that refuses it")
		}
	}
	_ = d.Close()
	fs.Refuse = nil
	d.open()
	fill(t, d.Ledger, peer.Ledger)
	d.mendAlone()
	d.cutPower(fs)
	must(t, serves(d.Ledger, peer.now, false))
}
