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

// Name is the lock on the name of a file that is about to be read and replaced, and may not exist yet.
//
// The lock is on the file's next temporary file, whose name all programs agree on. That is open for writing, so the lock also keeps
// out the other machines that use a share.
type Name struct {
	path    string
	mode    os.FileMode
	temp    *os.File
	release func() // nil once the lock has ended
}

// LockName locks a name for a file of the given mode. Its errors are those of Lock and of Replace.
func LockName(path string, mode os.FileMode) (*Name, error) {
	path, err := replaceable(path)
	if err != nil {
		return nil, err
	}
	temp := lockOf(path)
	for {
		file, err := os.OpenFile(temp, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
		isOthers := errors.Is(err, fs.ErrExist)
		if isOthers {
			if file, err = os.OpenFile(temp, os.O_WRONLY|syscall.O_NOFOLLOW|syscall.O_NONBLOCK, 0); errors.Is(err, fs.ErrNotExist) {
				continue
			} else if err != nil {
				return nil, fmt.Errorf("writing %s, another program's temporary file is in the way: %w", path, err)
			}
		} else if err != nil {
			return nil, fmt.Errorf("writing %s: %w", path, errors.Unwrap(err))
		}
		release, err := lockAndOwn(file)
		if err != nil {
			if !isOthers && !errors.Is(err, ErrLocked) {
				_ = os.Remove(temp) // One that stays does no harm.
			}
			return nil, &fs.PathError{Op: "lock", Path: path, Err: errors.Unwrap(err)}
		}
		held, _ := file.Stat() // Without either, no file is the same.
		named, _ := os.Lstat(temp)
		switch {
		case !os.SameFile(held, named): // Its holder has renamed or removed it since it was opened here.
		case isOthers: // Its program was killed. It is not used again, since its owner or mode may let others read it.
			err = os.Remove(temp)
		default:
			leaveToOwner(temp)
			return &Name{path, mode, file, release}, nil
		}
		if release(); err != nil {
			return nil, err
		}
	}
}

// lockOf returns the temporary file that is there for as long as a path is locked.
func lockOf(path string) string {
	sum := sha256.Sum256([]byte(strings.ToLower(filepath.Base(path)))) // The name may be as long as any can be, and its case may not count.
	return filepath.Join(filepath.Dir(path), fmt.Sprintf("%s%.8x", tempPrefix, sum))
}

// Replace is the package's Replace for the locked name. It ends the lock.
func (n *Name) Replace(content []byte) error {
	defer n.Unlock()
	if err := fill(n.temp, content, n.mode); err != nil {
		return err
	}
	if err := os.Rename(n.temp.Name(), n.path); err != nil {
		return err
	}
	n.release() // The temporary file's name may be the next holder's already, so Unlock must not remove it.
	n.release = nil
	return SyncDir(filepath.Dir(n.path))
}

// Unlock ends the lock, if Replace has not.
func (n *Name) Unlock() {
	if n.release != nil {
		_ = os.Remove(n.temp.Name()) // The next holder removes one that stays.
		n.release()
		n.release = nil
	}
}
