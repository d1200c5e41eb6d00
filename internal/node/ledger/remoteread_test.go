package ledger

import (
	"math"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/internal/lab/bubble"
	"tidewater.example/tidewater/internal/node/pack"
)

// narrowLine leads to a bucket at 1 Mbit/s.
type narrowLine struct{ *memoryBucket }

func (n narrowLine) ReadPack(name pack.Name, b []byte, offset int64) error {
	time.Sleep(time.Duration(len(b)) * 8 * time.Microsecond)
	return n.memoryBucket.ReadPack(name, b, offset)
}

func TestOnANarrowLineNoReaderWaitsLongForWhatIsReadAhead(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		d, b := newDriver(t, 1, vfs.NewMem(), Options{Inline: true, SegmentHeight: 13}), newMemoryBucket()
		d.offloadNoise(b, func(int) int { return 500 })
		d.reopenWith(narrowLine{b})
		for at := uint64(0); at < 8192; at += 16 {
			began := time.Now()
			if _, err := d.Read(at, at+16, math.MaxInt); err != nil || time.Since(began) > 3*time.Second {
				t.Fatalf("the entries at %d took %v (%v)", at, time.Since(began), err)
			}
		}
	})
}
