//go:build unix && !linux

package files

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// Identity names an open file whatever it is called.
func Identity(file *os.File) (string, error) {
	var stat unix.Stat_t
	err := unix.Fstat(int(file.Fd()), &stat)
	return fmt.Sprint(stat.Ino), err
}
