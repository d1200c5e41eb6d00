package store

import (
	"cmp"
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"
)

var benchDir = flag.String("keep", "", "a folder in which BenchmarkLoadInARush keeps its store from run to run")

// billKey is like the key of a bill, and scatters numbers over four carriers.
func billKey(b []byte, number uint64) []byte {
	number *= 0x9e3779b97f4a7c15
	return binary.BigEndian.AppendUint64(append(append(b, "bshipper"...), '1'+byte(number>>20%4), '/'), number)
}

// BenchmarkLoadInARush looks up keys behind as many young runs as an old ledger has in a rush. Their filters take 90 MB.
func BenchmarkLoadInARush(b *testing.B) {
	const runs, runKeys, together = 36, 1 << 20, 256
	config := Config{Dir: cmp.Or(*benchDir, b.TempDir()), tuning: new(defaultTuning)}
	config.tuning.byHand = true
	s := open(b, config)
	defer s.Close()
	var batch Batch
	for run := s.Progress().Size; run < runs; run++ {
		for i := range uint64(runKeys) {
			batch.Set(billKey(nil, run*runKeys+i), []byte{1})
		}
		must(b, cmp.Or(s.Write(&batch, progressAt(run+1)), s.Flush()))
		batch.Reset()
	}
	for name, first := range map[string]uint64{"present": 0, "absent": runs * runKeys} {
		b.Run(name, func(b *testing.B) {
			keys := make([][]byte, together)
			for b.Loop() {
				for i := range keys {
					keys[i] = billKey(keys[i][:0], first+rand.Uint64N(runs*runKeys))
				}
				must(b, s.Load(keys, func(_ int, value []byte) {
					if (value != nil) != (first == 0) {
						b.Fatal("a look-up is answered wrongly")
					}
				}))
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*together), "ns/key")
		})
	}
}

// BenchmarkFindBlocks searches the separators of 16 GB of tables, which are too large for the processor's caches.
func BenchmarkFindBlocks(b *testing.B) {
	const blocks = 8192
	tables := make([]*table, 512)
	for i := range tables {
		var w separatorWriter
		for page := range blocks {
			w.add(binary.BigEndian.AppendUint64([]byte("bshipper1/"), uint64(page)<<51|rand.Uint64()>>13)[:15], page, 1)
		}
		tables[i] = &table{tableInfo: tableInfo{pages: blocks}}
		tables[i].separators, _ = parseSeparators(w.appendTo(nil))
	}
	for _, tried := range []bool{false, true} {
		b.Run(fmt.Sprint("tried out=", tried), func(b *testing.B) {
			l, lookups := &loader{keys: make([][]byte, bisectionsAtOnce)}, make([]lookup, bisectionsAtOnce)
			for b.Loop() {
				for i := range lookups {
					l.keys[i] = binary.BigEndian.AppendUint64(append(l.keys[i][:0], "bshipper1/"...), rand.Uint64())
					lookups[i] = lookup{index: i, table: tables[rand.IntN(len(tables))]}
				}
				if tried {
					l.touchSeparators(lookups)
				}
				for i, k := range lookups {
					if _, _, err := k.table.find(l.keys[i]); err != nil {
						b.Fatal(err)
					}
				}
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*bisectionsAtOnce), "ns/key")
		})
	}
}

// BenchmarkRush writes at a steady rate to a store with a large base, with all sizes a sixteenth of a node's. It stands
// for 600,000 entries a second, of which each changes one row.
func BenchmarkRush(b *testing.B) {
	const scale, liveRows, entries, perWrite = 16, 3 << 20, 8 << 20, 2048
	config := Config{Dir: b.TempDir(), tuning: new(defaultTuning)}
	config.tuning.flushEntries /= scale
	config.tuning.tableKeys /= scale
	config.tuning.flushGap /= scale
	config.tuning.mergeDelay = 0
	for b.Loop() {
		s, value := open(b, config), make([]byte, 60)
		var batch Batch
		var began time.Time
		var before uint64
		runs := 0
		for size := uint64(0); size < liveRows+entries; size += perWrite {
			for i := range uint64(perWrite) {
				batch.Set(billKey(make([]byte, 0, 24), (size+i)%liveRows), value)
			}
			must(b, s.Write(&batch, progressAt(size+perWrite)))
			if batch.Reset(); size == liveRows {
				began, before = time.Now(), s.Stats().WrittenBytes
			} else if size > liveRows {
				runs += s.Stats().Runs
				time.Sleep(time.Until(began.Add(time.Duration(size-liveRows) * time.Second / 600_000)))
			}
		}
		b.ReportMetric(entries/time.Since(began).Seconds(), "entries/s")
		b.ReportMetric(float64(s.Stats().WrittenBytes-before)/entries, "written-B/entry")
		b.ReportMetric(float64(runs)/(entries/perWrite), "runs")
		must(b, s.Close())
	}
}
