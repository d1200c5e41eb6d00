package disk

import (
	"errors"
	"io"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Readback reads files as the disk holds them. An ordinary read is answered from the page cache, which shows
// neither what has decayed on the disk nor what a failed sync never brought there.
//
// It keeps the last piece that it has read, so it is for one goroutine and one pass over the data.
type Readback struct {
	FS vfs.FS
	// Ahead is how many bytes it asks the disk for at once.
	Ahead int

	name   string
	offset int64
	piece  []byte
}

// Cached is a file of a test that has a cache of its own.
type Cached interface {
	// ReadPastCache is ReadAt for what the disk holds.
	ReadPastCache(b []byte, offset int64) (int, error)
}

// Read fills b from an open file, which its name tells apart from others. It returns io.EOF if the file
// is too short.
func (r *Readback) Read(name string, file vfs.File, b []byte, offset int64) error {
	if name != r.name || offset < r.offset || offset+int64(len(b)) > r.offset+int64(len(r.piece)) {
		err := r.load(name, file, offset, max(len(b), r.Ahead))
		if Unreadable(err) { // The bad page may lie further on.
			err = r.load(name, file, offset, len(b))
		}
		if err != nil {
			return err
		}
	}
	if copy(b, r.piece[min(int(offset-r.offset), len(r.piece)):]) < len(b) {
		return io.EOF
	}
	return nil
}

// Forget makes the next Read go to the disk.
func (r *Readback) Forget() { r.piece = r.piece[:0] }

func (r *Readback) load(name string, file vfs.File, offset int64, length int) (err error) {
	r.name, r.offset = name, offset
	read := file.ReadAt
	if cached, ok := file.(Cached); ok {
		read = cached.ReadPastCache
	} else if NativeFiles(r.FS) {
		before := offset % PageBytes
		r.offset, length = offset-before, (int(before)+length+PageBytes-1)/PageBytes*PageBytes
		read = func(pages []byte, offset int64) (int, error) { return readDirect(file, pages, offset) }
	}
	if cap(r.piece) < length {
		r.piece = aligned(length + PageBytes)
	}
	n, err := read(r.piece[:length], r.offset)
	if err != nil && !errors.Is(err, io.EOF) {
		r.Forget()
		return err
	}
	r.piece = r.piece[:n]
	return nil
}

// ReadStored is ReadFile past the page cache.
func ReadStored(fs vfs.FS, path string) ([]byte, error) {
	file, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	data := make([]byte, info.Size())
	return data, (&Readback{FS: fs}).Read(path, file, data, 0)
}

// aligned returns memory that begins at a page, as direct reads and writes need.
func aligned(length int) []byte {
	room := make([]byte, length+PageBytes)
	return room[-uintptr(unsafe.Pointer(&room[0]))%PageBytes:][:length]
}
