package datadir_test

import (
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/governance/governancetest"
	"tidewater.example/tidewater/internal/node/datadir"
	"tidewater.example/tidewater/internal/node/platform"
)

// Installs and resets need a ledger with rows, and are tested with package join.

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func setUp(t *testing.T) (datadir.Config, *platform.Counter) {
	config := datadir.Config{FS: vfs.NewCrashableMem(), Dir: "node/data", Node: "n1", Genesis: governancetest.New(1, 12, 4).Genesis}
	counter, err := platform.OpenCounter(config.FS, "platform", platform.Owner{Node: "n1"})
	must(t, err)
	return config, counter
}

func TestOnlyAFoundedFolderIsTrusted(t *testing.T) {
	config, counter := setUp(t)
	for range 2 { // An interrupted founding can be repeated.
		must(t, datadir.Found(config, counter))
	}
	_, err := counter.Begin()
	must(t, err)
	config.FS = config.FS.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
	for _, founded := range []bool{true, false} {
		data, err := datadir.Open(config)
		must(t, err)
		if counter.Trusts(data.Ledger.Stamp()) != founded || data.Ledger.Root() == config.Genesis.Hash() != founded || data.Ledger.Damaged() {
			t.Fatalf("founded is %t, but the stamp is %v and the size %d", founded, data.Ledger.Stamp(), data.Ledger.Size())
		}
		must(t, data.Close())
		must(t, config.FS.RemoveAll(config.Dir))
	}
	if err := datadir.Found(config, counter); err == nil {
		t.Fatal("a node that has run was founded again")
	}
}

func TestFolderInUseOrOfAnotherLedgerIsRefused(t *testing.T) {
	config, _ := setUp(t)
	data, err := datadir.Open(config)
	must(t, err)
	if _, err := datadir.Open(config); err == nil || !strings.Contains(err.Error(), "running already") {
		t.Fatalf("opening it twice: %v", err)
	}
	must(t, data.Close())
	other := config
	other.Genesis = governancetest.New(2, 12, 4).Genesis
	if _, err := datadir.Open(other); err == nil || !strings.Contains(err.Error(), "holds ledger") {
		t.Fatalf("opening it for another ledger: %v", err)
	}
	data, err = datadir.Open(config)
	must(t, err)
	must(t, data.Close())
}
