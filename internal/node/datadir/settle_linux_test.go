package datadir_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/internal/files"
	"tidewater.example/tidewater/internal/node/datadir"
)

// openings is the system's own file system, and notes which files are opened.
type openings struct {
	vfs.FS
	names sync.Map
}

func (*openings) NativeFiles() bool { return true }

func (o *openings) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	o.names.Store(filepath.Base(name), true)
	return o.FS.Open(name, options...)
}

func TestAStartDoesNotSyncThousandsOfFilesOneByOne(t *testing.T) {
	config, _ := setUp(t)
	config.FS, config.Dir = vfs.Default, filepath.Join(t.TempDir(), "data")
	openAndClose(t, config)
	archive, elsewhere := filepath.Join(config.LedgerDir(), "archive"), filepath.Join(t.TempDir(), "file")
	if err := files.SyncVolume(archive); err != nil {
		t.Skipf("this file system cannot be synced whole: %v", err)
	}
	must(t, os.WriteFile(elsewhere, nil, 0o600))
	must(t, os.Symlink(elsewhere, filepath.Join(archive, "linked")))
	for i := range 1100 {
		must(t, os.WriteFile(filepath.Join(archive, fmt.Sprint("plain-", i)), nil, 0o600))
	}
	seen := &openings{FS: vfs.Default}
	config.FS = seen
	data, err := datadir.Open(config)
	must(t, err)
	must(t, data.Close())
	for name := range seen.names.Range {
		if strings.HasPrefix(name.(string), "plain-") {
			t.Fatalf("it has opened %s", name)
		}
	}
	if _, opened := seen.names.Load("linked"); !opened {
		t.Error("it has passed over a link, which may lead to another volume")
	}
}
