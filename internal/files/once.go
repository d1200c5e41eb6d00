package files

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// CreateOnce makes a file that only its owner can read, and its folder, unless the file exists. It links
// the whole file into place, so that programs which race all read the same content afterwards.
func CreateOnce(path string, content []byte) error {
	dir := filepath.Dir(path)
	if err := MakeDir(dir); err != nil {
		return err
	}
	file, err := os.CreateTemp(dir, ".new")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	_, err = file.Write(content)
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err = os.Link(file.Name(), path); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return SyncDir(dir)
}
