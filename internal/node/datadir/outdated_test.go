package datadir_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/governance/governancetest"
	"tidewater.example/tidewater/internal/node/datadir"
	"tidewater.example/tidewater/internal/node/ledger"
	"tidewater.example/tidewater/internal/node/platform"
)

func TestALogStaysAnOldCopyUntilTheNodeHasStampedIt(t *testing.T) {
	for _, witness := range []string{"the list", "the archive's label"} {
		t.Run(witness, func(t *testing.T) {
			c := datadir.Config{FS: vfs.Default, Dir: filepath.Join(t.TempDir(), "data"), Genesis: governancetest.New(1, 12, 4).Genesis, Ledger: ledger.Tiny(), Node: "n1"}
			must(t, errors.Join(os.MkdirAll(c.LedgerDir(), 0o700), os.Symlink(t.TempDir(), c.ArchiveDir())))
			open := func(old bool, starts ...uint64) {
				t.Helper()
				data, err := datadir.Open(c)
				if must(t, err); data.IsOldCopy() != old {
					t.Errorf("the log counts as an old copy: %v", !old)
				}
				for _, start := range starts {
					must(t, data.Ledger.Write(data.Ledger.Cut(platform.Stamp{Start: start, Sync: 1})))
				}
				must(t, data.Close())
			}
			backUp := func() (restore func()) {
				backup := t.TempDir()
				must(t, os.CopyFS(backup, os.DirFS(c.Dir)))
				return func() { must(t, errors.Join(os.RemoveAll(c.Dir), os.CopyFS(c.Dir, os.DirFS(backup)))) }
			}
			restoreEmpty := backUp()
			open(false, 1)
			restoreFirst := backUp()
			open(false, 2)
			restoreSecond := backUp()

			restoreFirst()
			if witness == "the list" {
				must(t, os.WriteFile(filepath.Join(c.ArchiveDir(), "ledger-id"), []byte("damaged"), 0o600))
			} else {
				must(t, os.Remove(c.Dir+".volumes"))
			}
			open(true)
			open(true)
			restoreEmpty()
			open(false)
			open(false)
			restoreSecond() // The node has run with no other since.
			open(false)

			restoreFirst()
			open(true, 3)
			open(false)
			restoreSecond()
			open(true)
		})
	}
}
