package ledger

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/internal/lab/effort"
	"tidewater.example/tidewater/internal/node/disk"
	"tidewater.example/tidewater/internal/node/disk/disktest"
	"tidewater.example/tidewater/internal/node/platform"
)

func flipBit(t *testing.T, fs vfs.FS, f *frame) {
	t.Helper()
	path := folder + "/" + f.run.file.name
	data, err := disk.ReadFile(fs, path)
	must(t, err)
	data[f.run.offset+20] ^= 1
	must(t, disk.ReplaceFile(fs, path, data))
}

// openPatched opens a ledger, and closes its rifts with the entries of a picture.
func openPatched(t *testing.T, fs vfs.FS, p picture) (l *Ledger, gaps int) {
	t.Helper()
	for ; ; gaps++ {
		l, err := Open(fs, folder, Tiny())
		must(t, err)
		span, open := l.Rift()
		if !open {
			return l, gaps
		}
		if !l.Damaged() || l.Stamp() != (platform.Stamp{}) || l.Size() != l.Committed() {
			t.Fatal("a ledger with a gap shows its stamp or an unproved tail")
		}
		must(t, serves(l, p, true))
		must(t, errors.Join(l.Patch(p.entries[span.First:span.End]), l.Close()))
	}
}

// Damage to any frames but the last leaves the ledger as it was, if a later frame has a certificate
// that covers them. Otherwise the ledger says that it is damaged.
func TestDamageInsideTheLogIsMendedOrOwned(t *testing.T) {
	effort.Medium(t)
	outcomes := map[string]int{}
	for seed := range uint64(400) {
		memory := vfs.NewCrashableMem()
		d := newDriver(t, seed, memory, Tiny())
		for range 40 + seed%100 {
			must(t, d.step())
		}
		covered := seed%2 == 0
		if covered {
			d.add(1)
			d.commit(d.Size())
		}
		d.add(2)
		must(t, d.write())
		fs, frames := memory.CrashClone(vfs.CrashCloneCfg{}), d.log.frames
		for _, i := range d.random.Perm(max(0, len(frames)-1))[:min(max(0, len(frames)-1), 1+d.random.IntN(3))] {
			flipBit(t, fs, frames[i])
		}
		l, gaps := openPatched(t, fs, d.synced)
		if l.Damaged() && !covered {
			outcomes["damaged"]++
			must(t, serves(l, d.synced, false))
			continue
		}
		outcomes[fmt.Sprint(min(gaps, 2), " gaps")]++
		if err := differs(l, d.synced); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		d.Ledger, d.fs, d.now = l, fs, d.synced.clone()
		d.grow(d.Size() + 40)
		checkCrash(t, fs.CrashClone(vfs.CrashCloneCfg{}), d.synced)
	}
	if t.Log(outcomes); len(outcomes) != 4 {
		t.Fatal("not every outcome was reached")
	}
}

// gapped returns a crashed disk on which a frame with committed entries is damaged.
func gapped(t *testing.T) (*driver, *vfs.MemFS) {
	memory := vfs.NewCrashableMem()
	d := newDriver(t, 5, memory, Tiny())
	d.grow(70)
	d.reopen()
	d.grow(78)
	d.add(2)
	must(t, d.write())
	fs := memory.CrashClone(vfs.CrashCloneCfg{})
	flipBit(t, fs, d.log.frames[0])
	return d, fs
}

func TestARiftOutlastsRestartsAndWrongEntries(t *testing.T) {
	d, fs := gapped(t)
	for range 2 {
		l, err := Open(fs, folder, Tiny())
		must(t, err)
		span, open := l.Rift()
		wrong := slices.Clone(d.synced.entries[span.First:span.End])
		if wrong[len(wrong)-1] = []byte("x"); !open || l.Patch(wrong) == nil || l.Patch(wrong[1:]) == nil {
			t.Fatalf("the gap is %v, and wrong entries were taken", span)
		}
		must(t, l.Close())
	}
	l, _ := openPatched(t, fs, d.synced)
	must(t, differs(l, d.synced))
}

func TestACrashWhilePatchingLosesNothing(t *testing.T) {
	d, memory := gapped(t)
	random := rand.New(rand.NewPCG(1, 1))
	var crashes []*vfs.MemFS
	openPatched(t, disktest.BeforeChanges(memory, func() error {
		crashes = append(crashes, disktest.PowerLoss(t, memory, random))
		return nil
	}), d.synced)
	for _, fs := range crashes {
		l, _ := openPatched(t, fs, d.synced)
		must(t, differs(l, d.synced))
	}
}

func TestARiftThatIsGivenUpCostsTheStamp(t *testing.T) {
	d, fs := gapped(t)
	l, err := Open(fs, folder, Tiny())
	must(t, err)
	must(t, errors.Join(l.DropRift(), l.Close()))
	l, gaps := openPatched(t, fs, d.synced)
	if gaps > 0 || !l.Damaged() || l.Size() < 70 {
		t.Fatalf("%d gaps, damaged is %t, and the size %d", gaps, l.Damaged(), l.Size())
	}
	must(t, serves(l, d.synced, false))
}

// A page that the disk cannot read has the same outcome as one of zeros, and is usable afterwards.
func TestAnUnreadablePageIsDamage(t *testing.T) {
	d, memory := crashedWithTail(t)
	peer, _ := crashedWithTail(t)
	for path, data := range contents(t, memory.CrashClone(vfs.CrashCloneCfg{})) {
		for offset := int64(0); offset < int64(len(data)); offset += disk.PageBytes {
			fs := &disktest.BadPages{FS: memory.CrashClone(vfs.CrashCloneCfg{})}
			fs.Lose(path, offset, offset+1)
			l, _ := openPatched(t, fs, d.synced)
			scrub(t, l)
			fill(t, l, peer.Ledger)
			must(t, serves(l, d.synced, false))
			if filepath.Ext(path) != logSuffix {
				must(t, differs(l, d.synced))
			}
			must(t, errors.Join(l.Write(l.Cut(platform.Stamp{Start: 2, Sync: 1})), l.moveBase(), l.Inspect(), l.Close()))
			if fs.Lost() > 0 {
				t.Errorf("%s still cannot be read at %d", path, offset)
			}
		}
	}
}

func TestNothingIsVouchedForOnARemovedLog(t *testing.T) {
	for _, pattern := range []string{"*.log", "*.base", "archive", ""} {
		d, peer, _ := twins(t, 100)
		paths, _ := filepath.Glob(filepath.Join(folder, pattern))
		for _, path := range paths {
			must(t, os.RemoveAll(path))
		}
		var err error
		if pattern == "*.base" {
			err = d.Inspect()
		}
		for writes := 0; err == nil && (writes == 0 || pattern == "archive"); writes++ {
			d.add(1)
			d.commit(d.Size())
			err = d.write()
		}
		if !errors.Is(err, disk.ErrRemoved) || !errors.Is(d.Close(), disk.ErrRemoved) {
			t.Fatalf("after the removal of %q: %v", pattern, err)
		}
		l, err := Open(d.fs, folder, Tiny())
		must(t, err)
		if pattern != "" && (l.Stamp().Before(d.synced.stamp) || l.Damaged()) {
			t.Fatalf("the removal of %q cost the stamp", pattern)
		}
		if _, err := l.Read(0, math.MaxUint64, math.MaxInt); pattern == "archive" == (err == nil) {
			t.Fatalf("reading after the removal of %q: %v", pattern, err)
		}
		must(t, errors.Join(l.Close(), peer.Close()))
	}
}
