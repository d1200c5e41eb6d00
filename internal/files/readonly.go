package files

import (
	"errors"
	"io/fs"
	"syscall"
)

// forbids tells a folder that is meant not to be written from one whose disk is full or failing.
func forbids(err error) bool {
	return errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EROFS)
}
