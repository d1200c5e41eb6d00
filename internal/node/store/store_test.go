package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/internal/lab/effort"
)

// Every Write gives all rows its size as their value, so a reader that sees two values has seen part of a Write.
func TestReadersSeeWholeWritesWhileTheStoreFlushesAndMerges(t *testing.T) {
	effort.Long(t)
	t.Parallel()
	config := testConfig(nil)
	config.Dir, config.tuning.byHand, config.tuning.cachedBytes = t.TempDir(), false, 0
	config.tuning.tableKeys = 150
	s := open(t, config)
	keys := make([][]byte, lookupsAtOnce+50)
	for i := range keys {
		keys[i] = fmt.Append(nil, "b", i)
	}
	read := func() error {
		seen, before := map[string]int{}, s.Progress().Size
		if err := s.Load(keys, func(_ int, value []byte) { seen[string(value)]++ }); err != nil {
			return err
		}
		v, err := s.View()
		if err != nil {
			return err
		}
		defer v.Close()
		rows, want := 0, fmt.Append(nil, v.Progress().Size)
		err = v.Scan(nil, nil, func(_, value []byte) bool { rows++; return bytes.Equal(value, want) })
		if len(seen) != 1 || v.Progress().Size < before || v.Progress().Size > 0 && rows != len(keys) {
			t.Errorf("Load saw %v, and a view at %s saw %d rows", seen, want, rows)
		}
		return err
	}
	var readers sync.WaitGroup
	for _, use := range []func() error{read, read, func() error { return s.Scrub(t.Context(), 0) }} {
		readers.Go(func() {
			for err := use(); !errors.Is(err, ErrClosed); err = use() {
				if err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	for size := uint64(1); size <= 100; size++ {
		var b Batch
		for _, key := range keys {
			b.Set(key, fmt.Append(nil, size))
		}
		if must(t, s.Write(&b, progressAt(size))); size%3 == 0 {
			must(t, s.Flush())
		}
	}
	must(t, s.Close())
	readers.Wait()
}

func TestABuilderRefusesARepeatedKey(t *testing.T) {
	for name, parts := range map[string][][]string{
		"in one part":                   {{"b1", "b1"}},
		"out of order":                  {{"b2", "b1"}},
		"in two parts":                  {{"b1", "b2"}, {"b2", "b3"}},
		"once live and once final":      {{"b1"}, {"b1="}},
		"within another part":           {{"b1", "r1"}, {"c1"}},
		"on the far side of index rows": {{"b1", "y1"}, {"x1"}, {"y1"}},
	} {
		b, err := OpenBuilder(testConfig(vfs.NewMem()))
		must(t, err)
		for number, rows := range parts {
			p, newErr := b.NewPart(number)
			must(t, newErr)
			for _, text := range rows {
				_ = p.Add([]byte(text[:2]), []byte(text[2:])) // Commit must say it again
			}
			err = errors.Join(err, p.Commit(nil))
			p.Abort()
		}
		if err == nil {
			err = b.Finish(Progress{})
		}
		if must(t, b.Close()); !errors.Is(err, ErrOrder) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestRowsUpToTheLimitsAreKeptAndLargerOnesRefused(t *testing.T) {
	config := testConfig(vfs.NewMem())
	s := open(t, config)
	key, value := bytes.Repeat([]byte("k"), MaxKeyBytes+1), bytes.Repeat([]byte("v"), MaxValueBytes+1)
	var b Batch
	for _, bad := range []row{{key: key}, {key: nil}, {key: []byte("x")}, {key: key[:1], value: value}} {
		b.Set([]byte("b"), nil)
		if b.Set(bad.key, bad.value); s.Write(&b, progressAt(1)) == nil {
			t.Errorf("a key of %d bytes and a value of %d were taken", len(bad.key), len(bad.value))
		}
		b.Reset()
	}
	b.Set(key[1:], value[1:])
	must(t, errors.Join(s.Write(&b, progressAt(1)), s.Close()))
	s = open(t, config)
	model{string(key[1:]): string(value[1:])}.compare(t, s)
	if got, err := s.Get(key[1:]); err != nil || !bytes.Equal(got, value[1:]) {
		t.Errorf("Get gave %d bytes, %v", len(got), err)
	}
	if _, err := Open(config); err == nil || errors.Is(err, ErrDamaged) {
		t.Errorf("opening a store that is in use: %v", err)
	}
	must(t, s.Close())
}

// readsPerKey looks up the keys of some numbers, whose rows must all exist or all be missing.
func readsPerKey(t *testing.T, s *Store, from, count int, exist bool) float64 {
	keys, before := make([][]byte, count), s.Stats().Reads
	for i := range keys {
		keys[i] = scatteredKey(from + i)
	}
	must(t, s.Load(keys, func(i int, value []byte) {
		if (value != nil) != exist {
			t.Fatalf("row %d is %q", from+i, value)
		}
	}))
	return float64(s.Stats().Reads-before) / float64(count)
}

func scatteredKey(n int) []byte {
	return binary.BigEndian.AppendUint64([]byte("r"), uint64(n)*0x9e3779b97f4a7c15)
}

// Within the budget a new key costs next to no read. At ten times the keys memory stays bounded, and it costs one.
func TestFiltersKeepToTheirBudget(t *testing.T) {
	effort.Medium(t)
	t.Parallel()
	const batch, fitting = 250, 32_000
	config := testConfig(vfs.NewMem())
	config.FilterBytes, config.tuning.flushEntries, config.tuning.tableKeys, config.tuning.tablePages = 64<<10, batch, 1<<14, 1<<10
	s := open(t, config)
	for size := batch; size <= 10*fitting; size += batch {
		var b Batch
		for n := size - batch; n < size; n++ {
			b.Set(scatteredKey(n), []byte("position"))
		}
		must(t, s.Write(&b, Progress{Size: uint64(size)}))
		if settle(t, s); size != fitting && size != 10*fitting {
			continue
		}
		absent, old := readsPerKey(t, s, size, 5000, false), readsPerKey(t, s, 0, 5000, true)
		t.Logf("%d keys: %d bytes of filters, %.3f reads for a new key and %.3f for an old one", size, s.current.filterBytes, absent, old)
		if most := map[int]float64{fitting: 0.05, 10 * fitting: 1.05}[size]; absent > most || old > 1.05 || s.current.filterBytes > uint64(config.FilterBytes) {
			t.Error("that is too much")
		}
	}
	must(t, s.Close())
}

// A list would be slow if it had to pass over the deletions of all the rows that it ever had.
func TestADeletedRowLeavesNothingBehind(t *testing.T) {
	config := testConfig(vfs.NewMem())
	b, err := OpenBuilder(config)
	must(t, err)
	must(t, errors.Join(build(b, model{"b0": "1", "b2": "1", "x0": "", "x2": ""}, func(int) {}), b.Close()))
	s := open(t, config)
	before := s.Stats().Runs
	var lacking [][]byte // keys that the base's filters are right about
	for i := range 20 {
		key, listed := fmt.Append(nil, "b", 100+i), fmt.Append(nil, "x1b", 100+i)
		if base := s.current.runs[0]; !base.tableOf(key).filter.admits(s.secret.hash(key)) && !base.tableOf(listed).filter.admits(s.secret.hash(listed)) {
			lacking = append(lacking, key)
		}
	}
	for size := uint64(1); size <= 2; size++ {
		var b Batch
		for _, key := range lacking {
			if b.Set(key, nil, b.Posting([]byte("x1"), size == 1)); size == 2 {
				b.Delete(key)
			}
		}
		must(t, s.Write(&b, progressAt(size)))
		settle(t, s)
	}
	if stats := s.Stats(); stats.Runs != before {
		t.Errorf("%+v", stats)
	}
	must(t, s.Close())
}

// The hash and the filter come from libraries. If a new version of one changed its answers, stored rows would vanish.
func TestAStoredFolderStillOpens(t *testing.T) {
	config, rows := testConfig(nil), model{}
	for i := range 5 * keysOfAKind {
		if i%3 > 0 && len(keyOf(i)) < 100 {
			rows[keyOf(i)] = fmt.Sprint(i)
		}
	}
	config.Dir = t.TempDir()
	must(t, os.CopyFS(config.Dir, os.DirFS("testdata/format-1")))
	s := open(t, config)
	rows.compare(t, s)
	must(t, errors.Join(s.Scrub(t.Context(), 0), s.Close()))
}

func TestALoadOfLargeRowsReadsFewAtOnce(t *testing.T) {
	s := open(t, testConfig(vfs.NewMem()))
	defer s.Close()
	keys, value := make([][]byte, 100), bytes.Repeat([]byte("large"), 12_000)
	var b Batch
	for i := range keys {
		keys[i] = fmt.Append(nil, "b", i)
		b.Set(keys[i], value)
	}
	must(t, errors.Join(s.Write(&b, progressAt(1)), s.Flush()))
	found := 0
	l := &loader{keys: keys}
	l.found = func(_ int, lent []byte) {
		held := 0
		for _, r := range l.requests {
			held += len(r.into)
		}
		if found++; held > lookupsAtOnce*pageBytes || !bytes.Equal(lent, value) {
			t.Fatalf("a value of %d bytes came from a read of %d", len(lent), held)
		}
	}
	must(t, l.askMemtables(s))
	defer l.version.release()
	if must(t, l.askRuns(l.unknown)); found != len(keys) {
		t.Fatalf("%d of %d rows were found", found, len(keys))
	}
}

func TestOnlyALookUpInATableGoesToTheDisk(t *testing.T) {
	s := open(t, testConfig(vfs.NewMem())) // which has no page cache
	defer s.Close()
	var b Batch
	b.Set(scatteredKey(0), []byte("row"))
	must(t, s.Write(&b, progressAt(1)))
	for _, flushed := range []bool{false, true} {
		if readsPerKey(t, s, 0, 1, true); s.WentToDiskWithin(time.Hour) != flushed {
			t.Errorf("the store is wrong about a look-up, with the row flushed: %v", flushed)
		}
		must(t, s.Flush())
	}
}
