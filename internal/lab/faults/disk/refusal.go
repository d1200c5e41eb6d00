package disk

import (
	"encoding/json"
	"errors"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
)

// When a sync fails, Linux keeps the pages in its cache and marks them clean. Every later process reads them, and
// no later sync writes them, until they are written to again. So they are lost at the next loss of power.
//
// That outlasts a process. The disk therefore keeps its account of such pages in a folder, where it also looks
// whether to refuse a sync.
const (
	pageSize    = 4096
	refusedFile = "refused"
	pagesFile   = "pages"
)

// Refuse makes the disk that uses a folder fail to sync the files whose names end in suffix.
func Refuse(folder, suffix string) error {
	return errors.Join(os.MkdirAll(folder, 0o700), replace(filepath.Join(folder, refusedFile), []byte(suffix)))
}

// Accept undoes Refuse.
func Accept(folder string) error { return os.RemoveAll(filepath.Join(folder, refusedFile)) }

func replace(path string, data []byte) error {
	if err := os.WriteFile(path+".new", data, 0o600); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}

// stalePage is a page whose sync has failed.
type stalePage struct {
	Path   string
	Offset int64
	Stored []byte // what the disk holds instead
	Dirty  bool   // it has been written to since, so the next sync covers it
}

// refusals is the account of the stale pages.
type refusals struct {
	folder string // empty if no sync ever fails
	mutex  sync.Mutex
	pages  []*stalePage
}

// KeepRefusalsIn names the folder that Refuse is given, and takes over what earlier processes have left there.
func (d *Disk) KeepRefusalsIn(folder string) error {
	d.refusals.folder = folder
	text, err := os.ReadFile(filepath.Join(folder, pagesFile))
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	return errors.Join(err, json.Unmarshal(text, &d.refusals.pages))
}

func (r *refusals) refuses(path string) bool {
	if r.folder == "" {
		return false
	}
	suffix, err := os.ReadFile(filepath.Join(r.folder, refusedFile))
	return err == nil && strings.HasSuffix(path, string(suffix))
}

// save needs the mutex.
func (r *refusals) save() {
	text, err := json.Marshal(r.pages)
	if err = errors.Join(err, replace(filepath.Join(r.folder, pagesFile), text)); err != nil {
		panic(err)
	}
}

// edit passes the pages at or under a path to change, and keeps those for which that returns true.
func (r *refusals) edit(path string, change func(p *stalePage) (keep bool)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	changed := false
	r.pages = slices.DeleteFunc(r.pages, func(p *stalePage) bool {
		if p.Path != path && !strings.HasPrefix(p.Path, path+string(filepath.Separator)) {
			return false
		}
		before := *p
		keep := change(p)
		changed = changed || !keep || p.Path != before.Path || p.Dirty != before.Dirty
		return !keep
	})
	if changed {
		r.save()
	}
}

func (r *refusals) written(path string, offset, length int64) {
	r.edit(path, func(p *stalePage) bool {
		p.Dirty = p.Dirty || p.Offset < offset+length && offset < p.Offset+pageSize
		return true
	})
}

func (r *refusals) dirty(path string) (pages []*stalePage) {
	r.edit(path, func(p *stalePage) bool {
		if p.Dirty {
			pages = append(pages, p)
		}
		return true
	})
	return pages
}

// move is as Disk.move.
func (r *refusals) move(from, to string) {
	if to != "" {
		r.move(filepath.Clean(to), "")
	}
	r.edit(from, func(p *stalePage) bool {
		p.Path = filepath.Clean(to) + p.Path[len(from):]
		return to != ""
	})
}

// refuse fails a sync that has something to write. The caller holds the history's mutex.
func (f *file) refuse() error {
	h, r := f.history, &f.disk.refusals
	if len(h.unsynced) == 0 && len(r.dirty(f.path)) == 0 || !r.refuses(f.path) {
		return nil
	}
	stored := map[int64][]byte{}
	for _, c := range slices.Backward(h.unsynced) {
		before := slices.Concat(c.replaced, make([]byte, c.length-int64(len(c.replaced))))
		for at := c.offset / pageSize * pageSize; at < c.offset+c.length; at += pageSize {
			if stored[at] == nil {
				stored[at] = make([]byte, pageSize)
				if _, err := f.ReadAt(stored[at], at); err != nil && !errors.Is(err, io.EOF) {
					return err
				}
			}
			copy(stored[at][max(0, c.offset-at):], before[max(0, at-c.offset):])
		}
	}
	h.unsynced, h.synced = nil, h.synced+len(h.unsynced)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, p := range r.pages {
		if p.Path == f.path {
			p.Dirty = false
			delete(stored, p.Offset)
		}
	}
	for _, at := range slices.Sorted(maps.Keys(stored)) {
		r.pages = append(r.pages, &stalePage{Path: f.path, Offset: at, Stored: stored[at]})
	}
	r.save()
	return &os.PathError{Op: "sync", Path: f.path, Err: syscall.EIO}
}

// ReadPastCache gives what the disk holds of stale pages. Like a direct read, it sees all that is dirty.
func (f *file) ReadPastCache(b []byte, offset int64) (int, error) {
	n, err := f.ReadAt(b, offset)
	f.disk.refusals.edit(f.path, func(p *stalePage) bool {
		if !p.Dirty && p.Offset < offset+int64(n) && offset < p.Offset+pageSize {
			copy(b[max(0, p.Offset-offset):n], p.Stored[max(0, offset-p.Offset):])
		}
		return true
	})
	return n, err
}

// evict leaves the stale pages as the disk holds them.
func (r *refusals) evict() (err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.pages) == 0 {
		return nil
	}
	for _, p := range r.pages {
		info, missing := os.Stat(p.Path)
		if missing != nil || info.Size() <= p.Offset {
			continue
		}
		file, failure := os.OpenFile(p.Path, os.O_WRONLY, 0)
		if failure == nil {
			_, failure = file.WriteAt(p.Stored[:min(pageSize, info.Size()-p.Offset)], p.Offset)
			failure = errors.Join(failure, file.Close())
		}
		err = errors.Join(err, failure)
	}
	r.pages = nil
	r.save()
	return err
}
