package files

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"tidewater.example/tidewater/sig"
)

// ErrNotPlain means that a path is a folder, a pipe, a device or a link to nothing.
var ErrNotPlain = errors.New("not a plain file")

// Replace leaves either the old content or the new, whatever happens, and the new once it returns.
// It follows a link, and refuses what CheckReplaceable does.
func Replace(path string, content []byte, mode os.FileMode) error {
	path, err := replaceable(path)
	if err != nil {
		return err
	}
	return publish(path, content, mode, os.Rename)
}

// CreateOnce makes a file that only its owner can read, and its folder, unless the file exists. It links
// the whole file into place, so that programs which race all read the same content afterwards.
func CreateOnce(path string, content []byte) error {
	if _, err := os.Lstat(path); err == nil { // which needs no room on the disk
		return SyncDir(filepath.Dir(path))
	}
	if err := MakeDir(filepath.Dir(path)); err != nil {
		return err
	}
	return publish(path, content, 0o600, func(temp, path string) error {
		if err := os.Link(temp, path); !errors.Is(err, fs.ErrExist) {
			return err
		}
		return nil
	})
}

// WriteKey is sig.WriteKeyFile, but root leaves the key to the owner of its folder.
func WriteKey(path string, key *sig.PrivateKey) error { return WriteKeyText(path, sig.MarshalKey(key)) }

// WriteKeyText is WriteKey for a file's content.
func WriteKeyText(path string, text []byte) error {
	if err := sig.WriteKeyText(path, text); err != nil {
		return err
	}
	leaveToOwner(path)
	return nil
}

// publish syncs a temporary file beside path, has name give it that name, and syncs the folder.
func publish(path string, content []byte, mode os.FileMode, name func(temp, path string) error) error {
	dir := filepath.Dir(path)
	temp, err := os.OpenFile(filepath.Join(dir, tempPrefix+rand.Text()), os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if err != nil {
		return fmt.Errorf("writing %s: %w", path, errors.Unwrap(err)) // without the temporary file's random name
	}
	defer os.Remove(temp.Name())
	leaveToOwner(temp.Name())
	if err := errors.Join(fill(temp, content, mode), temp.Close()); err != nil {
		return err
	}
	if err := name(temp.Name(), path); err != nil {
		return err
	}
	return SyncDir(dir)
}

// fill gives a temporary file, which was made with the mode, its content, and syncs it.
func fill(temp *os.File, content []byte, mode os.FileMode) error {
	return errors.Join(write(temp, content, mode), temp.Sync())
}

func write(temp *os.File, content []byte, mode os.FileMode) error {
	_ = temp.Chmod(mode) // This only undoes the umask, and some shares have no modes.
	_, err := temp.Write(content)
	return err
}

const tempPrefix = ".new-"

// IsTemporary tells whether a name is one that this package leaves behind if its program is killed.
func IsTemporary(name string) bool { return strings.HasPrefix(name, tempPrefix) }

// replaceable returns the name that a replacement of path must take.
func replaceable(path string) (string, error) {
	if err := CheckReplaceable(path); err != nil {
		return "", err
	}
	if _, err := os.Stat(path); err != nil {
		return path, nil
	}
	return filepath.EvalSymlinks(path)
}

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
