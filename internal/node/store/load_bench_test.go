package store

import (
	"cmp"
	"encoding/binary"
	"flag"
	"math/rand/v2"
	"testing"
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
