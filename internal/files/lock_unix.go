//go:build unix

package files

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
)

// Lock locks an open file or folder until unlock is called or the program ends. It never waits: if the lock is taken,
// it returns ErrLocked. Any other error means that the file system cannot lock this.
func Lock(f *os.File) (unlock func(), err error) {
	if err := syscall.Flock(int(f.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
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

// LockName is Lock for the name of a file that is about to be read and replaced, and may not exist yet. The lock is on
// a hidden file beside it, which is open for writing, so that it also keeps out the other machines that use a share.
func LockName(path string) (unlock func(), err error) {
	if path, err = replaceable(path); err != nil {
		return nil, err
	}
	dir := filepath.Dir(path)
	sum := sha256.Sum256([]byte(strings.ToLower(filepath.Base(path)))) // The name may be as long as any can be, and its case may not count.
	name := filepath.Join(dir, fmt.Sprintf("%slock-%.8x", draftPrefix, sum))
	for {
		file, err := os.OpenFile(name, os.O_WRONLY|os.O_CREATE|syscall.O_NOFOLLOW, 0o666)
		if err != nil {
			return nil, fmt.Errorf("writing %s: %w", path, errors.Unwrap(err))
		}
		release, err := lockAndOwn(file)
		if err != nil {
			return nil, &fs.PathError{Op: "lock", Path: path, Err: errors.Unwrap(err)}
		}
		held, _ := file.Stat() // Without either, no file is the same.
		if named, _ := os.Lstat(name); os.SameFile(held, named) {
			leaveToOwner(name)
			return func() { _ = os.Remove(name); release() }, nil // One that stays does no harm.
		}
		release() // The last holder removed this file after it was opened here.
	}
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
