//go:build unix

package files

import (
	"errors"
	"io/fs"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// IsReadOnly tells whether this program may make no file in a folder, which need not exist yet. It changes nothing.
func IsReadOnly(dir string) bool {
	err := unix.Access(dir, unix.W_OK)
	if parent := filepath.Dir(dir); errors.Is(err, fs.ErrNotExist) && parent != dir {
		return IsReadOnly(parent)
	}
	return forbids(err)
}
