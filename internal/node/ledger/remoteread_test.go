package ledger

import (
	"math"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/internal/lab/bubble"
	"tidewater.example/tidewater/internal/lab/known"
	"tidewater.example/tidewater/internal/node/pack"
)

// narrowLine leads to a bucket at some kbit/s.
type narrowLine struct {
	*memoryBucket
	kbits int
}

func (n narrowLine) ReadPack(name pack.Name, b []byte, offset int64) error {
	time.Sleep(time.Duration(len(b)*8000/n.kbits) * time.Microsecond)
	return n.memoryBucket.ReadPack(name, b, offset)
}

func TestOnANarrowLineNoReaderWaitsLongForWhatIsReadAhead(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		d, b := newDriver(t, 1, vfs.NewMem(), Options{Inline: true, SegmentHeight: 13}), newMemoryBucket()
		d.offloadNoise(b, func(int) int { return 500 })
		readAll := func(kbits int) error {
			d.reopenWith(narrowLine{b, kbits})
			for at := uint64(0); at < 8192; at += 16 {
				began := time.Now()
				if _, err := d.Read(at, at+16, math.MaxInt); err != nil {
					return err
				} else if took := time.Since(began); took > 3*time.Second {
					return known.Symptom("at %d kbit/s the entries at %d took %v", kbits, at, took)
				}
			}
			return nil
		}
		must(t, readAll(1000))
		known.Bug(t, "export-fails-under-a-megabit", func() error { return readAll(500) })
	})
}
