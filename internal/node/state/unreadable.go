package state

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/internal/node/disk"
)

// errUnreadable marks a read that the medium failed, which is damage. The same error from a write is not.
var errUnreadable = errors.New("the disk cannot read it")

func markUnreadable(err error) error {
	if disk.Unreadable(err) {
		return fmt.Errorf("%w: %w", errUnreadable, err)
	}
	return err
}

// Open opens a file for reading, and marks the failures of the medium.
func (f pebbleFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(name, options...)
	if err != nil {
		return nil, markUnreadable(err)
	}
	return readFile{file}, nil
}

type readFile struct{ vfs.File }

func (f readFile) Read(b []byte) (int, error) {
	n, err := f.File.Read(b)
	return n, markUnreadable(err)
}

func (f readFile) ReadAt(b []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(b, offset)
	return n, markUnreadable(err)
}
