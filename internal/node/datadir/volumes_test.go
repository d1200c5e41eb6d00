package datadir_test

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/lab/known"
	"tidewater.example/tidewater/internal/node/datadir"
	"tidewater.example/tidewater/internal/node/disk"
	"tidewater.example/tidewater/internal/node/disk/disktest"
	"tidewater.example/tidewater/internal/node/ledger"
	"tidewater.example/tidewater/internal/node/platform"
	"tidewater.example/tidewater/internal/node/state"
	"tidewater.example/tidewater/merkle"
)

// mounted refuses the renames that Linux refuses when a folder is a mount point.
type mounted struct {
	vfs.FS
	point string
}

func (m mounted) Rename(from, to string) error {
	if strings.HasPrefix(from, m.point+"/") != strings.HasPrefix(to, m.point+"/") {
		return syscall.EXDEV
	} else if from == m.point || to == m.point {
		return syscall.EBUSY
	}
	return m.FS.Rename(from, to)
}

func openAndClose(t *testing.T, config datadir.Config) {
	t.Helper()
	data, err := datadir.Open(config)
	must(t, err)
	must(t, data.Close())
}

func TestEachPartWorksOnAVolumeAndIsWaitedFor(t *testing.T) {
	for _, part := range []string{"", "/ledger", "/ledger/archive", "/state"} {
		config, _ := setUp(t)
		bare := config
		openAndClose(t, config)
		must(t, disk.ReplaceFile(config.FS, config.Dir+"/state/feeds", nil))
		config.FS = mounted{config.FS, config.Dir + part}
		openAndClose(t, config)
		_, err := config.FS.Stat(config.State().Dir + "/feeds")
		must(t, err)

		// A state is thrown away, and a snapshot takes the place of the next.
		must(t, disk.ReplaceFile(config.FS, config.State().Dir+"/damaged", nil))
		openAndClose(t, config)
		incoming, err := state.Open(config.Incoming())
		must(t, err)
		must(t, errors.Join(incoming.Close(), disk.ReplaceFile(config.FS, config.Incoming().Dir+"/installed", nil)))
		must(t, datadir.Install(config, &ledger.Stretch{Entries: [][]byte{config.Genesis.Entry()}}))
		openAndClose(t, config)
		if names, _ := config.FS.List(config.State().Dir); !slices.Contains(names, "installed") || slices.Contains(names, "feeds") {
			t.Fatalf("with data%s mounted, the state holds %v", part, names)
		}

		if _, err := datadir.Open(bare); !errors.Is(err, datadir.ErrNotMounted) {
			t.Fatalf("with data%s not mounted: %v", part, err)
		}
		must(t, config.FS.Remove(config.Dir+".volumes"))
		openAndClose(t, bare)
	}
}

func TestNothingIsWrittenIntoAFolderThatTookThePlaceOfTheOpenOne(t *testing.T) {
	config, _ := setUp(t)
	config.FS, config.Dir = vfs.Default, t.TempDir()+"/data"
	data, err := datadir.Open(config)
	must(t, err)
	must(t, errors.Join(data.Check(), os.Rename(config.Dir, config.Dir+".hidden")))
	must(t, errors.Join(os.MkdirAll(config.Dir+"/ledger/archive", 0o700), os.MkdirAll(config.Dir+"/state/store", 0o700)))
	if err := datadir.Install(data.Folder, &ledger.Stretch{}); !errors.Is(err, disk.ErrRemoved) || !errors.Is(data.Check(), disk.ErrRemoved) {
		t.Errorf("a change gave %v, and the check %v", err, data.Check())
	}
	_ = data.Close()
	if files := disktest.Files(t, vfs.Default, config.Dir); len(files) > 0 {
		t.Fatalf("the new folder got %v", files)
	}
}

// mounts is the real file system, with the renames refused that Linux refuses between mount points.
type mounts struct {
	vfs.FS
	points []string // the innermost first
}

func (m mounts) Rename(from, to string) error {
	holder := func(path string) int {
		dir, _ := filepath.EvalSymlinks(filepath.Dir(path))
		return slices.IndexFunc(m.points, func(point string) bool { return strings.HasPrefix(dir+"/", point+"/") })
	}
	if _, err := os.Stat(filepath.Dir(to)); err == nil && holder(from) != holder(to) {
		return syscall.EXDEV
	}
	return m.FS.Rename(from, to)
}

func TestAVolumeBehindALinkIsWaitedFor(t *testing.T) {
	for _, part := range []string{"", "/ledger", "/ledger/archive", "/state"} {
		for _, below := range []string{"", "/n 1"} {
			config, _ := setUp(t)
			root, err := filepath.EvalSymlinks(t.TempDir())
			must(t, err)
			// The link's own folder is on another mount than the mount point, whether or not the volume is there.
			outer, volume := root+"/mnt", root+"/mnt/volume"
			config.FS, config.Dir = mounts{vfs.Default, []string{volume, outer}}, root+"/n1/data"
			bare := config
			bare.FS = mounts{vfs.Default, []string{outer}}
			link := config.Dir + part
			must(t, errors.Join(os.MkdirAll(volume+below, 0o700), os.MkdirAll(filepath.Dir(link), 0o700), os.Symlink(volume+below, link)))
			grow(t, config, 40)
			openAndClose(t, config)

			must(t, errors.Join(os.Rename(volume, volume+".away"), os.MkdirAll(volume+below, 0o700)))
			noted, err := os.ReadFile(config.Dir + ".volumes")
			must(t, err)
			byLastRelease := strings.Fields(string(noted))
			byLastRelease = slices.DeleteFunc(byLastRelease, func(word string) bool { return strings.ContainsAny(word, "@=") })
			for _, list := range []string{string(noted), strings.Join(byLastRelease, "\n")} {
				must(t, os.WriteFile(config.Dir+".volumes", []byte(list), 0o600))
				if _, err := datadir.Open(bare); !errors.Is(err, datadir.ErrNotMounted) || len(disktest.Files(t, vfs.Default, volume)) > 0 {
					t.Fatalf("with data%s linked to a bare mount point%s, and the list %q: %v", part, below, list, err)
				}
			}
			must(t, os.WriteFile(config.Dir+".volumes", noted, 0o600))
			openAndClose(t, config) // a new and empty volume
		}
	}
}

func TestOtherFilesOnTheStatesVolumeAreLeftAlone(t *testing.T) {
	config, _ := setUp(t)
	openAndClose(t, config)
	config.FS = mounted{config.FS, config.Dir + "/state"}
	must(t, disk.ReplaceFile(config.FS, config.Dir+"/state/backup", nil))
	openAndClose(t, config)
	// Release 0.2.0 moved such files into the state's folder.
	must(t, disk.ReplaceFile(config.FS, config.State().Dir+"/moved", nil))
	must(t, disk.ReplaceFile(config.FS, config.State().Dir+"/damaged", nil))
	data, err := datadir.Open(config)
	must(t, err)
	must(t, errors.Join(data.DropAside(), data.Close()))
	_, err = config.FS.Stat(config.Dir + "/state/backup")
	must(t, err)
	if names, _ := config.FS.List(config.Dir + "/state/volume/aside/1"); !slices.Equal(names, []string{"moved"}) {
		t.Fatalf("the old state's folder holds %v", names)
	}
}

// onDisk returns a data folder on the real file system, in which one part exists.
func onDisk(t *testing.T, part string) datadir.Config {
	config, _ := setUp(t)
	root, err := filepath.EvalSymlinks(t.TempDir())
	must(t, errors.Join(err, os.MkdirAll(filepath.Join(root, "n1/data", part), 0o700)))
	config.FS, config.Dir = vfs.Default, root+"/n1/data"
	return config
}

// Only root can make a device or a bind mount, so the list is written as a start on the volume would leave it.
func TestABareFolderThatIsBoundInAVolumesPlaceIsWaitedFor(t *testing.T) {
	for _, part := range datadir.Parts() {
		for _, word := range []string{"", "=", "@=%2F"} { // 0.2.0 wrote the list; it was another device; it was the root of a file system
			if word == "@=%2F" && runtime.GOOS != "linux" {
				continue
			}
			config := onDisk(t, part)
			config.FS = mounts{vfs.Default, []string{filepath.Join(config.Dir, part)}}
			list := part + "\n"
			if word != "" {
				list += part + "@#1\n" + part + word + "\n"
			}
			must(t, os.WriteFile(config.Dir+".volumes", []byte(list), 0o600))
			if _, err := datadir.Open(config); !errors.Is(err, datadir.ErrNotMounted) || len(disktest.Files(t, vfs.Default, config.Dir)) > 0 {
				t.Errorf("with %s%s in the list: %v", part, word, err)
			}
		}
	}
}

// grow gives a new ledger committed entries, as a release that marks no part would.
func grow(t *testing.T, config datadir.Config, size int) {
	t.Helper()
	l, err := ledger.Open(config.FS, config.LedgerDir(), ledger.Options{Inline: true})
	must(t, err)
	for range size {
		l.Append([][]byte{config.Genesis.Entry()}, []merkle.Hash{config.Genesis.Hash()})
	}
	l.Commit(&entry.Certificate{Checkpoint: entry.Checkpoint{Size: l.Size(), Root: l.Root()}})
	must(t, errors.Join(l.Write(l.Cut(platform.Stamp{})), l.Close()))
}

func TestAnEmptyArchiveThat020ListedIsWaitedForUnlessTheLedgerIsYoung(t *testing.T) {
	for size, want := range map[int]error{2: nil, 40: datadir.ErrNotMounted} {
		for _, linked := range []bool{false, true} {
			config := onDisk(t, ".")
			grow(t, config, size)
			archive, volume := config.Dir+"/ledger/archive", config.Dir+"/ledger/archive"
			must(t, errors.Join(os.RemoveAll(archive), os.WriteFile(config.Dir+".volumes", []byte("ledger/archive\n"), 0o600)))
			if linked {
				volume = filepath.Join(config.Dir, "../../volume")
				must(t, errors.Join(os.MkdirAll(volume+"/n1", 0o700), os.Symlink(volume+"/n1", archive)))
			}
			must(t, os.MkdirAll(volume, 0o700))
			config.FS = mounts{vfs.Default, []string{volume}}
			data, err := datadir.Open(config)
			if !errors.Is(err, want) {
				t.Errorf("with %d entries, and linked being %t: %v", size, linked, err)
			}
			if err == nil {
				must(t, data.Close())
			}
		}
	}
}

// The folder is a mount point, as a bind mount makes it, but on the device of its parent.
func TestAYoungLedgersLateArchiveIsWaitedForAtTheUpgrade(t *testing.T) {
	config := onDisk(t, ".")
	grow(t, config, 2)
	bare := config.Dir + "/ledger/archive"
	must(t, errors.Join(os.RemoveAll(bare), os.Mkdir(bare, 0o700), os.WriteFile(config.Dir+".volumes", []byte("ledger/archive\n"), 0o600)))
	config.FS = mounts{vfs.Default, []string{bare}}
	known.Bug(t, "young-archive-late-at-upgrade", func() error {
		data, err := datadir.Open(config)
		if errors.Is(err, datadir.ErrNotMounted) {
			return nil
		}
		must(t, err)
		must(t, data.Close())
		return errors.New("the node will archive into the bare folder")
	})
}

func TestAVolumeWhoseMountPointIsMissingTooIsWaitedFor(t *testing.T) {
	for _, part := range datadir.Parts() {
		for _, list := range []string{part, part + "\n" + part + "=\n" + part + "@#1"} {
			config := onDisk(t, part)
			must(t, errors.Join(os.Remove(filepath.Join(config.Dir, part)), os.WriteFile(config.Dir+".volumes", []byte(list), 0o600)))
			if _, err := datadir.Open(config); !errors.Is(err, datadir.ErrNotMounted) {
				t.Errorf("with %q in the list: %v", list, err)
			}
		}
	}
}

func TestAMountThatOnlyASandboxHasIsNotWaitedFor(t *testing.T) {
	for _, part := range datadir.Parts() {
		for _, linked := range []bool{false, true} {
			outside := onDisk(t, part)
			folder := filepath.Join(outside.Dir, part)
			if target := filepath.Join(outside.Dir, "../../elsewhere"); linked {
				must(t, errors.Join(os.Rename(folder, target), os.Symlink(target, folder)))
				folder = target
			}
			inside := outside
			inside.FS = mounts{vfs.Default, []string{folder}}
			openAndClose(t, inside)
			openAndClose(t, outside)
			openAndClose(t, inside)
		}
	}
}

func TestAStateOf010IsFoundBesideTheNestedOneOfATrial(t *testing.T) {
	config, _ := setUp(t)
	openAndClose(t, config)
	config.FS = mounted{config.FS, config.Dir + "/state"}
	openAndClose(t, config)
	must(t, disk.MakeDir(config.FS, config.Dir+"/state/rows"))
	if !state.HasReleased(config.ReleasedState()) {
		t.Error("the state is not found")
	}
}

func TestAnOldCopyInABareFolderThatIsBoundIsWaitedFor(t *testing.T) {
	bare := onDisk(t, ".")
	bare.FS = mounts{vfs.Default, []string{bare.Dir}}
	openAndClose(t, bare) // The data was then copied to a volume, which is not mounted now.
	must(t, os.WriteFile(bare.Dir+".volumes", []byte(".\n.=\n.@=%2F\n.@#1\n"), 0o600))
	known.Bug(t, "old-copy-under-late-volume", func() error {
		data, err := datadir.Open(bare)
		if errors.Is(err, datadir.ErrNotMounted) {
			return nil
		}
		must(t, err)
		must(t, data.Close())
		return errors.New("the node goes on with the old copy")
	})
}

func TestDataThatWasMovedToABoundFolderIsNotWaitedFor(t *testing.T) {
	config := onDisk(t, ".")
	config.FS = mounts{vfs.Default, []string{config.Dir}}
	openAndClose(t, config)
	must(t, os.WriteFile(config.Dir+".volumes", []byte(".\n.=\n.@=%2F\n"), 0o600))
	openAndClose(t, config)
}

func TestAnArchiveThat020LeftWithoutEntriesIsNotWaitedFor(t *testing.T) {
	peer := onDisk(t, ".")
	grow(t, peer, 40)
	source, err := ledger.Open(peer.FS, peer.LedgerDir(), ledger.Options{Inline: true})
	must(t, err)
	snapshot, err := source.Base(40)
	must(t, errors.Join(err, source.Close()))
	for name, prepare := range map[string]func(dir string) error{
		"the first base is damaged":  func(dir string) error { return os.WriteFile(dir+"/1.base", []byte("damaged"), 0o600) },
		"the second base is missing": func(dir string) error { return os.Remove(dir + "/2.base") },
		"it has taken a snapshot":    func(dir string) error { return ledger.Rebase(vfs.Default, dir, ledger.Options{}, snapshot) },
	} {
		config := peer
		config.Dir = filepath.Join(t.TempDir(), "data")
		grow(t, config, 2)
		must(t, errors.Join(prepare(config.LedgerDir()), os.WriteFile(config.Dir+".volumes", []byte("ledger/archive\n"), 0o600)))
		config.FS = mounts{vfs.Default, []string{config.Dir + "/ledger/archive"}}
		data, err := datadir.Open(config)
		if err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		must(t, data.Close())
	}
}
