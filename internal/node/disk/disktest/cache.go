package disktest

import (
	"bytes"
	"errors"
	"os"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/internal/node/disk"
)

// PageCache is a file system with Linux's page cache. The file system that it wraps plays the cache, and
// answers ordinary reads. A sync copies the dirty pages to the disk. One that fails leaves them in the cache
// and marks them clean, so that the next one succeeds without writing them. Names are durable at once.
type PageCache struct {
	vfs.FS
	// Refuse, if set, tells whether the disk refuses the writes to a file.
	Refuse func(path string) bool
	// Garble, if set, tells whether the disk takes the writes to a file, and stores zeros.
	Garble func(path string) bool

	mutex sync.Mutex
	files map[string]*platter
}

// platter is what the disk holds of a file.
type platter struct {
	data  []byte
	dirty map[int64]bool // by page
}

// Rot flips a bit of a file on the disk, and not in the cache.
func (fs *PageCache) Rot(path string, offset int64) {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	fs.files[path].data[offset] ^= 1
}

// Evict empties the cache without writing anything, as a loss of power does. No file may be open.
func (fs *PageCache) Evict() (err error) {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	for path, p := range fs.files {
		if _, missing := fs.Stat(path); missing == nil {
			err = errors.Join(err, disk.ReplaceFile(fs.FS, path, bytes.Clone(p.data)))
		}
	}
	clear(fs.files)
	return err
}

// wrap takes a file that it has not seen before to be on the disk as it is.
func (fs *PageCache) wrap(path string, file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	if fs.files == nil {
		fs.files = map[string]*platter{}
	}
	if info, err := file.Stat(); err == nil && (fs.files[path] == nil || info.Size() == 0) {
		data, _ := disk.ReadFile(fs.FS, path)
		fs.files[path] = &platter{data: data, dirty: map[int64]bool{}}
	}
	return &cachedFile{File: file, fs: fs, path: path, platter: fs.files[path]}, nil
}

// Create implements vfs.FS.
func (fs *PageCache) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(path, category)
	return fs.wrap(path, file, err)
}

// Open implements vfs.FS.
func (fs *PageCache) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(path, options...)
	return fs.wrap(path, file, err)
}

// OpenReadWrite implements vfs.FS.
func (fs *PageCache) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.OpenReadWrite(path, category, options...)
	return fs.wrap(path, file, err)
}

// Rename implements vfs.FS.
func (fs *PageCache) Rename(from, to string) error {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	if delete(fs.files, to); fs.files[from] != nil {
		fs.files[to] = fs.files[from]
	}
	delete(fs.files, from)
	return fs.FS.Rename(from, to)
}

type cachedFile struct {
	vfs.File
	*platter
	fs      *PageCache
	path    string
	written int64 // where Write goes on
}

func (f *cachedFile) Write(b []byte) (int, error) {
	n, err := f.WriteAt(b, f.written)
	f.written += int64(n)
	return n, err
}

func (f *cachedFile) WriteAt(b []byte, offset int64) (int, error) {
	f.fs.mutex.Lock()
	defer f.fs.mutex.Unlock()
	for page := offset / disk.PageBytes; page*disk.PageBytes < offset+int64(len(b)); page++ {
		f.dirty[page] = true
	}
	return f.File.WriteAt(b, offset)
}

func (f *cachedFile) Sync() error { return f.SyncData() }

func (f *cachedFile) SyncData() error {
	f.fs.mutex.Lock()
	defer f.fs.mutex.Unlock()
	defer clear(f.dirty)
	if len(f.dirty) > 0 && f.fs.Refuse != nil && f.fs.Refuse(f.path) {
		return &os.PathError{Op: "sync", Path: f.path, Err: syscall.EIO}
	}
	return f.writeBack()
}

func (f *cachedFile) writeBack() error {
	if len(f.dirty) == 0 {
		return nil
	}
	cached, err := disk.ReadAll(f.File)
	if f.fs.Garble != nil && f.fs.Garble(f.path) {
		clear(cached)
	}
	f.data = append(f.data, make([]byte, max(0, len(cached)-len(f.data)))...)
	for page := range f.dirty {
		copy(f.data[page*disk.PageBytes:], cached[page*disk.PageBytes:min((page+1)*disk.PageBytes, int64(len(cached)))])
	}
	return err
}

// ReadPastCache implements disk.Cached. As a direct read does, it first writes out what is dirty.
func (f *cachedFile) ReadPastCache(b []byte, offset int64) (int, error) {
	f.fs.mutex.Lock()
	defer f.fs.mutex.Unlock()
	if len(f.dirty) > 0 && f.fs.Refuse != nil && f.fs.Refuse(f.path) {
		return f.ReadAt(b, offset) // so that the failure falls on the sync
	}
	if err := f.writeBack(); err != nil {
		return 0, err
	}
	clear(f.dirty)
	return bytes.NewReader(f.data).ReadAt(b, offset)
}

// Fd hides the descriptor, through which a read or a write would go unseen.
func (f *cachedFile) Fd() uintptr { return vfs.InvalidFd }
