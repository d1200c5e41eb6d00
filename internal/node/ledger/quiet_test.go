package ledger

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/internal/node/platform"
)

// Far too little is written to make any upkeep due.
func TestAQuietLedgerPacksASegmentOnceItIsWhole(t *testing.T) {
	l, err := Open(vfs.NewMem(), "ledger", tinyPacks)
	must(t, err)
	defer l.Close()
	segment := uint64(1) << tinyPacks.SegmentHeight
	for l.Size() < 3*segment {
		commitSome(l, 5)
		must(t, l.Write(l.Cut(platform.Stamp{})))
		for range unnamedInspections + 1 {
			must(t, l.Inspect())
		}
		if whole := (l.Committed() - 1) / segment * segment; l.Archived() < whole || whole == 0 && l.Archived() > 0 {
			t.Fatalf("%d entries are committed, and %d are in packs", l.Committed(), l.Archived())
		}
	}
}
