package ledger

import (
	"errors"
	"os"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/internal/node/disk"
)

// maxOpenFiles bounds the archive's open files, apart from those in use at the moment.
const maxOpenFiles = 128

// handle is a file that is open for reading.
type handle struct {
	vfs.File
	users    int
	lastUsed uint64
	dropped  bool // its last user closes it
}

// handles keeps the archive's most recently used files open.
type handles struct {
	fs vfs.FS

	mutex sync.Mutex
	open  map[*file]*handle
	uses  uint64
}

// with calls use with an open file. A lack of permission is no damage: the operator can cure it, and the file may
// be the last copy.
func (h *handles) with(f *file, use func(vfs.File) error) error {
	held := h.use(f, nil)
	if held == nil {
		opened, err := h.fs.Open(f.path)
		if errors.Is(err, os.ErrNotExist) || disk.Unreadable(err) {
			return errDamaged
		} else if err != nil {
			return err
		}
		held = h.use(f, opened)
	}
	defer h.release(held)
	return use(held.File)
}

// use counts a user of an open file. If there is none it takes opened, unless that is nil.
func (h *handles) use(f *file, opened vfs.File) *handle {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	held := h.open[f]
	switch {
	case held == nil && opened == nil:
		return nil
	case held == nil:
		h.makeRoom()
		held = &handle{File: opened}
		h.open[f] = held
	case opened != nil:
		opened.Close() // Another goroutine was quicker.
	}
	h.uses++
	held.users, held.lastUsed = held.users+1, h.uses
	return held
}

func (h *handles) makeRoom() {
	for len(h.open) >= maxOpenFiles {
		var oldest *file
		for f, held := range h.open {
			if held.users == 0 && (oldest == nil || held.lastUsed < h.open[oldest].lastUsed) {
				oldest = f
			}
		}
		if oldest == nil {
			return
		}
		h.open[oldest].Close()
		delete(h.open, oldest)
	}
}

func (h *handles) release(held *handle) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if held.users--; held.users == 0 && held.dropped {
		held.Close()
	}
}

// drop closes a file, once nobody uses it.
func (h *handles) drop(f *file) {
	held := h.use(f, nil)
	if held == nil {
		return
	}
	defer h.release(held)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if held.dropped = true; h.open[f] == held {
		delete(h.open, f)
	}
}

// replaced tells whether a file is open, and its name leads to another.
func (h *handles) replaced(f *file) bool {
	held := h.use(f, nil)
	if held == nil {
		return false
	}
	defer h.release(held)
	return errors.Is(disk.StillAt(h.fs, f.path, held.File), disk.ErrRemoved)
}

func (h *handles) close() (err error) {
	for _, held := range h.open {
		err = errors.Join(err, held.Close())
	}
	clear(h.open)
	return err
}
