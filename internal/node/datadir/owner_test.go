package datadir_test

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance/governancetest"
	"tidewater.example/tidewater/internal/node/datadir"
	"tidewater.example/tidewater/internal/node/disk/disktest"
	"tidewater.example/tidewater/internal/node/ledger"
	"tidewater.example/tidewater/internal/node/platform"
	"tidewater.example/tidewater/merkle"
)

// folderOf makes a data folder with so many entries, and a state that is on a link. Only the first entry is a real one.
func folderOf(t *testing.T, seed uint64, entries int) datadir.Config {
	root := t.TempDir()
	c := datadir.Config{FS: vfs.Default, Dir: filepath.Join(root, "data"), Genesis: governancetest.New(seed, 12, 4).Genesis, Ledger: ledger.Tiny()}
	must(t, errors.Join(os.Mkdir(c.Dir, 0o700), os.Mkdir(filepath.Join(root, "state"), 0o700)))
	must(t, os.Symlink(filepath.Join(root, "state"), filepath.Join(c.Dir, "state")))
	data, err := datadir.Open(c)
	must(t, err)
	if l := data.Ledger; entries > 0 {
		units, err := data.State.PrepareEntries([][]byte{c.Genesis.Entry()}, true)
		must(t, err)
		must(t, data.State.Apply(units[0], l))
		l.Append(units[0].Entries, units[0].Leaves)
		for i := 1; i < entries; i++ {
			e := fmt.Append(nil, seed, i)
			l.Append([][]byte{e}, []merkle.Hash{merkle.LeafHash(e)})
		}
		if entries > 1 {
			l.Commit(&entry.Certificate{Checkpoint: entry.Checkpoint{Size: l.Size(), Root: l.Root()}})
		}
		must(t, l.Write(l.Cut(platform.Stamp{Start: 1, Sync: 1})))
		data.State.Commit(1)
		data.State.Durable(1)
		must(t, data.State.Advance())
	}
	must(t, data.Close())
	return c
}

func filesUnder(t *testing.T, dir string) map[string]string {
	all := map[string]string{}
	for _, path := range disktest.Files(t, vfs.Default, dir) {
		data, err := os.ReadFile(path)
		must(t, err)
		all[path] = string(data)
	}
	return all
}

// unmark leaves a part as releases before 0.3.0 made it.
func unmark(t *testing.T, dir string) {
	for path := range filesUnder(t, dir) {
		if filepath.Base(path) == "ledger-id" {
			must(t, os.Remove(path))
		}
	}
}

func TestAnotherLedgersVolumeIsRefusedAndLeftAsItIs(t *testing.T) {
	for _, c := range []struct {
		part         string
		ours, theirs int
		lost         string // of their files
	}{
		{"ledger/archive", 100, 150, ""}, {"ledger/archive", 100, 20, ""}, {"ledger/archive", 0, 100, ""},
		{"ledger/archive", 100, 150, fmt.Sprintf("%020d.entries", 0)},
		{"ledger", 100, 100, ""}, {"ledger", 100, 3, ""}, {"ledger", 100, 1, ""}, {"state", 100, 100, ""},
	} {
		for _, marked := range []bool{true, false} {
			ours, theirs := folderOf(t, 1, c.ours), folderOf(t, 2, c.theirs)
			place, volume := filepath.Join(ours.Dir, c.part), filepath.Join(theirs.Dir, c.part)
			must(t, errors.Join(os.Rename(place, place+".own"), os.Symlink(volume, place)))
			if !marked {
				unmark(t, volume)
			}
			if c.lost != "" {
				must(t, os.Remove(filepath.Join(volume, c.lost)))
			}
			before := filesUnder(t, volume)
			data, err := datadir.Open(ours)
			if err == nil {
				must(t, data.Close())
			}
			if err == nil || !strings.Contains(err.Error(), "right volumes") || !maps.Equal(before, filesUnder(t, volume)) {
				t.Errorf("%+v, marked %t: it is changed, or the error is %v", c, marked, err)
			}

			must(t, errors.Join(os.Remove(place), os.Rename(place+".own", place)))
			unmark(t, place)
			data, err = datadir.Open(ours)
			must(t, err)
			if l := data.Ledger; l.Size() != uint64(c.ours) || !l.Whole() {
				t.Errorf("%+v, marked %t: with its own volume it has size %d and holes %v", c, marked, l.Size(), l.Missing())
			}
			must(t, data.Close())
		}
	}
}
