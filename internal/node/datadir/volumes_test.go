package datadir_test

import (
	"errors"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/lab/effort"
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

func TestEachPartWorksOnAVolume(t *testing.T) {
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

		openAndClose(t, bare) // It has been moved back to its parent's volume.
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
	effort.Medium(t)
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
			name := filepath.Join(".", part)
			for _, list := range []string{string(noted), name, name + "\n" + name + "@"} { // as this release, 0.2.0 and 0.3.0 write it
				must(t, os.WriteFile(config.Dir+".volumes", []byte(list), 0o600))
				expectWait(t, bare, name)
				if files := disktest.Files(t, vfs.Default, volume); len(files) > 0 {
					t.Fatalf("with data%s linked to a bare mount point%s, and the list %q, that got %v", part, below, list, files)
				}
			}
			vouch(t, config) // for a new and empty volume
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

// expectWait wants Open to wait for a part, and to change nothing.
func expectWait(t *testing.T, config datadir.Config, part string) {
	t.Helper()
	before := filesUnder(t, filepath.Dir(config.Dir))
	data, err := datadir.Open(config)
	if err == nil {
		must(t, data.Close())
	}
	if wait, ok := errors.AsType[*datadir.WaitError](err); !ok || wait.Part != filepath.Join("data", part) {
		t.Fatalf("it does not wait for %s: %v", part, err)
	}
	if !maps.Equal(before, filesUnder(t, filepath.Dir(config.Dir))) {
		t.Fatalf("while it waited for %s, it changed files", part)
	}
}

// vouch wants the operator's word to end a wait for good.
func vouch(t *testing.T, config datadir.Config) {
	t.Helper()
	config.Vouched = true
	openAndClose(t, config)
	config.Vouched = false
	openAndClose(t, config)
}

// bound returns a data folder in which one part is a mount point. A bind mount stays one when its volume is late.
func bound(t *testing.T, part string) datadir.Config {
	config := onDisk(t, part)
	config.FS = mounts{vfs.Default, []string{filepath.Join(config.Dir, part)}}
	return config
}

// cover hides a part's folder under an empty one, or under a copy of another. It returns a function that undoes that.
func cover(t *testing.T, config datadir.Config, part, copyOf string) (uncover func()) {
	dir, hidden := filepath.Join(config.Dir, part), t.TempDir()+"/hidden"
	must(t, errors.Join(os.Rename(dir, hidden), os.Mkdir(dir, 0o700)))
	if copyOf != "" {
		must(t, os.CopyFS(dir, os.DirFS(copyOf)))
	}
	return func() { must(t, errors.Join(os.RemoveAll(dir), os.Rename(hidden, dir))) }
}

func backUp(t *testing.T, config datadir.Config, part string) string {
	backup := t.TempDir()
	must(t, os.CopyFS(backup, os.DirFS(filepath.Join(config.Dir, part))))
	return backup
}

func TestALateVolumeIsWaitedFor(t *testing.T) {
	effort.Medium(t)
	for _, part := range datadir.Parts() {
		config := bound(t, part)
		unbound := config
		unbound.FS = vfs.Default
		openAndClose(t, config)
		uncover := cover(t, config, part, "")
		expectWait(t, config, part)
		expectWait(t, unbound, part)
		must(t, os.Remove(filepath.Join(config.Dir, part))) // Some mounters make the mount point too.
		expectWait(t, unbound, part)
		uncover()
		openAndClose(t, config)

		cover(t, config, part, "")
		vouch(t, config)
	}
}

func TestALateVolumeThatAnEarlierReleaseListedIsWaitedFor(t *testing.T) {
	for _, part := range datadir.Parts() {
		for _, list := range []string{"P", "P\nP@#1\nP=", "P\nP@#1\nP@=%2F"} { // by 0.2.0; another device; the root of a file system
			config := bound(t, part)
			must(t, os.WriteFile(config.Dir+".volumes", []byte(strings.ReplaceAll(list, "P", part)), 0o600))
			expectWait(t, config, part)
			must(t, os.Remove(filepath.Join(config.Dir, part)))
			config.FS = vfs.Default
			expectWait(t, config, part)
		}
	}
}

func TestAPartWithNoVolumeOfItsOwnIsNeverWaitedFor(t *testing.T) {
	effort.Medium(t)
	for _, part := range datadir.Parts()[:3] {
		config := bound(t, "state")
		if part == "." {
			config.FS = vfs.Default
		}
		peer := onDisk(t, ".")
		peer.Node = "n2"
		openAndClose(t, peer)
		openAndClose(t, config)
		old := backUp(t, config, part)
		for _, copyOf := range []string{"", old, filepath.Join(peer.Dir, part)} {
			openAndClose(t, config)
			cover(t, config, part, copyOf)
			openAndClose(t, config)
		}
	}
}

func TestAWipedFolderHealsThoughItHeldLinksToVolumes(t *testing.T) {
	config := folderOf(t, 1, 100)
	must(t, os.RemoveAll(config.Dir))
	openAndClose(t, config)
}

func TestAnotherNodesVolumeIsWaitedFor(t *testing.T) {
	effort.Medium(t)
	for _, part := range datadir.Parts() {
		config, peer := bound(t, part), bound(t, part)
		peer.Node = "n2"
		openAndClose(t, config)
		openAndClose(t, peer)
		cover(t, config, part, filepath.Join(peer.Dir, part))
		expectWait(t, config, part)
		vouch(t, config)
	}
}

func TestDamageToALabelOrToTheListStopsNothing(t *testing.T) {
	effort.Medium(t)
	config := bound(t, "ledger")
	openAndClose(t, config)
	for _, path := range []string{config.Dir + "/ledger/ledger-id", config.Dir + ".volumes"} {
		for at := 0; ; at += 7 {
			stored, err := os.ReadFile(path)
			if must(t, err); at >= len(stored) {
				break
			}
			stored[at] ^= 1 << (at % 8)
			must(t, os.WriteFile(path, stored, 0o600))
			openAndClose(t, config)
		}
	}
	cover(t, config, "ledger", "")
	expectWait(t, config, "ledger")
}

func TestAVolumeThatIsEmptiedWhileItIsOpenIsNotWaitedFor(t *testing.T) {
	for _, part := range datadir.Parts() {
		config := bound(t, part)
		data, err := datadir.Open(config)
		must(t, err)
		paths, _ := filepath.Glob(filepath.Join(config.Dir, part, "*"))
		for _, path := range paths {
			must(t, os.RemoveAll(path))
		}
		_ = data.Close()
		openAndClose(t, config)
	}
}

func TestNoPowerCutDuringAnOpeningMakesTheNextWait(t *testing.T) {
	effort.Long(t)
	random := rand.New(rand.NewPCG(1, 1))
	for _, part := range []string{"", "/ledger", "/ledger/archive", "/state"} {
		config, _ := setUp(t)
		memory := config.FS.(*vfs.MemFS)
		config.Ledger = ledger.Tiny()
		must(t, disk.MakeDir(memory, config.Dir+part))
		config.FS = mounted{disktest.BeforeChanges(memory, func() error {
			after := config
			after.FS = mounted{disktest.PowerLoss(t, memory, random), config.Dir + part}
			openAndClose(t, after)
			return nil
		}), config.Dir + part}
		openAndClose(t, config)
		openAndClose(t, config)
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

func TestAnEmptyArchiveOnAVolumeIsWaitedForAtTheUpgrade(t *testing.T) {
	effort.Medium(t)
	for _, size := range []int{2, 40} {
		for _, list := range []string{"", "ledger/archive\n"} { // Release 0.1.0 kept none.
			for _, linked := range []bool{false, true} {
				config := onDisk(t, ".")
				grow(t, config, size)
				archive, volume := config.Dir+"/ledger/archive", config.Dir+"/ledger/archive"
				must(t, errors.Join(os.RemoveAll(archive), os.WriteFile(config.Dir+".volumes", []byte(list), 0o600)))
				if linked {
					volume = filepath.Join(config.Dir, "../../volume")
					must(t, errors.Join(os.MkdirAll(volume+"/n1", 0o700), os.Symlink(volume+"/n1", archive)))
				}
				must(t, os.MkdirAll(volume, 0o700))
				config.FS = mounts{vfs.Default, []string{volume}}
				expectWait(t, config, "ledger/archive")
				vouch(t, config)
			}
		}
	}
}

func TestAMountThatOnlyASandboxHasIsNotWaitedFor(t *testing.T) {
	effort.Medium(t)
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

func TestAnOldCopyUnderALateVolumeIsWaitedFor(t *testing.T) {
	effort.Medium(t)
	for _, part := range datadir.Parts() {
		config := bound(t, part)
		openAndClose(t, config)
		old := backUp(t, config, part) // The data was then copied to a volume, and the node ran on that.
		openAndClose(t, config)
		uncover := cover(t, config, part, old)
		if part == "state" { // It can be computed again.
			openAndClose(t, config)
			uncover()
			openAndClose(t, config)
			continue
		}
		expectWait(t, config, part)
		uncover()
		openAndClose(t, config)
		cover(t, config, part, old)
		vouch(t, config)
	}
}

// markAs030 leaves a data folder as release 0.3.0 would have.
func markAs030(t *testing.T, config datadir.Config, list string) {
	id := config.Genesis.ID()
	for path := range filesUnder(t, config.Dir) {
		if filepath.Base(path) == "ledger-id" {
			must(t, os.WriteFile(path, disk.Seal(id[:], 0, 0), 0o600))
		}
	}
	must(t, os.WriteFile(config.Dir+".volumes", []byte(list), 0o600))
}

func TestACopyThatNoLabelGivesAwayIsWaitedForIfItIsBehindTheCounter(t *testing.T) {
	effort.Medium(t)
	for _, part := range []string{".", "ledger"} {
		for _, c := range []struct {
			syncsBehind       uint64
			upgrade, logsLost bool
			waits             bool
		}{{100, false, false, true}, {100, true, false, true}, {0, true, false, false}, {3, false, false, false}, {100, false, true, false}} {
			config := bound(t, part)
			_, config.Counter = setUp(t)
			start, err := config.Counter.Begin()
			must(t, err)
			data, err := datadir.Open(config)
			must(t, err)
			must(t, errors.Join(data.Ledger.Write(data.Ledger.Cut(platform.Stamp{Start: start, Sync: 1})), data.Close()))
			must(t, config.Counter.Advance(platform.Stamp{Start: start, Sync: 1 + c.syncsBehind}, platform.Extent{}))
			if c.upgrade {
				markAs030(t, config, part+"\n"+part+"=\n")
			}
			if c.logsLost { // Damage heals by itself, on a volume too.
				must(t, os.Remove(config.LedgerDir()+"/1.log"))
			}
			if c.waits {
				expectWait(t, config, part)
				vouch(t, config)
			}
			openAndClose(t, config)
		}
	}
}

func TestAnOldArchiveUnderADeviceThatIsLateAtTheUpgradeIsWaitedFor(t *testing.T) {
	config := onDisk(t, ".")
	openAndClose(t, config)
	markAs030(t, config, "ledger/archive\nledger/archive=\n")
	expectWait(t, config, "ledger/archive")
	config.FS = mounts{vfs.Default, []string{config.Dir + "/ledger/archive"}}
	openAndClose(t, config)
}

// Each of them reads the file as a ledger's id under a checksum, and stops if that is sound and not its own.
func TestEarlierReleasesTakeEveryLabelForAnotherLedgers(t *testing.T) {
	config := folderOf(t, 1, 100)
	id := config.Genesis.ID()
	for _, dir := range []string{".", "ledger", "ledger/archive", "state/volume"} {
		sealed, err := os.ReadFile(filepath.Join(config.Dir, dir, "ledger-id"))
		if found, intact := disk.Unseal(sealed, 0); err != nil || !intact || slices.Equal(found, id[:]) {
			t.Errorf("%s has %q: %v", dir, sealed, err)
		}
	}
}
