package disk

import (
	"errors"
	"os"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// maxDirectBytes bounds an Overwriter's buffer. A larger write spends its time on the bytes, not on the calls.
const maxDirectBytes = 256 << 10

// Overwriter is Overwrite for a file on which every commit waits. Where it can, it passes the page cache
// by, so that one system call both writes and syncs. One goroutine uses it at a time.
type Overwriter struct {
	direct *os.File // nil if there is no such way
	toOpen bool
	buffer []byte // aligned to a page
}

// NewOverwriter returns one for a file of fs.
func NewOverwriter(fs vfs.FS) Overwriter { return Overwriter{toOpen: NativeFiles(fs)} }

// NativeFiles tells whether the files of fs are the system's own, so that a write may pass them by. A file
// system that wraps another is there to see each write, unless it has this method to say otherwise.
func NativeFiles(fs vfs.FS) bool {
	if wrapper, ok := fs.(interface{ NativeFiles() bool }); ok {
		return wrapper.NativeFiles()
	}
	return fs == vfs.Default
}

// Overwrite writes data at an offset of a file, which must be the same each time. It is durable on return.
func (o *Overwriter) Overwrite(file vfs.File, data []byte, offset int64) error {
	if o.toOpen {
		o.direct, o.toOpen = openDirect(file.Fd()), false
	}
	if o.direct == nil || len(data) > maxDirectBytes || len(data)%PageBytes != 0 || offset%PageBytes != 0 {
		return Overwrite(file, data, offset)
	}
	if len(o.buffer) < len(data) {
		o.buffer = aligned(2 * len(data))
	}
	_, err := o.direct.WriteAt(o.buffer[:copy(o.buffer, data)], offset)
	if errors.Is(err, syscall.EINVAL) { // the disk's sectors are larger than a page, and nothing was written
		return errors.Join(o.Close(), Overwrite(file, data, offset))
	}
	return err
}

// Close releases what it has opened. The file itself stays open.
func (o *Overwriter) Close() (err error) {
	if o.direct != nil {
		o.direct, err = nil, o.direct.Close()
	}
	return err
}
