package store

import (
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestARecentViewHasOnlyPresentRowsAndMoreWithMoreBytes(t *testing.T) {
	s, rows, random, partial := open(t, testConfig(vfs.NewMem())), model{}, rand.New(rand.NewPCG(1, 0)), 0
	for size := range uint64(150) {
		must(t, s.Write(rows.change(random), progressAt(size+1)))
		must(t, work(s, random))
		last := 0
		for _, bytes := range []uint64{0, 8 * pageBytes, 32 * pageBytes, 1 << 30} {
			v, err := s.RecentView(bytes)
			must(t, err)
			count := 0
			must(t, v.Scan(nil, nil, func(key, value []byte) bool {
				if present, exists := rows[string(key)]; !exists || present != string(value) {
					t.Errorf("at size %d the newest %d bytes have an old value of %q", size+1, bytes, key)
				}
				count++
				return true
			}))
			if v.Close(); count < last {
				t.Errorf("at size %d the newest %d bytes have %d rows, and fewer had %d", size+1, bytes, count, last)
			} else if last > 0 && count > last {
				partial++
			}
			last = count
		}
	}
	if partial == 0 {
		t.Error("no view has left a run out")
	}
}
