package files

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// MakeDir durably creates a private folder and its missing parents. A sync of a new folder makes its
// contents durable, but its own name takes a sync of its parent.
func MakeDir(dir string) error { return makeDir(dir, 0o700) }

// MakeSharedDir is MakeDir for a folder that others may read, such as a web server.
func MakeSharedDir(dir string) error { return makeDir(dir, 0o755) }

func makeDir(dir string, mode os.FileMode) error {
	dir = filepath.Clean(dir)
	if _, err := os.Stat(dir); !errors.Is(err, fs.ErrNotExist) {
		return os.MkdirAll(dir, mode) // it says what is wrong, if dir is not a folder
	}
	parent := filepath.Dir(dir)
	if err := makeDir(parent, mode); err != nil {
		return err
	}
	if err := os.MkdirAll(dir, mode); err != nil {
		return err
	}
	leaveToOwner(dir)
	return SyncDir(parent)
}

// SyncDir makes the names in a folder durable. Some shares have no such call, and leave that to their server.
func SyncDir(dir string) error {
	f, err := os.Open(dir)
	if err != nil {
		return err
	}
	if err = f.Sync(); errors.Is(err, syscall.EINVAL) || errors.Is(err, errors.ErrUnsupported) {
		err = nil
	}
	return errors.Join(err, f.Close())
}
