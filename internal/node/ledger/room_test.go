package ledger

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// All nodes merge the same segment at the same time, so a merge that filled the disk would stop them all.
func TestAMergeWaitsForRoom(t *testing.T) {
	fs := vfs.NewMem()
	fs.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 4096, TotalBytes: 1 << 20})
	d := newDriver(t, 1, fs, Tiny())
	for d.Size() < 100 {
		d.grow(d.Size() + 10)
		must(t, d.moveBase())
	}
	if err := d.tidy(); !errors.Is(err, errNoRoom) || d.packAt(0).span == d.archive.segment(0) {
		t.Fatalf("with no room, the first pack holds %v, and tidying says: %v", d.packAt(0).span, err)
	}
	must(t, errors.Join(d.Failure(), serves(d.Ledger, d.synced, false)))

	fs.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 1 << 20, TotalBytes: 2 << 20})
	if must(t, d.tidy()); d.packAt(0).span != d.archive.segment(0) {
		t.Fatalf("with room, the first pack holds %v", d.packAt(0).span)
	}
}
