package datadir

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/internal/node/disk"
)

// ErrNotMounted means that a part of the data folder is on a volume that is not there yet. Nothing has
// been changed, and Open may be tried again.
var ErrNotMounted = errors.New("its volume is not mounted")

// parts are the folders that may be on volumes of their own, each after the one that holds it.
var parts = []string{".", "ledger", "ledger/archive", "state"}

// Parts returns the folders that may be on volumes of their own, as paths from the data folder.
func Parts() []string { return slices.Clone(parts) }

// volumesPath names the file that lists the parts that are. It lies beside the data folder, where it
// can be read while none of them is mounted.
func (c Config) volumesPath() string { return c.path(".") + ".volumes" }

// isVolume tells whether a folder and the one that holds it are on different mounts. Linux refuses to
// rename between two mounts, even of one file system, before it looks for the file.
func (c Config) isVolume(dir string) bool {
	const absent = ".no-such-file"
	return errors.Is(c.FS.Rename(c.FS.PathJoin(c.FS.PathDir(dir), absent), c.FS.PathJoin(dir, absent)), syscall.EXDEV)
}

// resolve returns the absolute path of a folder without links, or "" if the disk has no such folder.
func resolve(dir string) string {
	path, err := filepath.Abs(dir)
	if err == nil {
		path, err = filepath.EvalSymlinks(path)
	}
	if err != nil {
		return ""
	}
	return path
}

// volumeOf returns the nearest mount point at or above a resolved path, which need not exist any more. It is nil if that is unknown.
func volumeOf(path string) os.FileInfo {
	for path != filepath.Dir(path) && !(Config{FS: vfs.Default}).isVolume(path) {
		path = filepath.Dir(path)
	}
	if info, err := os.Stat(path); err == nil && filepath.IsAbs(path) {
		return info
	}
	return nil
}

func isLink(path string) bool {
	_, err := os.Readlink(path)
	return err == nil
}

func (c Config) notMounted(dir string) error {
	return fmt.Errorf("%s: %w; mount it, or remove %s if the folder no longer has a volume of its own", dir, ErrNotMounted, c.volumesPath())
}

// checkVolumes returns ErrNotMounted if a part is a bare mount point, or a link that leads into one or nowhere.
// Taking that for an empty disk would leave the real one behind its counter. Otherwise it returns a function that notes
// which parts are volumes, for the next start. That must wait until they have passed, or a wrong one would be waited for.
func (c Config) checkVolumes() (note func() error, err error) {
	noted, err := disk.ReadFile(c.FS, c.volumesPath())
	if err != nil && !errors.Is(err, os.ErrNotExist) && !disk.Unreadable(err) {
		return nil, err
	}
	var volumes string
	for _, part := range parts {
		dir := c.path(part)
		if _, err := c.FS.Stat(dir); errors.Is(err, os.ErrNotExist) && isLink(dir) {
			return nil, fmt.Errorf("%s is a link to a folder that does not exist, so it seems that %w; mount it, or create that folder", dir, ErrNotMounted)
		} else if errors.Is(err, os.ErrNotExist) && wasMountPoint(part, strings.Fields(string(noted))) {
			return nil, c.notMounted(dir) // Some mounters make the mount point too.
		} else if errors.Is(err, os.ErrNotExist) {
			continue
		}
		words, err := c.surveyPart(part, strings.Fields(string(noted)))
		if err != nil {
			return nil, err
		}
		for _, word := range words {
			volumes += word + "\n"
		}
	}
	return func() error {
		if volumes == string(noted) {
			return nil
		}
		return disk.ReplaceFile(c.FS, c.volumesPath(), []byte(volumes))
	}, nil
}

// The state is replaced by renaming folders, which cannot be done to a mount point or across mounts,
// and would undo a link. So if state/ is either, those folders are all in state/volume/.
const workFolder = "volume"

// workPath returns the path of the state's folder, or of one that takes its place.
func (c Config) workPath(name string) string {
	inner := c.FS.PathJoin(c.path("state"), workFolder)
	if _, err := c.FS.Stat(inner); err == nil {
		return c.FS.PathJoin(inner, name)
	}
	return c.path(name)
}

// nestState moves a state that lies directly in a volume of its own to state/volume/state/. Every step
// can be repeated.
func (c Config) nestState() error {
	outer := c.path("state")
	if !c.isVolume(outer) && !isLink(outer) {
		return nil
	}
	names, err := c.FS.List(outer)
	if err != nil {
		return err
	}
	if slices.Contains(names, workFolder) && len(slices.DeleteFunc(slices.Clone(names), isForeign)) == 0 {
		return nil
	}
	inner := c.FS.PathJoin(outer, workFolder, "state")
	if err := disk.MakeDir(c.FS, inner); err != nil {
		return err
	}
	for _, name := range slices.DeleteFunc(names, isForeign) {
		to := c.FS.PathJoin(inner, name)
		if err := errors.Join(c.FS.RemoveAll(to), c.FS.Rename(c.FS.PathJoin(outer, name), to)); err != nil {
			return err
		}
	}
	return errors.Join(disk.SyncDir(c.FS, inner), disk.SyncDir(c.FS, outer))
}
