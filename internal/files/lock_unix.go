//go:build unix

package files

import (
	"errors"
	"io/fs"
	"os"
	"syscall"
)

// Lock locks an open file or folder until unlock is called or the program ends. It never waits: if the lock is taken,
// it returns ErrLocked. Any other error means that the file system cannot lock this.
func Lock(f *os.File) (unlock func(), err error) { return lock(f, syscall.LOCK_EX) }

func lock(f *os.File, how int) (unlock func(), err error) {
	if err := syscall.Flock(int(f.Fd()), how|syscall.LOCK_NB); err != nil {
		if errors.Is(err, syscall.EWOULDBLOCK) {
			err = ErrLocked
		}
		return nil, &fs.PathError{Op: "lock", Path: f.Name(), Err: err}
	}
	// Closing is not enough while a fork shares the file.
	return func() { _ = syscall.Flock(int(f.Fd()), syscall.LOCK_UN) }, nil
}

// LockDir is Lock for a folder's name. It needs no room on the disk, but on a share it keeps out only this machine's programs.
func LockDir(dir string) (unlock func(), err error) {
	folder, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	return lockAndOwn(folder)
}

// CheckUnlocked returns ErrLocked if a program holds LockDir of a folder. Those that only check do not get in each other's way.
func CheckUnlocked(dir string) error {
	folder, err := os.Open(dir)
	if err != nil {
		return err
	}
	defer folder.Close()
	_, err = lock(folder, syscall.LOCK_SH)
	return err
}

// lockAndOwn is Lock, but closes the file when it fails or unlocks.
func lockAndOwn(f *os.File) (unlock func(), err error) {
	release, err := Lock(f)
	if err != nil {
		_ = f.Close() // Nothing has been written.
		return nil, err
	}
	return func() { release(); _ = f.Close() }, nil
}
