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
	dirs := []string{c.path("ledger/archive"), c.LedgerDir(), c.State().Dir, c.Incoming().Dir, c.workPath("."), c.path("state"), c.path(".")}
	slices.Sort(dirs)
	for _, dir := range slices.Compact(dirs) {
		names, err := c.FS.List(dir)
		if err != nil {
			continue // Whatever is missing or cannot be read is for the stores to judge.
		}
		for _, name := range names {
			if name != lockFile { // To close that would unlock it.
				err = errors.Join(err, c.syncFile(c.FS.PathJoin(dir, name)))
			}
		}
		if err := errors.Join(err, disk.SyncDir(c.FS, dir)); err != nil {
			return fmt.Errorf("syncing %s: %w", dir, err)
		}
	}
	return nil
}

func (c Config) syncFile(path string) error {
	if info, err := c.FS.Stat(path); err != nil || !info.Mode().IsRegular() {
		return nil
	}
	file, err := c.FS.Open(path)
	if err != nil {
		return nil
	}
	return errors.Join(file.Sync(), file.Close())
}
