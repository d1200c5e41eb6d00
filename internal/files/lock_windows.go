package files

import (
	"errors"
	"io/fs"
	"path/filepath"
	"syscall"
)

const errSharingViolation = syscall.Errno(32)

// LockDir opens a file in the folder, and shares it with nobody. On Windows only the SDK runs, which locks only profiles.
func LockDir(dir string) (unlock func(), err error) { return openLock(dir, 0) }

// CheckUnlocked returns ErrLocked if a program holds LockDir of a folder. Those that only check do not get in each other's way.
func CheckUnlocked(dir string) error {
	unlock, err := openLock(dir, syscall.FILE_SHARE_WRITE)
	if err == nil {
		unlock()
	}
	return err
}

func openLock(dir string, share uint32) (unlock func(), err error) {
	path := filepath.Join(dir, "profile.lock")
	name, err := syscall.UTF16PtrFromString(path)
	if err != nil {
		return nil, err
	}
	file, err := syscall.CreateFile(name, syscall.GENERIC_WRITE, share, nil, syscall.OPEN_ALWAYS, syscall.FILE_ATTRIBUTE_NORMAL, 0)
	if errors.Is(err, errSharingViolation) {
		err = ErrLocked
	}
	if err != nil {
		return nil, &fs.PathError{Op: "lock", Path: path, Err: err}
	}
	return func() { _ = syscall.CloseHandle(file) }, nil
}
