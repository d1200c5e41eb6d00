package store

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tidewater.example/tidewater/internal/lab/effort"
)

// joined leaves a store as a snapshot of so many ranges does, and returns its keys.
func joined(t testing.TB, config Config, tables int) (keys [][]byte) {
	b, err := OpenBuilder(config)
	must(t, err)
	p, err := b.NewPart(0)
	must(t, err)
	for i := range tables {
		keys = append(keys, fmt.Appendf(nil, "rshipper1/%013x", i))
		must(t, errors.Join(p.Add(keys[i], []byte("1")), p.cut()))
	}
	must(t, errors.Join(p.Commit(nil), b.Finish(progressAt(1)), b.Close()))
	return keys
}

// watchTables tells of each operation on a table's file.
func watchTables(see func(errorfs.Op)) vfs.FS {
	return errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if isTable(op.Path) {
			see(op)
		}
		return nil
	}))
}

// countingFS counts the files that are open for reading.
type countingFS struct {
	vfs.FS
	mutex      sync.Mutex
	open, most int
}

func (fs *countingFS) count(change int) {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	fs.open += change
	fs.most = max(fs.most, fs.open)
}

func (fs *countingFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(path, options...)
	if err != nil {
		return nil, err
	}
	fs.count(1)
	return countedFile{file, fs}, nil
}

type countedFile struct {
	vfs.File
	fs *countingFS
}

func (f countedFile) Close() error {
	f.fs.count(-1)
	return f.File.Close()
}

func TestAStoreKeepsFewOfItsTablesOpen(t *testing.T) {
	const readers = 4
	fs := &countingFS{FS: vfs.NewMem()}
	config := testConfig(fs)
	keys := joined(t, config, 300)
	s := open(t, config)
	var reading sync.WaitGroup
	for range readers {
		reading.Go(func() {
			found := 0
			if err := s.Load(keys, func(_ int, value []byte) { found += len(value) }); err != nil || found != len(keys) {
				t.Errorf("%d rows of %d: %v", found, len(keys), err)
			}
		})
	}
	reading.Wait()
	must(t, errors.Join(s.Scrub(t.Context(), 0), s.Close()))
	if fs.most > config.OpenTables+2*tablesAtOnce || fs.open != 0 {
		t.Errorf("up to %d files were open, and %d still are", fs.most, fs.open)
	}
}

func TestAStartChecksTheTablesThatItCannotKeepOpen(t *testing.T) {
	config := testConfig(nil)
	config.Dir = t.TempDir()
	keys := joined(t, config, 3*tablesAtOnce)
	s := open(t, config)
	for _, key := range keys {
		if value, err := s.Get(key); err != nil || string(value) != "1" {
			t.Fatalf("%s is %q: %v", key, value, err)
		}
	}
	last := s.current.runs[0].tables[len(keys)-1].path
	must(t, s.Close())
	for _, harm := range []func() error{
		func() error { return os.WriteFile(last, make([]byte, 2*pageBytes), 0o600) },
		func() error { return os.Truncate(last, pageBytes) },
		func() error { return os.Remove(last) },
	} {
		must(t, harm())
		if _, err := Open(config); !errors.Is(err, ErrDamaged) {
			t.Fatalf("opening gave %v", err)
		}
	}
}

func TestAStoreWithFewOpenTablesAgreesWithAMap(t *testing.T) {
	effort.Medium(t)
	t.Parallel()
	history(t, testConfig(vfs.NewMem()), 1, 300)
}

func TestAViewThatOutlivesItsFolderReportsNoDamage(t *testing.T) {
	config := testConfig(vfs.NewMem())
	joined(t, config, 20)
	s := open(t, config)
	v, err := s.View()
	must(t, errors.Join(err, s.Close(), config.FS.RemoveAll(config.Dir)))
	defer v.Close()
	if err := v.Scan(nil, nil, func(_, _ []byte) bool { return true }); !errors.Is(err, ErrClosed) {
		t.Errorf("the scan says %v", err)
	}
}

// Each start lasts for only a fifth of a pass. A table is missed by all 200 with a chance of under 10^-17.
func TestAScrubThatNeverFinishesStillReachesEveryTable(t *testing.T) {
	const tables = 20
	var scrubbing atomic.Bool
	var stop context.CancelFunc
	seen, seenNow := map[string]bool{}, map[string]bool{}
	config := testConfig(watchTables(func(op errorfs.Op) {
		if scrubbing.Load() && op.Kind == errorfs.OpFileReadAt {
			if seen[op.Path], seenNow[op.Path] = true, true; len(seenNow) == tables/5 {
				stop()
			}
		}
	}))
	joined(t, config, tables)
	s := open(t, config)
	defer s.Close()
	scrubbing.Store(true)
	for range 200 {
		ctx, cancel := context.WithCancel(t.Context())
		stop = cancel
		clear(seenNow)
		if err := s.Scrub(ctx, 1<<40); !errors.Is(err, context.Canceled) {
			t.Fatalf("the scrub says %v", err)
		}
	}
	if len(seen) != tables {
		t.Errorf("it has read %d tables of %d", len(seen), tables)
	}
}

// BenchmarkOldRows reads rows at random, from as many tables as a joiner has after some months, and after ten years.
func BenchmarkOldRows(b *testing.B) {
	for _, tables := range []int{1000, 16384} {
		config := Config{Dir: b.TempDir(), IsFinal: func(_, _ []byte) bool { return true }, tuning: new(defaultTuning)}
		config.tuning.cachedBytes, config.tuning.byHand = 0, true
		keys := joined(b, config, tables)
		b.Run(fmt.Sprint(tables, " tables"), func(b *testing.B) {
			s := open(b, config)
			defer s.Close()
			batch := make([][]byte, 64)
			for b.Loop() {
				for i := range batch {
					batch[i] = keys[rand.IntN(tables)]
				}
				must(b, s.Load(batch, func(int, []byte) {}))
			}
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*len(batch)), "µs/row")
		})
	}
}
