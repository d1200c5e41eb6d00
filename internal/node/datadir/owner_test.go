package datadir_test

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance/governancetest"
	"tidewater.example/tidewater/internal/lab/effort"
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
	effort.Long(t)
	for _, c := range []struct {
		part         string
		ours, theirs int
		lost         string // of their files
	}{
		{"ledger/archive", 100, 150, ""}, {"ledger/archive", 100, 20, ""}, {"ledger/archive", 0, 100, ""},
		{"ledger/archive", 100, 150, "000000000000000-*.pack"},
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
				lost, err := filepath.Glob(filepath.Join(volume, c.lost))
				must(t, errors.Join(err, os.Remove(lost[0])))
			}
			before := filesUnder(t, volume)
			vouched := ours
			vouched.Vouched = true // Not even the operator's word lets it in.
			data, err := datadir.Open(vouched)
			if err == nil {
				must(t, data.Close())
			}
			if err == nil || !strings.Contains(err.Error(), "right volumes") || !maps.Equal(before, filesUnder(t, volume)) {
				t.Errorf("%+v, marked %t: it is changed, or the error is %v", c, marked, err)
			}

			must(t, errors.Join(os.Remove(place), os.Rename(place+".own", place)))
			unmark(t, place)
			must(t, os.Remove(ours.Dir+".volumes"))
			data, err = datadir.Open(ours)
			must(t, err)
			if l := data.Ledger; l.Size() != uint64(c.ours) || !l.Whole() {
				t.Errorf("%+v, marked %t: with its own volume it has size %d and holes %v", c, marked, l.Size(), l.Missing())
			}
			must(t, data.Close())
		}
	}
}

// onVolumes moves each part of a data folder to a folder of its own, and returns those.
func onVolumes(t *testing.T, c datadir.Config) []string {
	volumes := datadir.Parts()
	for i, part := range slices.Backward(datadir.Parts()) {
		from, err := filepath.EvalSymlinks(filepath.Join(c.Dir, part))
		volumes[i] = filepath.Join(t.TempDir(), "volume")
		must(t, errors.Join(err, os.Rename(from, volumes[i])))
	}
	return volumes
}

func openOn(t *testing.T, c datadir.Config, volumes []string) (*datadir.Data, error) {
	for i, part := range datadir.Parts() {
		must(t, errors.Join(os.RemoveAll(filepath.Join(c.Dir, part)), os.Symlink(volumes[i], filepath.Join(c.Dir, part))))
	}
	return datadir.Open(c)
}

func TestVolumesThatHaveTradedPartsAreRefused(t *testing.T) {
	effort.Medium(t)
	parts := datadir.Parts()
	for _, marked := range []bool{true, false} {
		for i := range parts {
			for j := range i {
				c := folderOf(t, 1, 100)
				volumes := onVolumes(t, c)
				for _, volume := range volumes[1:] {
					if !marked {
						unmark(t, volume)
					}
				}
				if !marked {
					must(t, os.WriteFile(c.Dir+".volumes", []byte("state"), 0o600))
				}
				traded := slices.Clone(volumes)
				traded[i], traded[j] = traded[j], traded[i]
				if _, err := openOn(t, c, traded); err == nil || !strings.Contains(err.Error(), "right volumes") {
					t.Fatalf("%s and %s, marked %t: %v", parts[i], parts[j], marked, err)
				}
				data, err := openOn(t, c, volumes)
				must(t, err)
				if data.Ledger.Size() != 100 || !data.Ledger.Whole() || data.State.Size() != 1 {
					t.Errorf("%s and %s, marked %t: back in place they have lost something", parts[i], parts[j], marked)
				}
				must(t, data.Close())
			}
		}
	}
}

func TestAVolumeThatWasRefusedIsNotWaitedFor(t *testing.T) {
	ours, theirs := folderOf(t, 1, 100), folderOf(t, 2, 100)
	place, volume := ours.LedgerDir(), theirs.LedgerDir()
	wrong := ours
	wrong.FS = mounted{vfs.Default, place}
	must(t, errors.Join(os.Rename(place, place+".hidden"), os.Rename(volume, place)))
	if _, err := datadir.Open(wrong); err == nil {
		t.Fatal("another ledger's volume is opened")
	}
	must(t, errors.Join(os.Rename(place, volume), os.Rename(place+".hidden", place)))
	openAndClose(t, ours)
}
