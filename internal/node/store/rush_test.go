package store

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/internal/lab/effort"
)

func TestAFlushInARushWaitsForMoreEntriesButNotForEver(t *testing.T) {
	config := testConfig(vfs.NewMem())
	config.tuning.flushGap = time.Hour
	s, rows, random := open(t, config), model{}, rand.New(rand.NewPCG(1, 0))
	flushes := map[uint64]bool{}
	for size := uint64(1); size <= 100; size++ {
		must(t, s.Write(rows.change(random), progressAt(size)))
		if flushes[s.Flushed()] = true; size-s.Flushed() >= rushFactor*config.tuning.flushEntries {
			t.Fatalf("at size %d only %d is on disk", size, s.Flushed())
		}
	}
	if first := s.current.settled(0); len(flushes) > 8 || len(first) > 0 {
		t.Errorf("there were %d flushes, and tier 0 has %d runs", len(flushes), len(first))
	}
	must(t, s.Close())
}

func TestALargeBaseIsRewrittenHalfAsOftenInARush(t *testing.T) {
	for _, rush := range []bool{false, true} {
		config := testConfig(vfs.NewMem())
		config.IsFinal, config.FilterBytes, config.tuning.tableKeys, config.tuning.tablePages = nil, 0, 1<<20, 1<<10
		s, size := open(t, config), uint64(0)
		write := func(rows int, entries uint64) {
			var b Batch
			for i := range rows {
				b.Set(scatteredKey(i), make([]byte, 1000))
			}
			size += entries
			must(t, s.Write(&b, progressAt(size)))
			settle(t, s)
		}
		for write(500, 1); len(s.current.settled(baseTier)) == 0; {
			write(1, 1)
		}
		base, most, step := s.current.settled(baseTier)[0], 0, uint64(1)
		if rush {
			step = rushFactor * config.tuning.flushEntries
		}
		for s.current.settled(baseTier)[0] == base {
			most = len(s.current.settled(baseTier-1)) + 1
			write(1, step)
		}
		if want := map[bool]int{false: 2, true: 4}[rush]; most != want || len(s.current.settled(baseTier-1)) > 0 {
			t.Errorf("rush: %v: the merge began at %d runs, not %d, or has left some", rush, most, want)
		}
		must(t, s.Close())
	}
}

// Large flushes meet tier 0 empty, with some runs, and in the middle of a merge.
func TestRunsKeepTheirOrderWhenFlushesSkipATier(t *testing.T) {
	effort.Long(t)
	t.Parallel()
	for _, byHand := range []bool{true, false} {
		config := testConfig(vfs.NewMem())
		config.tuning.byHand, config.tuning.tableKeys = byHand, 6
		s, rows, random := open(t, config), model{}, rand.New(rand.NewPCG(1, 0))
		for size := uint64(1); size <= 1200; size += 1 + 20*(random.Uint64N(6)/5) {
			if must(t, s.Write(rows.change(random), progressAt(size))); byHand {
				must(t, work(s, random))
			}
			if random.IntN(16) == 0 {
				must(t, s.Close())
				s = open(t, config)
			}
			rows.compare(t, s)
		}
		must(t, s.Close())
	}
}

func TestOnlyABulkStoreWithALargeBaseKeepsTheFirstTierInARush(t *testing.T) {
	for _, c := range []struct {
		bulk        bool
		rows        int
		filterBytes int64
		tier        int
	}{{true, 1000, 1 << 20, 0}, {false, 1000, 1 << 20, 1}, {true, 100, 1 << 20, 1}, {true, 1000, 1 << 16, 1}} {
		config := testConfig(vfs.NewMem())
		config.Bulk, config.FilterBytes, config.IsFinal, config.tuning.flushBytes = c.bulk, c.filterBytes, nil, pageBytes
		config.tuning.tableKeys, config.tuning.tablePages = 1<<20, 1<<10
		s, size := open(t, config), uint64(0)
		write := func(rows int, entries uint64) {
			var b Batch
			for i := range rows {
				b.Set(scatteredKey(i), make([]byte, 1000))
			}
			size += entries
			must(t, s.Write(&b, progressAt(size)))
			must(t, s.Flush())
		}
		for write(c.rows, 1); len(s.current.settled(baseTier)) == 0; settle(t, s) {
			write(1, 1)
		}
		if write(1, rushFactor*config.tuning.flushEntries); s.current.runs[0].tier != c.tier {
			t.Errorf("%+v: the flush went to tier %d", c, s.current.runs[0].tier)
		}
		must(t, s.Close())
	}
}
