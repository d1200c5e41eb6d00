package ledger

import (
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// Readers in different files take turns, and each turn once cost a pass over a whole file.
func TestReadersOfFilesWithNoIndexDoNotUndoEachOthersWork(t *testing.T) {
	memory, reads := vfs.NewCrashableMem(), 0
	d := newDriver(t, 1, errorfs.Wrap(memory, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".entries") {
			reads++
		}
		return nil
	})), Tiny())
	d.grow(300)
	must(t, d.Close())
	for file := range contents(t, memory) {
		if strings.HasSuffix(file, ".index") {
			must(t, memory.Remove(file))
		}
	}
	d.open()
	const files = 6
	a := d.archive
	readInTurns := func(bundle uint64) {
		for file := range uint64(files) {
			_, err := a.read(file*a.bundlesPerSegment() + bundle)
			must(t, err)
		}
	}
	readInTurns(0)
	reads = 0
	if readInTurns(1); reads != files {
		t.Fatalf("%d bundles took %d reads", files, reads)
	}
}
