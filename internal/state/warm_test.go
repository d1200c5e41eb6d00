package state

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/internal/state/rowcache"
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
	s.db = must(pebble.Open("state/"+rowsFolder, pebbleOptions(s.config, &s.pace, s.fail)))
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

// checkRows reads every key in both ways, and returns how many needed no read through Pebble.
func (l *layered) checkRows() (recalled int) {
	l.t.Helper()
	for number := range layeredKeys {
		wanted := &slot{key: layeredKey(number)}
		l.load([]*slot{wanted})
		value, known, _ := l.recall(wanted.key)
		if known {
			recalled++
		}
		want := l.rows[string(wanted.key)]
		if loaded := wanted.head.Load().value; !bytes.Equal(loaded, want) || (loaded == nil) != (want == nil) ||
			known && (!bytes.Equal(value, want) || (value == nil) != (want == nil)) {
			l.t.Fatalf("row %q is loaded as %.30q and recalled as %.30q, want %.30q", wanted.key, loaded, value, want)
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

// A flipped bit in a filter would make a row vanish.
func TestDamagedFrozenFilesGiveNoWrongAnswer(t *testing.T) {
	l := newLayered(t, vfs.NewMem(), 1)
	tables := slices.Concat(must(l.db.SSTables())...)
	for _, table := range []pebble.SSTableInfo{tables[0], tables[len(tables)-1]} {
		name := fmt.Sprintf("state/%s/%s.sst", rowsFolder, table.BackingSSTNum)
		file, stored := must(l.config.FS.OpenReadWrite(name, vfs.WriteCategoryUnspecified)), make([]byte, table.Size)
		must(file.ReadAt(stored, 0))
		for back := 1; back < len(stored); back = back*3/2 + 1 { // the filter and the index come last
			at := len(stored) - back
			must(file.WriteAt([]byte{^stored[at]}, int64(at)))
			l.hold(maxFrozenBytes)
			for key, want := range l.rows {
				if value, known := l.frozen.get([]byte(key), 0); !known {
					break // Pebble would now meet the damage, and stop the node
				} else if !bytes.Equal(value, want) {
					t.Fatalf("with byte %d of %s damaged, row %q is %.30q, want %.30q", at, name, key, value, want)
				}
			}
			l.frozen.letGo()
			must(file.WriteAt(stored[at:at+1], int64(at)))
		}
		check(t, file.Close())
	}
}

// The young files can be all of a store. If they are not, or cannot be opened, the rest follows after the respite.
func TestWarmUpShowsEveryRow(t *testing.T) {
	t.Parallel()
	for _, opens := range []bool{true, false} {
		l := newLayered(t, vfs.NewMem(), 1)
		if l.cache = must(rowcache.New(64<<20, isSpent)); !opens {
			l.config.Dir = "elsewhere"
		}
		began := time.Now()
		if l.warm(t.Context(), maxFrozenBytes, youngBytes); !opens && time.Since(began) < startRespite {
			t.Errorf("the whole store was shown after only %v", time.Since(began))
		}
		if recalled := l.checkRows(); recalled < layeredKeys/2 || l.frozen.release != nil {
			t.Errorf("the files open: %v; the cache knows of only %d keys, or they are still held", opens, recalled)
		}
		for _, key := range []string{"a", "z"} {
			if value, answer, _ := l.cache.Get([]byte(key)); value != nil || answer != rowcache.Known {
				t.Errorf("the files open: %v; the cache does not rule out %q", opens, key)
			}
		}
	}
}

func TestWarmUpRulesOutOnlyWhatItHasPassed(t *testing.T) {
	l := newLayered(t, vfs.NewMem(), 1)
	l.cache = must(rowcache.New(64<<20, isSpent))
	group, errPaused := rowGroup{cache: l.cache}, errors.New("paused")
	err := walk(l.diskStore, stateSpans[0], group.add, func() error { return errors.Join(group.pause(), errPaused) })
	if recalled := l.checkRows(); !errors.Is(err, errPaused) || recalled == 0 {
		t.Fatalf("after one piece the cache knows of %d keys, and the walk gives %v", recalled, err)
	}
}
