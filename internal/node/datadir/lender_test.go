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

func TestALogStaysAnotherNodesUntilThisNodeHasStampedIt(t *testing.T) {
	c := datadir.Config{FS: vfs.Default, Dir: filepath.Join(t.TempDir(), "data"), Genesis: governancetest.New(1, 12, 4).Genesis, Ledger: ledger.Tiny()}
	open := func(node, lender string, stamps ...platform.Stamp) {
		t.Helper()
		c.Node = node
		data, err := datadir.Open(c)
		if must(t, err); data.Lender() != lender {
			t.Errorf("%s takes the log for that of %q, and not of %q", node, data.Lender(), lender)
		}
		for _, stamp := range stamps {
			must(t, data.Ledger.Write(data.Ledger.Cut(stamp)))
		}
		must(t, data.Close())
	}
	open("n3", "", platform.Stamp{Start: 3<<40 + 1, Sync: 7})
	open("n2", "n3")
	open("n2", "n3")
	must(t, os.Remove(filepath.Join(c.LedgerDir(), "ledger-id")))
	open("n2", "n3")
	open("n1", "n3")
	open("n3", "")                     // The disk is back where it belongs.
	open("n2", "n3", platform.Stamp{}) // It catches up, and does not count yet.
	open("n2", "n3", platform.Stamp{Start: 2<<40 + 1, Sync: 1})
	open("n2", "")
	open("n3", "n2")

	must(t, errors.Join(os.Remove(filepath.Join(c.LedgerDir(), "ledger-id")), os.Remove(filepath.Join(c.Dir, "ledger-id"))))
	open("n1", datadir.UnknownLender)
	open("n1", datadir.UnknownLender, platform.Stamp{Start: 1<<40 + 1, Sync: 1})
	open("n1", "")

	must(t, os.Remove(filepath.Join(c.LedgerDir(), "ledger-id"))) // The data folder's own label says nothing of a log that was copied in.
	open("n1", datadir.UnknownLender)
	open("n1", datadir.UnknownLender)
}
