package datadir

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/internal/node/disk"
	"tidewater.example/tidewater/internal/node/ledger"
)

// guard is a file system that stops working inside any of the stores' folders that is no longer the one that
// was opened: it has been removed, or a volume has been mounted over it. Otherwise the stores would go
// on with some files in the old folder, and create or remove others by name in the new one. The other folders
// stay usable, since memory may have the last copy of what belongs in them.
type guard struct {
	vfs.FS

	mutex   sync.RWMutex
	folders map[string]heldFolder
}

// heldFolder is an open folder, and where it was when it was opened.
type heldFolder struct {
	vfs.File
	target string      // its path without links; empty if it is not on a disk
	volume os.FileInfo // the mount point that it was under
}

// hold adds a folder, which it creates if need be.
func (g *guard) hold(dir string) error {
	if err := disk.MakeDir(g, dir); err != nil {
		return err
	}
	return g.adopt(dir)
}

// adopt holds the folder that has a name now, in the place of any that had it before.
func (g *guard) adopt(dir string) error {
	folder, err := g.OpenDir(dir)
	if err != nil {
		return err
	}
	held := heldFolder{File: folder, target: resolve(dir)}
	held.volume = volumeOf(held.target)
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if old, ok := g.folders[dir]; ok {
		err = old.Close()
	}
	g.folders[dir] = held
	return err
}

// remake goes on in a new folder if one has been deleted, not merely moved or hidden. If its name is still there, as a link
// or as a folder that someone has made again, that must lead to the same volume, and to no other ledger's files.
func (g *guard) remake(dir string) error {
	g.mutex.RLock()
	old, held := g.folders[dir]
	g.mutex.RUnlock()
	if !held || !disk.Deleted(old.File) {
		return nil
	}
	if err := g.check(g.PathDir(dir)); err != nil {
		return err
	}
	_, err := g.Stat(dir)
	switch missing := errors.Is(err, os.ErrNotExist); {
	case missing && !isLink(dir):
		if err := disk.MakeDir(g.FS, dir); err != nil {
			return err
		}
		return g.adopt(dir)
	case missing && os.SameFile(volumeOf(old.target), old.volume):
		if err := disk.MakeDir(g.FS, old.target); err != nil {
			return err
		}
	}
	used := Config{FS: g.FS}.hasLabel(dir) || ledger.HoldsLog(g.FS, dir) || ledger.HoldsArchive(g.FS, dir)
	if used || !os.SameFile(volumeOf(resolve(dir)), old.volume) {
		return nil
	}
	if err := disk.SyncDir(g.FS, g.PathDir(resolve(dir))); err != nil { // Whoever made it may not have.
		return err
	}
	return g.adopt(dir)
}

// holds tells whether a folder is still the one that was opened.
func (g *guard) holds(dir string) bool {
	g.mutex.RLock()
	_, held := g.folders[dir]
	g.mutex.RUnlock()
	return held && g.check(dir) == nil
}

// check looks at the folders that hold any of some paths, or at all if none is given.
func (g *guard) check(paths ...string) error {
	g.mutex.RLock()
	defer g.mutex.RUnlock()
	for dir, folder := range g.folders {
		if len(paths) > 0 && !slices.ContainsFunc(paths, func(path string) bool { return within(filepath.Clean(path), filepath.Clean(dir)) }) {
			continue
		}
		if err := disk.StillAt(g.FS, dir, folder.File); errors.Is(err, disk.ErrRemoved) {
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
	for path != filepath.Dir(path) && !(Config{FS: vfs.Default}).isMountPoint(path) {
		path = filepath.Dir(path)
	}
	if info, err := os.Stat(path); err == nil && filepath.IsAbs(path) {
		return info
	}
	return nil
}

// within tells whether path is dir, or lies in it.
func within(path, dir string) bool { return dir == "/" || strings.HasPrefix(path+"/", dir+"/") }
