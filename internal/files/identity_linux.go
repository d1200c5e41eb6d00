package files

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// Identity names an open file whatever it is called. The time of its birth tells it from a removed file that had the same inode.
func Identity(file *os.File) (string, error) {
	var stat unix.Statx_t
	err := unix.Statx(int(file.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_INO|unix.STATX_BTIME, &stat)
	return fmt.Sprintf("%d born %d.%09d", stat.Ino, stat.Btime.Sec, stat.Btime.Nsec), err
}
