package datadir_test

import (
	"bytes"
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/internal/node/datadir"
	"tidewater.example/tidewater/internal/node/disk"
)

func forEachFile(fs vfs.FS, path string, visit func(path string)) {
	names, err := fs.List(path)
	if err != nil {
		visit(path)
	}
	for _, name := range names {
		forEachFile(fs, fs.PathJoin(path, name), visit)
	}
}

// copyUnsynced does what cp -a does.
func copyUnsynced(t *testing.T, from, to vfs.FS, dir string) {
	forEachFile(from, dir, func(path string) {
		content, err := disk.ReadFile(from, path)
		must(t, errors.Join(err, to.MkdirAll(to.PathDir(path), 0o700)))
		target, err := to.Create(path, vfs.WriteCategoryUnspecified)
		must(t, err)
		_, err = target.Write(content)
		must(t, errors.Join(err, target.Close()))
	})
}

func TestACopyThatANodeHasOpenedSurvivesAPowerCut(t *testing.T) {
	const size = 200
	config, _ := setUp(t)
	grow(t, config, size)
	openAndClose(t, config)
	larger := vfs.NewCrashableMem()
	must(t, disk.MakeDir(larger, config.Dir))
	copyUnsynced(t, config.FS, larger, config.Dir)
	config.FS = larger
	running, err := datadir.Open(config)
	must(t, err)
	config.FS = larger.CrashClone(vfs.CrashCloneCfg{})
	forEachFile(larger, config.State().Dir, func(path string) {
		want, err := disk.ReadFile(larger, path)
		must(t, err)
		if got, err := disk.ReadFile(config.FS, path); len(want) > 0 && (err != nil || !bytes.Equal(got, want)) {
			t.Errorf("%s has %d of its %d bytes left (%v)", path, len(got), len(want), err)
		}
	})
	after, err := datadir.Open(config)
	must(t, err)
	if after.Ledger.Size() < size || after.Ledger.Root() != running.Ledger.Root() || after.Ledger.Damaged() || len(after.Ledger.Missing()) > 0 {
		t.Errorf("of %d entries, %d are left, and %v are missing", running.Ledger.Size(), after.Ledger.Size(), after.Ledger.Missing())
	}
	must(t, running.Close())
	must(t, after.Close())
}
