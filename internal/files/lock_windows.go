package files

import (
	"errors"
	"io/fs"
	"path/filepath"
	"syscall"
)

const errSharingViolation = syscall.Errno(32)

// LockDir opens a file in the folder, and shares it with nobody. On Windows only the SDK runs, which locks only profiles.
func LockDir(dir string) (unlock func(), err error) {
	path := filepath.Join(dir, "profile.lock")
	name, err := syscall.UTF16PtrFromString(path)
	if err != nil {
		return nil, err
	}
	file, err := syscall.CreateFile(name, syscall.GENERIC_WRITE, 0, nil, syscall.OPEN_ALWAYS, syscall.FILE_ATTRIBUTE_NORMAL, 0)
	if errors.Is(err, errSharingViolation) {
		err = ErrLocked
	}
	if err != nil {
		return nil, &fs.PathError{Op: "lock", Path: path, Err: err}
	}
	return func() { _ = syscall.CloseHandle(file) }, nil
}
