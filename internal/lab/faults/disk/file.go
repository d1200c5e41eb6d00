package disk

import (
	"errors"
	"os"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// sectorSize is the most that a disk writes all or nothing.
const sectorSize = 512

// change is one unsynced write.
type change struct {
	offset, length int64
	replaced       []byte // shorter than length where the write made the file longer
	sizeBefore     int64
}

// history is what a power loss could do to one file.
type history struct {
	unlisted bool // its directory has not been synced since it was created; guarded by Disk.mutex

	mutex    sync.Mutex
	unsynced []change
	synced   int // how many changes came before those
}

func (h *history) undo(path string, lose func() bool) error {
	if h.unlisted && lose() {
		return os.Remove(path)
	}
	if len(h.unsynced) == 0 {
		return nil
	}
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	// A sector goes back through its writes in order, so it ends as it was at some moment.
	kept := map[int64]bool{}
	for _, c := range slices.Backward(h.unsynced) {
		before := append(c.replaced, make([]byte, c.length-int64(len(c.replaced)))...)
		for at, end := c.offset, c.offset+c.length; at < end; {
			sector := at / sectorSize
			next := min(end, (sector+1)*sectorSize)
			if kept[sector] = kept[sector] || !lose(); !kept[sector] {
				_, failure := file.WriteAt(before[at-c.offset:next-c.offset], at)
				err = errors.Join(err, failure)
			}
			at = next
		}
	}
	if lose() {
		err = errors.Join(err, file.Truncate(h.unsynced[0].sizeBefore))
	}
	return errors.Join(err, file.Close())
}

// file is a file that is open for writing.
type file struct {
	vfs.File
	disk    *Disk
	path    string
	history *history
	cursor  int64
}

func (f *file) Read(p []byte) (int, error) {
	n, err := f.ReadAt(p, f.cursor)
	if f.cursor += int64(n); n > 0 {
		return n, nil
	}
	return 0, err
}

func (f *file) Write(p []byte) (int, error) {
	n, err := f.WriteAt(p, f.cursor)
	f.cursor += int64(n)
	return n, err
}

func (f *file) WriteAt(p []byte, offset int64) (int, error) {
	f.disk.power.RLock()
	defer f.disk.power.RUnlock()
	f.history.mutex.Lock()
	defer f.history.mutex.Unlock()
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	c := change{offset: offset, length: int64(len(p)), sizeBefore: info.Size()}
	if err := f.disk.needSpace(f.path); err != nil && offset+c.length > c.sizeBefore {
		return 0, err
	}
	c.replaced = make([]byte, max(0, min(c.length, c.sizeBefore-offset)))
	if _, err := f.ReadAt(c.replaced, offset); err != nil {
		return 0, err
	}
	f.history.unsynced = append(f.history.unsynced, c)
	f.disk.refusals.written(f.path, offset, c.length)
	return f.File.WriteAt(p, offset)
}

func (f *file) Preallocate(offset, length int64) error {
	if err := f.disk.needSpace(f.path); err != nil {
		return err
	}
	return f.File.Preallocate(offset, length)
}

func (f *file) Sync() error     { return f.sync(f.File.Sync) }
func (f *file) SyncData() error { return f.sync(f.File.SyncData) }

// SyncTo promises nothing unless it reports a full sync, so it does nothing.
func (f *file) SyncTo(int64) (fullSync bool, err error) { return false, nil }

// Fd hides the descriptor, through which a write or a sync would go unseen.
func (f *file) Fd() uintptr { return vfs.InvalidFd }

// sync covers only the writes that came before it began.
func (f *file) sync(flush func() error) error {
	h := f.history
	f.disk.power.RLock()
	h.mutex.Lock()
	err := f.refuse()
	covered, rewritten := h.synced+len(h.unsynced), f.disk.refusals.dirty(f.path)
	h.mutex.Unlock()
	f.disk.power.RUnlock()
	if err != nil {
		return err
	}
	return f.disk.sync(flush, func() {
		f.disk.refusals.edit(f.path, func(p *stalePage) bool { return !slices.Contains(rewritten, p) })
		h.mutex.Lock()
		defer h.mutex.Unlock()
		if covered > h.synced {
			h.unsynced, h.synced = slices.Delete(h.unsynced, 0, covered-h.synced), covered
		}
	})
}
