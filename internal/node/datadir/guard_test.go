package datadir_test

import (
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/node/datadir"
	"tidewater.example/tidewater/internal/node/disk"
	"tidewater.example/tidewater/internal/node/ledger"
	"tidewater.example/tidewater/internal/node/platform"
	"tidewater.example/tidewater/merkle"
)

func TestWhatMemoryHoldsOfARemovedLedgerIsStoredAgain(t *testing.T) {
	const size = 300
	for _, pattern := range []string{"ledger/archive", "ledger", "ledger/[0-9a]*", "ledger/archive/*"} {
		for _, noticed := range []bool{false, true} {
			config, _ := setUp(t)
			config.FS, config.Dir, config.Ledger = vfs.Default, t.TempDir()+"/data", ledger.Tiny()
			config.Ledger.RecentBytes = 1 << 20
			data, err := datadir.Open(config)
			must(t, err)
			for l := data.Ledger; l.Size() < size; {
				e := fmt.Append(nil, "entry ", l.Size())
				if l.Size() == 0 {
					e = config.Genesis.Entry()
				}
				l.Append([][]byte{e}, []merkle.Hash{merkle.LeafHash(e)})
				if l.Size()%10 == 0 {
					certificate := new(entry.Certificate)
					certificate.Size, certificate.Root = l.Size(), l.Root()
					l.Commit(certificate)
					must(t, l.Write(l.Cut(platform.Stamp{})))
				}
			}
			paths, _ := filepath.Glob(config.Dir + "/" + pattern)
			for _, path := range paths {
				must(t, os.RemoveAll(path))
			}
			if noticed {
				_ = data.Ledger.Inspect()
			}
			_ = data.Close()
			data, err = datadir.Open(config)
			must(t, err)
			if _, err := data.Ledger.Read(0, size, math.MaxInt); err != nil || data.Ledger.Committed() != size || !data.Ledger.Whole() || data.Ledger.Damaged() {
				t.Errorf("%s, noticed %t: commit %d, holes %v, and a read gives %v", pattern, noticed, data.Ledger.Committed(), data.Ledger.Missing(), err)
			}
			must(t, data.Close())
		}
	}
}

func TestTheStateCanBeSavedWhenTheArchiveHasBeenMovedAway(t *testing.T) {
	config, _ := setUp(t)
	config.FS, config.Dir = vfs.Default, t.TempDir()+"/data"
	data, err := datadir.Open(config)
	must(t, err)
	archive := config.Dir + "/ledger/archive"
	must(t, os.Rename(archive, archive+".moved"))
	if err := data.Check(); !errors.Is(err, disk.ErrRemoved) {
		t.Errorf("the check gives %v", err)
	}
	must(t, disk.ReplaceFile(data.Folder.FS, config.State().Dir+"/table", nil))
	_ = data.Close()
	if _, err := os.Stat(archive); err == nil {
		t.Error("a folder that was only moved has been made again")
	}
}
