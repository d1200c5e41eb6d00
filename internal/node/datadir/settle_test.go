package datadir_test

import (
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/internal/node/datadir"
	"tidewater.example/tidewater/internal/node/disk"
)

// copyUnsynced does what cp -a does.
func copyUnsynced(t *testing.T, from, to vfs.FS, path string) {
	if names, err := from.List(path); err == nil {
		must(t, to.MkdirAll(path, 0o700))
		for _, name := range names {
			copyUnsynced(t, from, to, from.PathJoin(path, name))
		}
		return
	}
	source, err := from.Open(path)
	must(t, err)
	target, err := to.Create(path, vfs.WriteCategoryUnspecified)
	must(t, err)
	_, err = io.Copy(target, source)
	must(t, err)
}

func TestACopyThatANodeHasOpenedSurvivesAPowerCut(t *testing.T) {
	const size = 200
	config, _ := setUp(t)
	grow(t, config, size)
	larger := vfs.NewCrashableMem()
	must(t, disk.MakeDir(larger, config.Dir))
	copyUnsynced(t, config.FS, larger, config.Dir)
	config.FS = larger
	running, err := datadir.Open(config)
	must(t, err)
	config.FS = larger.CrashClone(vfs.CrashCloneCfg{})
	after, err := datadir.Open(config)
	must(t, err)
	if after.Ledger.Size() < size || after.Ledger.Root() != running.Ledger.Root() || after.Ledger.Damaged() || len(after.Ledger.Missing()) > 0 {
		t.Errorf("of %d entries, %d are left, and %v are missing", running.Ledger.Size(), after.Ledger.Size(), after.Ledger.Missing())
	}
	must(t, running.Close())
	must(t, after.Close())
}
