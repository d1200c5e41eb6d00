package store

import (
	"errors"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// nativeFile is a table's descriptors: the file system's own, and one that passes the page cache by. Either may be -1.
type nativeFile struct{ cached, direct int }

func openNative(path string, fd uintptr) nativeFile {
	if fd == vfs.InvalidFd {
		return nativeFile{-1, -1}
	}
	return nativeFile{int(fd), openDirect(path)}
}

func openDirect(path string) int {
	direct, err := unix.Open(path, unix.O_RDONLY|unix.O_DIRECT|unix.O_CLOEXEC, 0)
	if err != nil { // not every file system can
		return -1
	}
	return direct
}

// readOnce is readDirect for a file that is not open, and is not to stay so.
func readOnce(path string, into []byte, offset int64) error {
	f := nativeFile{-1, openDirect(path)}
	defer f.close()
	return f.readDirect(into, offset)
}

func (f nativeFile) close() {
	if f.direct >= 0 {
		_ = unix.Close(f.direct)
	}
}

func (f nativeFile) readDirect(into []byte, offset int64) error {
	if f.direct < 0 {
		return errors.ErrUnsupported
	}
	for len(into) > 0 {
		switch n, err := unix.Pread(f.direct, into, offset); {
		case errors.Is(err, unix.EINTR):
		case errors.Is(err, unix.EINVAL): // the disk's sectors are larger than a page, or the file ends inside one
			return errors.ErrUnsupported
		case err != nil:
			return err
		case n == 0:
			return io.ErrUnexpectedEOF
		default:
			into, offset = into[n:], offset+int64(n)
		}
	}
	return nil
}

// uncache takes a synced file out of the page cache, where it would only crowd out the ledger.
func (f nativeFile) uncache() {
	if f.direct >= 0 {
		_ = unix.Fadvise(f.cached, 0, 0, unix.FADV_DONTNEED)
	}
}

// readNatively does what it can of some reads without a goroutine for each.
func readNatively(requests []request) {
	var direct []*request
	for i := range requests {
		if r := &requests[i]; r.direct {
			direct = append(slices.Grow(direct, len(requests)-i), r)
		} else if r.file.native.cached >= 0 { // A page that is not cached is not waited for, but the system starts to read it.
			n, err := unix.Preadv2(r.file.native.cached, [][]byte{r.into}, int64(r.page)*pageBytes, unix.RWF_NOWAIT)
			r.done = err == nil && n == len(r.into)
		}
	}
	if direct != nil {
		readAsynchronously(direct)
	}
}
