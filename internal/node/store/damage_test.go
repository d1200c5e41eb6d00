package store

import (
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tidewater.example/tidewater/internal/lab/effort"
	"tidewater.example/tidewater/internal/node/disk"
	"tidewater.example/tidewater/internal/node/disk/disktest"
)

// aged leaves a closed store with runs in many tiers and no pins, and returns its rows and the files that hold them.
func aged(t *testing.T, config Config) (model, []string) {
	h, s := newStory(5), open(t, config)
	must(t, h.play(s, 46))
	for _, size := range s.Pins() {
		must(t, s.Unpin(size))
	}
	must(t, s.Flush())
	for s.remover.removeOne() > 0 {
		continue
	}
	must(t, s.Close())
	return h.states[46], slices.DeleteFunc(disktest.Files(t, s.FS, s.Dir), func(path string) bool { return path == s.path(lockName) })
}

// harms are the ways in which a page goes bad. Each reports whether it has changed anything.
var harms = map[string]func(page, other []byte, random *rand.Rand) bool{
	"a flipped bit": func(page, _ []byte, random *rand.Rand) bool {
		used := len(page)
		for used > 0 && page[used-1] == 0 { // nothing reads the padding of a summary
			used--
		}
		at := random.IntN(max(used, 1))
		for at < used && page[at] == 0 {
			at++
		}
		page[at] ^= 1 << random.IntN(8)
		return used > 0
	},
	"a wrong length": func(page, _ []byte, random *rand.Rand) bool {
		page[4+random.IntN(4)] ^= 0x10
		return slices.Max(page[8:]) > 0
	},
	"zeros": func(page, _ []byte, _ *rand.Rand) bool {
		defer clear(page)
		return slices.Max(page) > 0
	},
	"another page": func(page, other []byte, _ *rand.Rand) bool {
		defer copy(page, other)
		return !slices.Equal(page[:8], other[:8])
	},
}

// checkNoticed uses a damaged store in every way. Each must give right rows or ErrDamaged, and the scrub the latter.
func checkNoticed(t *testing.T, what string, s *Store, rows model) {
	t.Helper()
	read := func() []error {
		v, err := s.View()
		must(t, err)
		defer v.Close()
		return []error{rows.compareLoad(t, s), rows.compareScan(t, v, "", ""), rows.compareScan(t, v, "xm", "xn")}
	}
	if err := s.Scrub(t.Context(), 0); !errors.Is(err, ErrDamaged) {
		t.Fatalf("%s: the scrub says %v", what, err)
	}
	errs := read()
	for _, tier := range mergedTiers { // no merge may give wrong rows a good checksum
		_, err := s.mergeStep(tier)
		errs = append(errs, err)
	}
	for _, err := range append(append(errs, read()...), s.Close()) {
		if err != nil && !errors.Is(err, ErrDamaged) {
			t.Fatalf("%s: %v", what, err)
		}
	}
}

// checkHarm damages a copy of a store, both while it is open and before that.
func checkHarm(t *testing.T, what string, intact *vfs.MemFS, rows model, harm func(fs *disktest.BadPages)) {
	t.Helper()
	for _, whileOpen := range []bool{true, false} {
		fs := &disktest.BadPages{FS: intact.CrashClone(vfs.CrashCloneCfg{})}
		if !whileOpen {
			harm(fs)
		}
		s, err := Open(testConfig(fs))
		if !whileOpen && errors.Is(err, ErrDamaged) {
			continue
		}
		if must(t, err); whileOpen {
			harm(fs)
		}
		checkNoticed(t, what, s, rows)
	}
}

func overwrite(t *testing.T, fs vfs.FS, path string, data []byte, offset int) {
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	must(t, err)
	must(t, errors.Join(disk.Overwrite(file, data, int64(offset)), file.Close()))
}

func TestDamageToAnyPageIsNoticedAndNeverServed(t *testing.T) {
	effort.Medium(t)
	t.Parallel()
	intact, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(6, 6))
	rows, paths := aged(t, testConfig(intact))
	other := make([]byte, pageBytes)
	for _, path := range paths {
		data, err := disk.ReadFile(intact, path)
		must(t, err)
		checkHarm(t, path+" removed", intact, rows, func(fs *disktest.BadPages) { must(t, fs.Remove(path)) })
		for offset := 0; offset < len(data); offset += pageBytes {
			page := data[offset:min(offset+pageBytes, len(data))]
			checkHarm(t, path+" unreadable", intact, rows, func(fs *disktest.BadPages) { fs.Lose(path, int64(offset), int64(offset+1)) })
			for name, harm := range harms {
				if bad := slices.Clone(page); len(bad) > 8 && harm(bad, other, random) {
					checkHarm(t, path+" with "+name, intact, rows, func(fs *disktest.BadPages) { overwrite(t, fs, path, slices.Clone(bad), offset) })
				}
			}
			copy(other, page)
		}
	}
}

func TestFilesCutShortOnARealDiskAreDamage(t *testing.T) {
	effort.Medium(t)
	t.Parallel()
	for _, cachedBytes := range []uint64{0, 1 << 30} {
		config := testConfig(vfs.Default)
		config.Dir, config.tuning.cachedBytes = t.TempDir(), cachedBytes
		rows, paths := aged(t, config)
		s := open(t, config)
		for i, path := range slices.DeleteFunc(paths, func(path string) bool { return !isTable(path) }) {
			must(t, os.Truncate(path, int64(i%3*1000)))
		}
		if err := rows.compareLoad(t, s); !errors.Is(err, ErrDamaged) {
			t.Errorf("Load says %v", err)
		}
		checkNoticed(t, "cut short", s, rows)
		if _, err := Open(config); !errors.Is(err, ErrDamaged) {
			t.Errorf("Open says %v", err)
		}
	}
}

// Each read fails once, with an error that says nothing about the data.
func TestARefusedReadIsNotDamage(t *testing.T) {
	t.Parallel()
	intact := vfs.NewCrashableMem()
	rows, _ := aged(t, testConfig(intact))
	for failAt := int32(0); ; failAt += 1 + failAt/50 {
		refusal := errorfs.OnIndex(failAt)
		fs := errorfs.Wrap(intact.CrashClone(vfs.CrashCloneCfg{}), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind.ReadOrWrite() == errorfs.OpIsRead && op.Kind != errorfs.OpStat && refusal.Evaluate(op) {
				return syscall.EMFILE
			}
			return nil
		}))
		s, err := Open(testConfig(fs))
		if err == nil {
			v, _ := s.View()
			err = errors.Join(rows.compareScan(t, v, "", ""), s.Scrub(t.Context(), 0), rows.compareLoad(t, s))
			v.Close()
			must(t, s.Close())
		}
		if err == nil && failAt > 100 {
			return
		}
		if errors.Is(err, ErrDamaged) || errors.Is(err, io.EOF) || !errors.Is(err, syscall.EMFILE) {
			t.Fatalf("read %d: %v", failAt, err)
		}
	}
}

func TestADamagedPinIsDroppedAndTheStoreStays(t *testing.T) {
	config, rows := testConfig(vfs.NewMem()), model{"b": "1"}
	s := open(t, config)
	var b Batch
	b.Set([]byte("b"), []byte("1"))
	must(t, errors.Join(s.Write(&b, progressAt(1)), s.Pin(), s.Close()))
	overwrite(t, config.FS, s.path("pin-1"), []byte("bad"), 3)
	s = open(t, config)
	if _, err := s.OpenPin(1); !errors.Is(err, ErrNoPin) {
		t.Errorf("OpenPin says %v", err)
	}
	checkTidy(t, s, rows)
	must(t, s.Close())
}
