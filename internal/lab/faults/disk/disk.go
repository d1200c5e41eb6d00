// Package disk wraps the real file system in one that can turn slow, fill up, fail to sync and lose power.
//
// Writes go straight through, so killing the process keeps them, as the page cache would. Each one
// is remembered with what it replaced until its file is synced, so that PowerLoss can take it back.
package disk

import (
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Disk is a vfs.FS.
type Disk struct {
	vfs.FS
	slowness atomic.Int64
	full     atomic.Bool
	refusals refusals

	power sync.RWMutex // held for reading by whatever changes the disk

	mutex sync.Mutex
	files map[string]*history // by path
}

// New returns a healthy disk.
func New() *Disk { return &Disk{FS: vfs.Default, files: map[string]*history{}} }

// SetSlowness makes every sync take this much longer.
func (d *Disk) SetSlowness(extra time.Duration) { d.slowness.Store(int64(extra)) }

// SetFull makes whatever needs new space fail.
func (d *Disk) SetFull(full bool) { d.full.Store(full) }

// PowerLoss takes back what was not synced: half of the time all of it, and otherwise a random
// part, sector by sector. From then on every change blocks for ever, so the process must end.
func (d *Disk) PowerLoss(seed uint64) error {
	d.power.Lock()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	random := rand.New(rand.NewPCG(seed, 0))
	all := random.IntN(2) == 0
	lose := func() bool { return all || random.IntN(2) == 0 }
	var err error
	for path, h := range d.files {
		err = errors.Join(err, h.undo(path, lose))
	}
	return errors.Join(err, d.refusals.evict())
}

func (d *Disk) needSpace(path string) error {
	if d.full.Load() {
		return &os.PathError{Op: "write", Path: path, Err: syscall.ENOSPC}
	}
	return nil
}

// track wraps a file that was opened for writing. The caller holds the power.
func (d *Disk) track(path string, inner vfs.File, created bool) vfs.File {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	path = filepath.Clean(path)
	if created {
		d.refusals.move(path, "")
	}
	if created || d.files[path] == nil {
		d.files[path] = &history{unlisted: created}
	}
	return &file{File: inner, disk: d, path: path, history: d.files[path]}
}

// move makes the histories at or under a path follow it, or drops them if to is empty.
func (d *Disk) move(from, to string) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	from = filepath.Clean(from)
	d.refusals.move(from, to)
	var paths []string
	for path := range d.files {
		if path == from || strings.HasPrefix(path, from+string(filepath.Separator)) {
			paths = append(paths, path)
		}
	}
	if to != "" {
		delete(d.files, filepath.Clean(to))
	}
	for _, path := range paths {
		h := d.files[path]
		delete(d.files, path)
		if to != "" {
			// Renames count as durable at once, but the unsynced contents that they carry don't.
			h.unlisted = false
			d.files[filepath.Clean(to)+path[len(from):]] = h
		}
	}
}

// Create implements vfs.FS.
func (d *Disk) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return d.open(path, true, func() (vfs.File, error) { return d.FS.Create(path, category) })
}

// OpenReadWrite implements vfs.FS.
func (d *Disk) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	_, missing := d.Stat(path)
	return d.open(path, missing != nil, func() (vfs.File, error) { return d.FS.OpenReadWrite(path, category, options...) })
}

func (d *Disk) open(path string, creates bool, open func() (vfs.File, error)) (vfs.File, error) {
	d.power.RLock()
	defer d.power.RUnlock()
	if err := d.needSpace(path); creates && err != nil {
		return nil, err
	}
	inner, err := open()
	if err != nil {
		return nil, err
	}
	return d.track(path, inner, creates), nil
}

// ReuseForWrite implements vfs.FS.
func (d *Disk) ReuseForWrite(from, to string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := d.Rename(from, to); err != nil {
		return nil, err
	}
	return d.OpenReadWrite(to, category)
}

// OpenDir implements vfs.FS.
func (d *Disk) OpenDir(path string) (vfs.File, error) {
	inner, err := d.FS.OpenDir(path)
	if err != nil {
		return nil, err
	}
	return &directory{File: inner, disk: d, path: filepath.Clean(path)}, nil
}

// Rename implements vfs.FS.
func (d *Disk) Rename(from, to string) error {
	return d.relocate(from, to, func() error { return d.FS.Rename(from, to) })
}

// Remove implements vfs.FS.
func (d *Disk) Remove(path string) error {
	return d.relocate(path, "", func() error { return d.FS.Remove(path) })
}

// RemoveAll implements vfs.FS.
func (d *Disk) RemoveAll(path string) error {
	return d.relocate(path, "", func() error { return d.FS.RemoveAll(path) })
}

func (d *Disk) relocate(from, to string, change func() error) error {
	d.power.RLock()
	defer d.power.RUnlock()
	err := change()
	if err == nil {
		d.move(from, to)
	}
	return err
}

// Unwrap implements vfs.FS.
func (d *Disk) Unwrap() vfs.FS { return d.FS }

// sync flushes, and then forgets what the flush covered, unless the power has gone meanwhile.
func (d *Disk) sync(flush func() error, forget func()) error {
	time.Sleep(time.Duration(d.slowness.Load()))
	if err := flush(); err != nil {
		return err
	}
	d.power.RLock()
	defer d.power.RUnlock()
	forget()
	return nil
}

// directory makes the names of new files durable when it is synced.
type directory struct {
	vfs.File
	disk *Disk
	path string
}

func (f *directory) Sync() error {
	return f.disk.sync(f.File.Sync, func() {
		f.disk.mutex.Lock()
		defer f.disk.mutex.Unlock()
		for path, h := range f.disk.files {
			if filepath.Dir(path) == f.path {
				h.unlisted = false
			}
		}
	})
}

func (f *directory) SyncData() error { return f.Sync() }
