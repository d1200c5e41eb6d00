package datadir

import (
	"errors"
	"fmt"
	"os"
	"slices"

	"golang.org/x/sync/errgroup"

	"tidewater.example/tidewater/internal/files"
	"tidewater.example/tidewater/internal/node/disk"
)

// To sync a file costs a flush of the disk even if the file is clean, and ten years make 100,000 files.
// See journal/bugs/disks/start-syncs-every-file.md.
const (
	manyFiles   = 1024
	syncsAtOnce = 32 // They share their flushes.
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
func (c Config) syncFolder(dir string, withFolders bool) error {
	names, err := c.namesToSync(dir)
	if err != nil {
		return nil
	}
	var syncs errgroup.Group
	if syncs.SetLimit(1); disk.NativeFiles(c.FS) {
		syncs.SetLimit(syncsAtOnce)
	}
	for _, name := range names {
		syncs.Go(func() error {
			path := c.FS.PathJoin(dir, name)
			switch info, err := c.FS.Stat(path); {
			case err != nil, name == lockFile: // To close that would unlock it.
			case info.Mode().IsRegular():
				if file, err := c.FS.Open(path); err == nil {
					return errors.Join(file.Sync(), file.Close())
				}
			case info.IsDir() && withFolders:
				return c.syncFolder(path, false)
			}
			return nil
		})
	}
	return errors.Join(syncs.Wait(), disk.SyncDir(c.FS, dir))
}

// namesToSync lists a folder. If that has many files, it syncs their whole volume, and lists only what may lead to another.
func (c Config) namesToSync(dir string) (names []string, err error) {
	if !disk.NativeFiles(c.FS) {
		return c.FS.List(dir)
	}
	folder, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	defer folder.Close()
	entries, err := folder.ReadDir(0)
	synced := len(entries) >= manyFiles && files.SyncVolume(dir) == nil
	for _, e := range entries {
		if !synced || !e.Type().IsRegular() {
			names = append(names, e.Name())
		}
	}
	return names, err
}
