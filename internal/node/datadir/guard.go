package datadir

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/internal/node/disk"
)

// guard is a file system that stops working inside any of the stores' folders that is no longer the one that
// was opened: it has been removed, or a volume has been mounted over it. Otherwise the stores would go
// on with some files in the old folder, and create or remove others by name in the new one. The other folders
// stay usable, since memory may have the last copy of what belongs in them.
type guard struct {
	vfs.FS

	mutex   sync.RWMutex
	folders map[string]vfs.File
}

// hold adds a folder, which it creates if need be.
func (g *guard) hold(dir string) error {
	if err := disk.MakeDir(g, dir); err != nil {
		return err
	}
	folder, err := g.OpenDir(dir)
	if err != nil {
		return err
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.folders[dir] = folder
	return nil
}

// remake puts an empty folder in the place of one that has been deleted, not merely moved or hidden.
func (g *guard) remake(dir string) error {
	g.mutex.RLock()
	folder := g.folders[dir]
	g.mutex.RUnlock()
	if _, err := g.Stat(dir); folder == nil || !errors.Is(err, os.ErrNotExist) || !disk.Deleted(folder) {
		return nil
	}
	if err := g.check(g.PathDir(dir)); err != nil {
		return err
	}
	if err := disk.MakeDir(g.FS, dir); err != nil {
		return err
	}
	made, err := g.OpenDir(dir)
	if err != nil {
		return err
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.folders[dir] = made
	return folder.Close()
}

// check looks at the folders that hold any of some paths, or at all if none is given.
func (g *guard) check(paths ...string) error {
	g.mutex.RLock()
	defer g.mutex.RUnlock()
	for dir, folder := range g.folders {
		if len(paths) > 0 && !slices.ContainsFunc(paths, func(path string) bool { return within(filepath.Clean(path), filepath.Clean(dir)) }) {
			continue
		}
		if err := disk.StillAt(g.FS, dir, folder); errors.Is(err, disk.ErrRemoved) {
			return err
		}
	}
	return nil
}

func (g *guard) close() (err error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for _, folder := range g.folders {
		err = errors.Join(err, folder.Close())
	}
	clear(g.folders)
	return err
}

func (g *guard) do(change func() error, paths ...string) error {
	if err := g.check(paths...); err != nil {
		return err
	}
	return change()
}

func (g *guard) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := g.check(name); err != nil {
		return nil, err
	}
	return g.FS.Create(name, category)
}

func (g *guard) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if err := g.check(name); err != nil {
		return nil, err
	}
	return g.FS.Open(name, options...)
}

func (g *guard) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	if err := g.check(name); err != nil {
		return nil, err
	}
	return g.FS.OpenReadWrite(name, category, options...)
}

func (g *guard) Link(from, to string) error {
	return g.do(func() error { return g.FS.Link(from, to) }, from, to)
}

func (g *guard) Rename(from, to string) error {
	return g.do(func() error { return g.FS.Rename(from, to) }, from, to)
}

func (g *guard) Remove(name string) error {
	return g.do(func() error { return g.FS.Remove(name) }, name)
}

func (g *guard) RemoveAll(name string) error {
	return g.do(func() error { return g.FS.RemoveAll(name) }, name)
}

func (g *guard) MkdirAll(dir string, mode os.FileMode) error {
	return g.do(func() error { return g.FS.MkdirAll(dir, mode) }, dir)
}

func (g *guard) Unwrap() vfs.FS { return g.FS }

// NativeFiles lets the log write directly: the guard looks only at the opening of files.
func (g *guard) NativeFiles() bool { return disk.NativeFiles(g.FS) }
