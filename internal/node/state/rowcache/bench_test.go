package rowcache

import (
	"encoding/binary"
	"testing"
	"time"
)

// BenchmarkGrow fills a cache of the default size. Its slowest Put holds a lock that readers need.
func BenchmarkGrow(b *testing.B) {
	key, value := make([]byte, 24), make([]byte, 80)
	var slowest time.Duration
	for b.Loop() {
		c, err := New(704<<20, endsInZero)
		if err != nil {
			b.Fatal(err)
		}
		for i := range uint64(5_000_000) {
			binary.LittleEndian.PutUint64(key, i)
			began := time.Now()
			c.Put(Change{key, value})
			slowest = max(slowest, time.Since(began))
		}
		c.Close()
	}
	b.ReportMetric(float64(slowest.Microseconds())/1000, "slowest-ms")
}
