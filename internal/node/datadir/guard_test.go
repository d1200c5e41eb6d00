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
	"tidewater.example/tidewater/internal/lab/effort"
	"tidewater.example/tidewater/internal/node/datadir"
	"tidewater.example/tidewater/internal/node/disk"
	"tidewater.example/tidewater/internal/node/ledger"
	"tidewater.example/tidewater/internal/node/platform"
	"tidewater.example/tidewater/merkle"
)

// survivesRemoval fills a ledger, lets a job at its open folder, and wants every entry to be there after a restart.
func survivesRemoval(t *testing.T, dir string, job func(*datadir.Data)) {
	t.Helper()
	const size = 300
	config, _ := setUp(t)
	config.FS, config.Dir, config.Ledger = vfs.Default, dir, ledger.Tiny()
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
	job(data)
	_ = data.Close()
	data, err = datadir.Open(config)
	must(t, err)
	if _, err := data.Ledger.Read(0, size, math.MaxInt); err != nil || data.Ledger.Committed() != size || !data.Ledger.Whole() || data.Ledger.Damaged() {
		t.Errorf("commit %d, holes %v, and a read gives %v", data.Ledger.Committed(), data.Ledger.Missing(), err)
	}
	must(t, data.Close())
}

func TestWhatMemoryHoldsOfARemovedLedgerIsStoredAgain(t *testing.T) {
	effort.Medium(t)
	for _, pattern := range []string{"ledger/archive", "ledger", "ledger/[0-9a]*", "ledger/archive/*"} {
		for _, noticed := range []bool{false, true} {
			t.Run(fmt.Sprint(pattern, " noticed ", noticed), func(t *testing.T) {
				dir := t.TempDir() + "/data"
				survivesRemoval(t, dir, func(data *datadir.Data) {
					paths, _ := filepath.Glob(dir + "/" + pattern)
					for _, path := range paths {
						must(t, os.RemoveAll(path))
					}
					if noticed {
						_ = data.Ledger.Inspect()
					}
				})
			})
		}
	}
}

func TestAFolderThatIsMadeAgainOrLiesBehindALinkGetsWhatMemoryHolds(t *testing.T) {
	effort.Medium(t)
	for _, part := range []string{"ledger", "ledger/archive"} {
		for _, c := range []struct{ linked, madeAgain bool }{{false, true}, {true, false}, {true, true}} {
			t.Run(fmt.Sprintf("%s %+v", part, c), func(t *testing.T) {
				dir := t.TempDir() + "/data"
				target := dir + "/" + part
				if link := target; c.linked {
					target = t.TempDir() + "/target"
					must(t, errors.Join(os.Mkdir(target, 0o700), os.MkdirAll(filepath.Dir(link), 0o700), os.Symlink(target, link)))
				}
				survivesRemoval(t, dir, func(*datadir.Data) {
					if must(t, os.RemoveAll(target)); c.madeAgain {
						must(t, os.Mkdir(target, 0o700))
					}
				})
			})
		}
	}
}

func TestACopyThatTakesThePlaceOfARemovedLedgerIsLeftAlone(t *testing.T) {
	config, _ := setUp(t)
	config.FS, config.Dir = vfs.Default, t.TempDir()+"/data"
	data, err := datadir.Open(config)
	must(t, err)
	dir := config.LedgerDir()
	must(t, errors.Join(os.RemoveAll(dir), os.Mkdir(dir, 0o700), os.WriteFile(dir+"/ledger-id", nil, 0o600)))
	_ = data.Close()
	if names, err := os.ReadDir(dir); err != nil || len(names) != 1 {
		t.Errorf("the folder has %v: %v", names, err)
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
