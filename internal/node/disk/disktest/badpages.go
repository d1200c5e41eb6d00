package disktest

import (
	"maps"
	"os"
	"strings"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/internal/node/disk"
)

// BadPages is a file system on a medium that loses pages, as Linux shows it. Reading such a page fails
// with EIO, and so does writing part of it. Writing all of it, or making the file anew, cures it.
type BadPages struct {
	vfs.FS

	mutex sync.Mutex
	bad   map[page]bool
}

type page struct {
	path   string
	number int64
}

// Lose makes the pages unreadable that hold a file's bytes from offset up to end.
func (fs *BadPages) Lose(path string, offset, end int64) {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	if fs.bad == nil {
		fs.bad = map[page]bool{}
	}
	for number := offset / disk.PageBytes; number*disk.PageBytes < end; number++ {
		fs.bad[page{path, number}] = true
	}
}

// Lost returns how many pages are unreadable.
func (fs *BadPages) Lost() int {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	return len(fs.bad)
}

// forget cures a file, or all the files in a folder.
func (fs *BadPages) forget(path string) {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	maps.DeleteFunc(fs.bad, func(p page, _ bool) bool { return p.path == path || strings.HasPrefix(p.path, path+"/") })
}

// access fails if a read or write meets a lost page, and cures those that a write covers.
func (fs *BadPages) access(path string, offset int64, length int, write bool) error {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	end := offset + int64(length)
	for at := offset / disk.PageBytes * disk.PageBytes; at < end; at += disk.PageBytes {
		p := page{path, at / disk.PageBytes}
		if write && offset <= at && at+disk.PageBytes <= end {
			delete(fs.bad, p)
		} else if fs.bad[p] {
			return &os.PathError{Op: "using", Path: path, Err: syscall.EIO}
		}
	}
	return nil
}

func (fs *BadPages) wrap(path string, file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return &badFile{File: file, fs: fs, path: path}, nil
}

// Create implements vfs.FS.
func (fs *BadPages) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	fs.forget(path)
	file, err := fs.FS.Create(path, category)
	return fs.wrap(path, file, err)
}

// Open implements vfs.FS.
func (fs *BadPages) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(path, options...)
	return fs.wrap(path, file, err)
}

// OpenReadWrite implements vfs.FS.
func (fs *BadPages) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.OpenReadWrite(path, category, options...)
	return fs.wrap(path, file, err)
}

// Remove implements vfs.FS.
func (fs *BadPages) Remove(path string) error {
	fs.forget(path)
	return fs.FS.Remove(path)
}

// Rename implements vfs.FS. What is renamed is cured too, since the stores rename only to discard.
func (fs *BadPages) Rename(from, to string) error {
	fs.forget(from)
	fs.forget(to)
	return fs.FS.Rename(from, to)
}

type badFile struct {
	vfs.File
	fs   *BadPages
	path string
	read int64 // where Read goes on
}

func (f *badFile) Read(b []byte) (int, error) {
	if err := f.fs.access(f.path, f.read, len(b), false); err != nil {
		return 0, err
	}
	n, err := f.File.Read(b)
	f.read += int64(n)
	return n, err
}

func (f *badFile) ReadAt(b []byte, offset int64) (int, error) {
	if err := f.fs.access(f.path, offset, len(b), false); err != nil {
		return 0, err
	}
	return f.File.ReadAt(b, offset)
}

func (f *badFile) WriteAt(b []byte, offset int64) (int, error) {
	if err := f.fs.access(f.path, offset, len(b), true); err != nil {
		return 0, err
	}
	return f.File.WriteAt(b, offset)
}

// Fd hides the descriptor, through which a read or a write would go unseen.
func (f *badFile) Fd() uintptr { return vfs.InvalidFd }
