package datadir

import (
	"errors"
	"fmt"
	"slices"

	"tidewater.example/tidewater/internal/node/disk"
)

// settle syncs all that the stores are about to find. The node has synced its own files, but a copy of them that has been
// moved or restored may be only in the page cache. The node would sign for it, and a power cut would then take it.
func (c Config) settle() error {
	states := []string{c.State().Dir, c.Incoming().Dir}
	dirs := slices.Concat(states, []string{c.path("ledger/archive"), c.LedgerDir(), c.workPath("."), c.path("state"), c.path(".")})
	slices.Sort(dirs)
	for _, dir := range slices.Compact(dirs) {
		// Any other part may be the root of a volume, with folders that are not the node's.
		if err := c.syncFolder(dir, slices.Contains(states, dir)); err != nil {
			return fmt.Errorf("syncing %s: %w", dir, err)
		}
	}
	return nil
}

// syncFolder syncs a folder's files, and those of its own folders if asked. What is missing or cannot be read is for the stores to judge.
func (c Config) syncFolder(dir string, withFolders bool) (failed error) {
	names, err := c.FS.List(dir)
	if err != nil {
		return nil
	}
	for _, name := range names {
		path := c.FS.PathJoin(dir, name)
		switch info, err := c.FS.Stat(path); {
		case err != nil, name == lockFile: // To close that would unlock it.
		case info.Mode().IsRegular():
			if file, err := c.FS.Open(path); err == nil {
				failed = errors.Join(failed, file.Sync(), file.Close())
			}
		case info.IsDir() && withFolders:
			failed = errors.Join(failed, c.syncFolder(path, false))
		}
	}
	return errors.Join(failed, disk.SyncDir(c.FS, dir))
}
