package disk

import (
	"errors"
	"os"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ErrRemoved means that a file in use has been removed or replaced, so that what is written to it
// would not be found again.
var ErrRemoved = errors.New("it was removed or replaced while in use")

// StillAt returns ErrRemoved if a path no longer leads to a file that was opened there.
func StillAt(fs vfs.FS, path string, file vfs.File) error {
	if NativeFiles(fs) && surelyAt(path, file.Fd()) {
		return nil
	}
	named, err := fs.Stat(path)
	if errors.Is(err, os.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) {
		return &os.PathError{Op: "using", Path: path, Err: ErrRemoved}
	} else if err != nil {
		return err
	}
	opened, err := file.Stat()
	if err == nil && differ(named, opened) {
		return &os.PathError{Op: "using", Path: path, Err: ErrRemoved}
	}
	return err
}
