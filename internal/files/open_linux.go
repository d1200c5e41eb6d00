package files

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// PresentName returns the path that an open file has now.
func PresentName(f *os.File) (string, error) {
	return os.Readlink(fmt.Sprint("/proc/self/fd/", f.Fd()))
}

// dropCache makes the next read of a synced file go to its disk.
func dropCache(f *os.File) { _ = unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED) } // It is only advice.
