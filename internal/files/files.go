// Package files reads and writes the small files that people handle: settings, cards, receipts and the genesis.
package files

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
)

// ErrNotPlain means that a path is a folder, a pipe, a device or a link to nothing.
var ErrNotPlain = errors.New("not a plain file")

// Replace leaves either the old content or the new, whatever happens, and the new once it returns.
// It follows a link, and refuses what CheckReplaceable does.
func Replace(path string, content []byte, mode os.FileMode) error {
	if err := CheckReplaceable(path); err != nil {
		return err
	}
	if _, err := os.Stat(path); err == nil {
		if path, err = filepath.EvalSymlinks(path); err != nil {
			return err
		}
	}
	f, err := os.CreateTemp(filepath.Dir(path), draftPrefix+"*")
	if err != nil {
		return fmt.Errorf("writing %s: %w", path, errors.Unwrap(err)) // without the draft's random name
	}
	defer os.Remove(f.Name())
	_, err = f.Write(content)
	if err := errors.Join(err, f.Chmod(mode), f.Sync(), f.Close()); err != nil {
		return err
	}
	if err := os.Rename(f.Name(), path); err != nil {
		return err
	}
	return SyncDir(filepath.Dir(path))
}

const draftPrefix = ".new-"

// IsDraft tells whether a name is one that Replace leaves behind if it is killed.
func IsDraft(name string) bool { return strings.HasPrefix(name, draftPrefix) }

// CheckReplaceable refuses what a rename would destroy: anything but a plain file, a name such as /dev/stdout, which
// stands for a file that somebody has open and may be appending to, and a link whose file may only be away for now.
func CheckReplaceable(path string) error {
	info, err := os.Stat(path)
	if err == nil && (!info.Mode().IsRegular() || slices.ContainsFunc(NamesOf(path), isDescriptor)) {
		return fmt.Errorf("%s is %w, so it cannot be replaced", path, ErrNotPlain)
	}
	if target, linkErr := os.Readlink(path); err != nil && linkErr == nil {
		return fmt.Errorf("%s is %w, but a link to %s that leads nowhere: bring that file back, or remove the link", path, ErrNotPlain, target)
	}
	return nil
}

// maxLinks is how many links Linux follows.
const maxLinks = 40

// NamesOf returns a path and each name that its links lead through, with the links in their folders resolved.
func NamesOf(path string) (names []string) {
	for range maxLinks + 1 {
		dir, base := filepath.Split(path)
		dir, err := filepath.EvalSymlinks(cmp.Or(dir, "."))
		if err != nil {
			break
		}
		names = append(names, filepath.Join(dir, base))
		if path, err = os.Readlink(path); err != nil {
			break
		}
		if !filepath.IsAbs(path) {
			path = dir + string(filepath.Separator) + path
		}
	}
	return names
}

// isDescriptor tells whether a name is in a table of open files.
func isDescriptor(name string) bool {
	return filepath.Dir(name) == "/dev/fd" || strings.HasPrefix(filepath.Dir(name), "/proc/")
}

// MakeDir durably creates a private folder and its missing parents. A sync of a new folder makes its
// contents durable, but its own name takes a sync of its parent.
//
// The node's stores use disk.MakeDir, whose file system is Pebble's. The SDK must not depend on that.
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
	return SyncDir(parent)
}

// SyncDir makes the names in a folder durable.
func SyncDir(dir string) error {
	f, err := os.Open(dir)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}

// ReadAtMost reads a file, and refuses one that is too large without reading all of it.
func ReadAtMost(path string, limit int) ([]byte, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	content, err := io.ReadAll(io.LimitReader(f, int64(limit)+1))
	if len(content) > limit {
		return nil, fmt.Errorf("%s is larger than the limit of %d bytes", path, limit)
	}
	return content, err
}

// WriteJSON replaces a file that holds no secret.
func WriteJSON(path string, v any) error { return Replace(path, governance.MarshalFile(v), 0o644) }

// ReadJSON reads such a file, which Windows may have given a byte-order mark or saved as UTF-16. It refuses unknown fields.
func ReadJSON(path string, into any) error {
	text, err := ReadAtMost(path, governance.MaxFileSize)
	if err != nil {
		return err
	}
	if err := governance.UnmarshalFile(entry.FileText(text), into); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}
