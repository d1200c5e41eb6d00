package disk

import (
	"fmt"
	"os"
	"syscall"
)

// openDirect opens the very file of a descriptor again, whatever has become of its name. It returns nil
// where the file system has no direct writes.
func openDirect(fd uintptr) *os.File {
	file, _ := os.OpenFile(fmt.Sprint("/proc/self/fd/", fd), os.O_WRONLY|syscall.O_DIRECT|syscall.O_DSYNC, 0)
	return file
}
