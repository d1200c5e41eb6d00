package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/internal/node/disk"
)

// maxOpenFiles bounds the archive's open files, apart from those in use at the moment.
const maxOpenFiles = 128

// errDamaged means that stored bytes are absent, unreadable or fail their checksum.
var errDamaged = errors.New("stored data is damaged")

// fileKey names one of a segment's two files.
type fileKey struct {
	first uint64 // the segment's first position
	index bool
}

func (k fileKey) name() string {
	if k.index {
		return fmt.Sprintf("%020d.index", k.first)
	}
	return fmt.Sprintf("%020d.entries", k.first)
}

type openFile struct {
	vfs.File
	users    int
	lastUsed uint64
	dropped  bool // its last user closes it
}

// files keeps the archive's most recently used files open.
type files struct {
	fs  vfs.FS
	dir string

	mutex sync.Mutex
	open  map[fileKey]*openFile
	uses  uint64

	// unsynced stay open until they are synced, so that no write error goes unseen. Under Ledger.upkeep.
	unsynced []*openFile
}

// acquire returns an open file, which the caller must release.
func (f *files) acquire(key fileKey, create bool) (*openFile, error) {
	if file := f.use(key, nil); file != nil {
		return file, nil
	}
	path := f.fs.PathJoin(f.dir, key.name())
	if _, err := f.fs.Stat(path); !create && errors.Is(err, os.ErrNotExist) {
		return nil, errDamaged
	}
	opened, err := f.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if unusable(err) && !create {
		return nil, errDamaged
	} else if unusable(err) {
		if err = f.fs.Rename(path, path+disk.SetAsideSuffix); err == nil {
			opened, err = f.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		}
	}
	if err != nil {
		return nil, err
	}
	return f.use(key, opened), nil
}

// unusable tells whether an error in opening a file lies with that file, not with the process. A lack of
// permission is no damage: the operator can cure it, and the file may be the last copy.
func unusable(err error) bool {
	return disk.Unreadable(err) || errors.Is(err, syscall.EISDIR)
}

// removeSetAside removes the files that could not be opened, once all that they held is stored again.
func (f *files) removeSetAside() error {
	names, err := f.fs.List(f.dir)
	for _, name := range names {
		if strings.HasSuffix(name, disk.SetAsideSuffix) {
			_ = f.fs.RemoveAll(f.fs.PathJoin(f.dir, name)) // A file that cannot even be removed only takes space.
		}
	}
	return err
}

// dropIfRemoved forgets an open file whose name no longer leads to it. It needs Ledger.upkeep.
func (f *files) dropIfRemoved(key fileKey) (dropped bool, err error) {
	f.mutex.Lock()
	file := f.open[key]
	if file != nil {
		file.users++
	}
	f.mutex.Unlock()
	if file == nil {
		return false, nil
	}
	defer f.release(file)
	if err := disk.StillAt(f.fs, f.fs.PathJoin(f.dir, key.name()), file); !errors.Is(err, disk.ErrRemoved) && !unusable(err) {
		return false, err
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	delete(f.open, key)
	file.dropped = true
	return true, nil
}

// use counts a user of an open file. If there is none it takes opened, unless that is nil.
func (f *files) use(key fileKey, opened vfs.File) *openFile {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	file := f.open[key]
	switch {
	case file == nil && opened == nil:
		return nil
	case file == nil:
		f.makeRoom()
		file = &openFile{File: opened}
		f.open[key] = file
	case opened != nil:
		opened.Close() // Another goroutine was quicker.
	}
	f.uses++
	file.users, file.lastUsed = file.users+1, f.uses
	return file
}

func (f *files) makeRoom() {
	for len(f.open) >= maxOpenFiles {
		var oldest *openFile
		var oldestKey fileKey
		for key, file := range f.open {
			if file.users == 0 && (oldest == nil || file.lastUsed < oldest.lastUsed) {
				oldest, oldestKey = file, key
			}
		}
		if oldest == nil {
			return
		}
		oldest.Close()
		delete(f.open, oldestKey)
	}
}

func (f *files) release(file *openFile) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if file.users--; file.users == 0 && file.dropped {
		file.Close()
	}
}

// read fills b. It returns errDamaged if the disk cannot give those bytes, and another error if the
// trouble lies elsewhere, such as with the limit on open files.
func (f *files) read(key fileKey, b []byte, offset int64) error {
	file, err := f.acquire(key, false)
	if err != nil {
		return err
	}
	defer f.release(file)
	if n, err := file.ReadAt(b, offset); n < len(b) {
		return asDamage(cmp.Or(err, io.EOF))
	}
	return nil
}

// asDamage turns the failure of a read into errDamaged, if it lies with the data.
func asDamage(err error) error {
	if errors.Is(err, io.EOF) || disk.Unreadable(err) {
		return errDamaged
	}
	return err
}

// size returns a file's length, which is 0 if it does not exist or the medium has lost it.
func (f *files) size(key fileKey) (int64, error) {
	info, err := f.fs.Stat(f.fs.PathJoin(f.dir, key.name()))
	if errors.Is(err, os.ErrNotExist) || disk.Unreadable(err) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

// touch returns a file that the next sync will cover.
func (f *files) touch(key fileKey) (*openFile, error) {
	file, err := f.acquire(key, true)
	if err != nil {
		return nil, err
	}
	if slices.Contains(f.unsynced, file) {
		f.release(file)
	} else {
		f.unsynced = append(f.unsynced, file)
	}
	return file, nil
}

// write starts the bytes on their way to the disk at once, so that sync has no pile to push out in
// front of the log's syncs.
func (f *files) write(key fileKey, b []byte, offset int64) error {
	file, err := f.touch(key)
	if err != nil {
		return err
	}
	if err := disk.WriteAt(file, b, offset); err != nil || key.index {
		return err
	}
	_, err = file.SyncTo(offset + int64(len(b)))
	return err
}

// sync makes all writes durable.
func (f *files) sync() error {
	if len(f.unsynced) == 0 {
		return nil
	}
	for _, file := range f.unsynced {
		if err := file.SyncData(); err != nil {
			return err
		}
		f.release(file)
	}
	f.unsynced = nil
	return disk.SyncDir(f.fs, f.dir)
}

func (f *files) close() (err error) {
	for _, file := range f.open {
		err = errors.Join(err, file.Close())
	}
	return err
}
