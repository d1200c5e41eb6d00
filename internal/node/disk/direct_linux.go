package disk

import (
	"errors"
	"fmt"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// reopen opens the very file of a descriptor again, whatever has become of its name. Errors in using the
// result name that file.
func reopen(fd uintptr, flags int) (*os.File, error) {
	link := fmt.Sprint("/proc/self/fd/", fd)
	path, err := os.Readlink(link)
	if err != nil {
		return nil, err
	}
	again, err := unix.Open(link, flags|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(again), path), nil
}

// openDirect returns nil where the file system has no direct writes.
func openDirect(fd uintptr) *os.File {
	file, _ := reopen(fd, unix.O_WRONLY|unix.O_DIRECT|unix.O_DSYNC)
	return file
}

// readDirect is ReadAt past the page cache, for whole pages. The system first writes out those that are dirty.
func readDirect(file vfs.File, pages []byte, offset int64) (int, error) {
	if direct, err := reopen(file.Fd(), unix.O_RDONLY|unix.O_DIRECT); err == nil {
		defer direct.Close()
		n, err := direct.ReadAt(pages, offset)
		if n%PageBytes != 0 { // the end of the file, from which some file systems refuse to go on
			return n, nil
		} else if !errors.Is(err, unix.EINVAL) {
			return n, err
		}
	}
	// There are no direct reads here, so the cache is emptied instead. It keeps dirty pages, but a sync here could
	// take the report of a failure that the writer's own sync must get. The whole file goes, since pages are
	// dropped only in whole groups.
	if err := unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED); err != nil {
		return 0, err
	}
	return file.ReadAt(pages, offset)
}
