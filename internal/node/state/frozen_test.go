package state

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/internal/node/state/rowcache"
	"tidewater.example/tidewater/trade"
)

// layered is a store with rows and deletions in many overlapping files, and what it should hold.
type layered struct {
	*diskStore
	t      *testing.T
	random *rand.Rand
	rows   map[string][]byte
}

const layeredKeys = 3000

func layeredKey(number int) []byte { return trade.RecordKey(fmt.Sprintf("record-%05d", number)) }

// newLayered leaves the cache as empty as it is at a start, with no warm-up under way.
func newLayered(t *testing.T, fs vfs.FS, seed uint64) *layered {
	s := &diskStore{config: configOn(fs, newConsortium()), failure: newFailure(), warmed: make(chan struct{}), cache: must(rowcache.New(0, isSpent))}
	options := pebbleOptions(s.config, &s.pace, s.fail)
	options.DisableAutomaticCompactions = true
	s.db = must(pebble.Open("state/"+rowsFolder, options))
	s.batch, s.flushAt = s.db.NewBatch(), scheduleFlush(0)
	t.Cleanup(func() { check(t, s.db.Close()) })
	l := &layered{s, t, rand.New(rand.NewPCG(seed, 0)), map[string][]byte{}}
	for layer := range 10 {
		l.change(600, func(key, value []byte) {
			if value == nil {
				check(t, l.db.Delete(key, pebble.NoSync))
			} else {
				check(t, l.db.Set(key, value, pebble.NoSync))
			}
		})
		if check(t, l.flush()); layer == 3 {
			l.compact()
		}
	}
	return l
}

// change makes changes within some stretch of the keys.
func (l *layered) change(count int, apply func(key, value []byte)) {
	width := layeredKeys/4 + l.random.IntN(layeredKeys/2)
	from := l.random.IntN(layeredKeys - width)
	for range count {
		key, value := layeredKey(from+l.random.IntN(width)), fmt.Appendf(nil, "%0*d", l.random.IntN(1200), l.random.Uint64())
		if l.random.IntN(4) == 0 {
			value = nil
		}
		l.rows[string(key)] = value
		apply(key, value)
	}
}

func (l *layered) compact() { check(l.t, l.db.Compact(l.t.Context(), []byte{0}, []byte{0xff}, false)) }

func (l *layered) hold(limit uint64) (files []*frozenFile, whole bool) {
	l.t.Cleanup(l.frozen.letGo)
	return l.frozen.hold(l.config.FS, "state/"+rowsFolder, must(l.db.SSTables()), limit)
}

func (l *layered) openTable(table pebble.SSTableInfo) vfs.File {
	return must(l.config.FS.OpenReadWrite(fmt.Sprintf("state/%s/%s.sst", rowsFolder, table.BackingSSTNum), vfs.WriteCategoryUnspecified))
}

// checkRows reads every key in both ways, and returns how many needed no read through Pebble.
func (l *layered) checkRows() (recalled int) {
	l.t.Helper()
	for number := range layeredKeys {
		key, loaded := layeredKey(number), []byte("not found")
		check(l.t, l.load([][]byte{key}, func(_ int, value []byte) { loaded = bytes.Clone(value) }))
		value, known, _ := l.recall(key)
		if known {
			recalled++
		}
		want := l.rows[string(key)]
		if !bytes.Equal(loaded, want) || (loaded == nil) != (want == nil) ||
			known && (!bytes.Equal(value, want) || (value == nil) != (want == nil)) {
			l.t.Fatalf("row %q is loaded as %.30q and recalled as %.30q, want %.30q", key, loaded, value, want)
		}
	}
	return recalled
}

func TestFrozenFilesAnswerAsTheStoreDoes(t *testing.T) {
	for seed := range uint64(12) {
		l := newLayered(t, vfs.NewMem(), seed)
		all := seed%3 > 0
		files, whole := l.hold([]uint64{1 << 20, maxFrozenBytes, maxFrozenBytes}[seed%3])
		if recalled := l.checkRows(); whole != all || (recalled == layeredKeys) != all || recalled == 0 {
			t.Fatalf("seed %d: %d files answer for %d keys; whole: %v", seed, len(files), recalled, whole)
		}
		l.showYoung(t.Context(), files, seed<<17)
		l.checkRows()
		var changes []rowChange
		l.change(300, func(key, _ []byte) { changes = append(changes, rowChange{key: key}) })
		for _, c := range changes {
			c.value = l.rows[string(c.key)]
			check(t, l.write([]rowChange{c}, new(progress)))
		}
		l.compact() // removes every file that is held
		l.checkRows()
		l.frozen.shown.Store(0)
		l.showYoung(t.Context(), files, maxFrozenBytes)
		l.checkRows()
		l.frozen.letGo()
		l.checkRows()
	}
}

// A snapshot's tables are ingested, and older releases wrote some with no filter. Each of these begins
// with the last key of the one before.
func TestFrozenFilesThatWereIngestedOrHaveNoFilter(t *testing.T) {
	for seed := range uint64(4) {
		l := newLayered(t, vfs.NewMem(), seed)
		for i := range 4 {
			l.ingest(1000+49*i, 50, i%2 == 0)
		}
		files, whole := l.hold(maxFrozenBytes)
		if recalled := l.checkRows(); !whole || recalled != layeredKeys {
			t.Fatalf("seed %d: the files answer for %d keys; whole: %v", seed, recalled, whole)
		}
		l.showYoung(t.Context(), files, seed<<18)
		l.checkRows()
	}
}

func (l *layered) ingest(from, count int, filtered bool) {
	options := pebbleOptions(l.config, &l.pace, l.fail)
	format := options.MakeWriterOptions(0, options.FormatMajorVersion.MaxTableFormat())
	if !filtered {
		format.FilterPolicy = nil
	}
	w := sstable.NewWriter(objstorageprovider.NewFileWritable(must(l.config.FS.Create("new.sst", vfs.WriteCategoryUnspecified))), format)
	for number := from; number < from+count; number++ {
		key, value := layeredKey(number), fmt.Append(nil, "from ", from)
		l.rows[string(key)] = value
		check(l.t, w.Set(key, value))
	}
	check(l.t, w.Close())
	check(l.t, l.db.Ingest(l.t.Context(), []string{"new.sst"}))
}

func TestAFileThatEndsWhereAnOlderOneBeginsStillCounts(t *testing.T) {
	young, old := &frozenFile{first: []byte("a"), last: []byte("m")}, &frozenFile{first: []byte("m"), last: []byte("z"), age: 1}
	var f frozenFiles
	if f.starts, f.reach = arrange([]*frozenFile{old, young}); !slices.Equal(f.around([]byte("m")), []*frozenFile{young, old}) {
		t.Fatalf("the key lies in %d files, or in the wrong order", len(f.around([]byte("m"))))
	}
}

func TestAStoreWithARangeDeletionIsNotFrozen(t *testing.T) {
	l := newLayered(t, vfs.NewMem(), 1)
	check(t, l.db.DeleteRange(layeredKey(0), layeredKey(100), pebble.NoSync))
	check(t, l.flush())
	if files, whole := l.hold(maxFrozenBytes); len(files) > 0 || whole {
		t.Fatalf("%d files are held; whole: %v", len(files), whole)
	}
}

// Each file has one row, so a reader that wrongly passed the file over would find an older value or none.
func TestReadsWhileYoungFilesAreShown(t *testing.T) {
	l := newLayered(t, vfs.NewMem(), 1)
	const young = 12
	for i := range young {
		key := layeredKey(1500 + i)
		l.rows[string(key)] = key
		check(t, l.db.Set(key, key, pebble.NoSync))
		check(t, l.flush())
	}
	files, _ := l.hold(maxFrozenBytes)
	for range 300 {
		l.cache = must(rowcache.New(0, isSpent))
		l.frozen.shown.Store(0)
		var done atomic.Bool
		var readers sync.WaitGroup
		for range 3 {
			readers.Go(func() {
				for !done.Load() {
					key := files[min(l.frozen.shown.Load(), young-1)].first
					if value, known, _ := l.recall(key); known && !bytes.Equal(value, l.rows[string(key)]) {
						t.Errorf("row %q is %.30q, want %q", key, value, l.rows[string(key)])
						return
					}
				}
			})
		}
		l.showYoung(t.Context(), files[:young], maxFrozenBytes)
		done.Store(true)
		readers.Wait()
	}
}

// A flipped bit in a filter would make a row vanish.
func TestDamagedFrozenFilesGiveNoWrongAnswer(t *testing.T) {
	l := newLayered(t, vfs.NewMem(), 1)
	tables := slices.Concat(must(l.db.SSTables())...)
	for _, table := range []pebble.SSTableInfo{tables[0], tables[len(tables)-1]} {
		file, stored := l.openTable(table), make([]byte, table.Size)
		must(file.ReadAt(stored, 0))
		for back := 1; back < len(stored); back = back*3/2 + 1 { // the filter and the index come last
			at := len(stored) - back
			must(file.WriteAt([]byte{^stored[at]}, int64(at)))
			l.hold(maxFrozenBytes)
			for key, want := range l.rows {
				if value, known := l.frozen.get([]byte(key), 0); !known {
					break // Pebble would now meet the damage, and stop the node
				} else if !bytes.Equal(value, want) {
					t.Fatalf("with byte %d of %s damaged, row %q is %.30q, want %.30q", at, table.BackingSSTNum, key, value, want)
				}
			}
			l.frozen.letGo()
			must(file.WriteAt(stored[at:at+1], int64(at)))
		}
		check(t, file.Close())
	}
}
