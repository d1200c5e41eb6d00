//go:build !windows

package client

import (
	"errors"
	"io/fs"
	"os"
	"syscall"
)

// tryLock locks the folder itself, which needs no room on its disk.
func tryLock(dir string) (unlock func(), err error) {
	folder, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(folder.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		_ = folder.Close()
		if errors.Is(err, syscall.EWOULDBLOCK) {
			return nil, errLocked
		}
		return nil, &fs.PathError{Op: "lock", Path: dir, Err: err}
	}
	return func() {
		_ = syscall.Flock(int(folder.Fd()), syscall.LOCK_UN) // closing is not enough while a fork shares the file
		_ = folder.Close()
	}, nil
}
