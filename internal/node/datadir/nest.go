package datadir

import (
	"errors"
	"slices"

	"tidewater.example/tidewater/internal/node/disk"
)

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
	if c.kindOf(statePart) == "" {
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
