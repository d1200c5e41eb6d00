package platform

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/internal/node/disk/disktest"
)

func TestACounterThatCannotBeReadCountsAsLost(t *testing.T) {
	for page := range int64(2) {
		fs := &disktest.BadPages{FS: vfs.NewMem()}
		// run starts the counter, says which of the stamps it trusts, and advances twice.
		run := func(earlier ...Stamp) (trusted int, stamps []Stamp) {
			counter, err := OpenCounter(fs, "platform", owner)
			if err != nil {
				t.Fatal(err)
			}
			defer counter.Close()
			start, err := counter.Begin()
			for _, stamp := range earlier {
				if counter.Trusts(stamp) {
					trusted++
				}
			}
			stamps = []Stamp{{start, 1}, {start, 2}}
			if err != nil || counter.Advance(stamps[0], Extent{}) != nil || counter.Advance(stamps[1], Extent{}) != nil {
				t.Fatalf("the counter does not advance: %v", err)
			}
			return trusted, stamps
		}
		_, stamps := run()
		fs.Lose(counterPath, page*counterPageBytes, page*counterPageBytes+1)
		trusted, stamps := run(stamps...)
		if later, _ := run(stamps...); trusted != 0 || later != 1 {
			t.Errorf("without page %d it trusts %d earlier stamps, and at the next start %d", page, trusted, later)
		}
	}
}
