package disk

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestWhatASyncFailedToWriteStaysInTheCacheUntilItIsWrittenAgain(t *testing.T) {
	for rewritten, want := range map[bool]string{false: "old", true: "new"} {
		path, folder := filepath.Join(t.TempDir(), "1.base"), t.TempDir()
		start := func() (*Disk, vfs.File) {
			d := New()
			must(0, d.KeepRefusalsIn(folder))
			return d, must(d.OpenReadWrite(path, vfs.WriteCategoryUnspecified))
		}
		must(0, errors.Join(os.WriteFile(path, []byte("old"), 0o600), Refuse(folder, ".base")))
		for range 2 {
			_, f := start()
			must(f.WriteAt([]byte("new"), 0))
			if first, second := f.SyncData(), f.SyncData(); !errors.Is(first, syscall.EIO) || second != nil {
				t.Fatalf("the first sync gives %v, and the second %v", first, second)
			}
		}
		must(0, Accept(folder))
		d, f := start()
		if rewritten {
			must(f.WriteAt([]byte("n"), 0))
		}
		stored := make([]byte, 3)
		must(0, f.SyncData())
		must(f.(*file).ReadPastCache(stored, 0))
		cached := string(must(os.ReadFile(path)))
		must(0, d.PowerLoss(1))
		if left := string(must(os.ReadFile(path))); cached != "new" || string(stored) != want || left != want {
			t.Errorf("written again: %t. The cache has %q and the disk %q, and %q is left", rewritten, cached, stored, left)
		}
	}
}
