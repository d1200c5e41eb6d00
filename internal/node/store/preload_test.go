package store

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

var preloadedKeys = []Range{{Start: []byte("b"), End: []byte("c")}, {Start: []byte("ymember1"), End: []byte("ymember2")}}

func TestAPreloadCoversEachPageThatALookUpInItsRangesCanRead(t *testing.T) {
	s, rows, random, covered := open(t, testConfig(vfs.NewMem())), model{}, rand.New(rand.NewPCG(1, 0)), 0
	defer s.Close()
	for size := range uint64(100) {
		must(t, s.Write(rows.change(random), progressAt(size+1)))
		must(t, work(s, random))
		for n := range 5 * keysOfAKind {
			key := keyOf(n)
			wanted := slices.ContainsFunc(preloadedKeys, func(span Range) bool { return key >= string(span.Start) && key < string(span.End) })
			for _, r := range s.current.live.runs {
				if table := r.tableOf([]byte(key)); wanted && table != nil {
					page, pages := table.separators.find([]byte(key))
					stretches := table.stretchesOf(preloadedKeys, r.from)
					if covered++; !slices.ContainsFunc(stretches, func(s stretch) bool { return s.first <= page && page+pages <= s.end }) {
						t.Fatalf("at size %d, %q is at page %d, and only %v are preloaded", size+1, key, page, stretches)
					}
				}
			}
		}
	}
	if covered == 0 {
		t.Error("no table had a key in the ranges")
	}
}

// Each run is one table, with one page of wanted rows and a few of others.
func TestAPreloadSpendsItsBytesOnTheWantedRowsOfTheNewestRuns(t *testing.T) {
	config := testConfig(vfs.NewMem())
	config.tuning.tablePages = 100
	s := open(t, config)
	defer s.Close()
	for size := range uint64(3) {
		var b Batch
		b.Set(fmt.Append(nil, "b", size), make([]byte, pageBytes/2))
		for n := range 8 {
			b.Set(fmt.Append(nil, "r", n), make([]byte, pageBytes/2))
		}
		must(t, errors.Join(s.Write(&b, progressAt(size+1)), s.Flush()))
	}
	preloaded := func() (runs []bool) {
		for _, r := range s.current.runs {
			runs = append(runs, r.tables[0].preloaded.Load())
		}
		return runs
	}
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	if err := s.Preload(ended, preloadedKeys, math.MaxInt64); !errors.Is(err, context.Canceled) || slices.Contains(preloaded(), true) {
		t.Errorf("with no time it has preloaded %v: %v", preloaded(), err)
	}
	if must(t, s.Preload(t.Context(), preloadedKeys, 2*pageBytes)); !slices.Equal(preloaded(), []bool{true, true, false}) {
		t.Errorf("with two pages it has preloaded %v", preloaded())
	}
}

func TestOneLoadReadsPreloadedTablesThroughThePageCacheAndOthersPastIt(t *testing.T) {
	config := testConfig(nil)
	config.Dir, config.OpenTables, config.tuning.cachedBytes = t.TempDir(), 100, 0
	s, rows, random := open(t, config), model{}, rand.New(rand.NewPCG(2, 0))
	defer s.Close()
	for size := range uint64(20) {
		must(t, s.Write(rows.change(random), progressAt(size+1)))
		must(t, work(s, random))
	}
	must(t, errors.Join(s.Flush(), s.Preload(t.Context(), preloadedKeys, math.MaxInt64)))
	seen := map[bool]bool{}
	for _, r := range s.current.runs {
		for _, table := range r.tables {
			l := loader{keys: [][]byte{table.first}, version: s.current}
			must(t, l.plan([]lookup{{table: table}}))
			read := l.requests[0]
			if read.file.release(); read.direct == table.preloaded.Load() {
				t.Errorf("a table is preloaded: %v, and read past the cache: %v", table.preloaded.Load(), read.direct)
			}
			seen[read.direct] = true
		}
	}
	if len(seen) != 2 {
		t.Errorf("all tables are read in one way: %v", seen)
	}
	rows.compare(t, s)
}
