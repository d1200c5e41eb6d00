package files

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"os"
	"syscall"
)

// WriteChecked writes and syncs a file that others may read, and reads it back from the disk. It is for a temporary file whose
// caller will delete the only other copy. A crash can leave a part of the content, and the name is not synced.
func WriteChecked(path string, content []byte) error {
	f, err := os.Create(path)
	if err != nil {
		return err
	}
	leaveToOwner(path)
	if _, err = f.Write(content); err == nil {
		err = f.Sync()
	}
	if err == nil {
		err = readBack(f, content)
	}
	return errors.Join(err, f.Close())
}

func readBack(f *os.File, content []byte) error {
	dropCache(f)
	stored := make([]byte, len(content)+1)
	n, err := f.ReadAt(stored, 0)
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	if !bytes.Equal(stored[:n], content) {
		return &fs.PathError{Op: "its disk gives other bytes than were written to", Path: f.Name(), Err: syscall.EIO}
	}
	return nil
}
