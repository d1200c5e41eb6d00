package generate

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

// copyFolder replaces a folder by a synced copy of another. With link, the two share the files that never change.
func copyFolder(from, to string, link bool) error {
	if err := os.RemoveAll(to); err != nil {
		return err
	}
	err := fs.WalkDir(os.DirFS(from), ".", func(name string, d fs.DirEntry, err error) error {
		source, target := filepath.Join(from, name), filepath.Join(to, name)
		switch {
		case err != nil:
			return err
		case d.IsDir():
			return os.Mkdir(target, 0o700)
		case d.Type() == fs.ModeSymlink:
			if source, err = os.Readlink(source); err != nil {
				return err
			}
			return os.Symlink(source, target)
		case link && (strings.HasSuffix(name, ".pack") || strings.HasSuffix(name, ".table")):
			return os.Link(source, target)
		}
		return copyFile(source, target)
	})
	if err != nil {
		return err
	}
	return filepath.WalkDir(to, func(path string, _ fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		f, err := os.Open(path)
		if err != nil {
			return err
		}
		return errors.Join(f.Sync(), f.Close())
	})
}

func copyFile(from, to string) error {
	source, err := os.Open(from)
	if err != nil {
		return err
	}
	defer source.Close()
	target, err := os.Create(to)
	if err != nil {
		return err
	}
	_, err = io.Copy(target, source)
	return errors.Join(err, target.Close())
}
