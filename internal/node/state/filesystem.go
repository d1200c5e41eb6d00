package state

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// tableBufferBytes is how much of a table is written with one system call.
const tableBufferBytes = 128 << 10

var errLocked = errors.New("the store cannot be locked; is another process using it?")

// pebbleFS is the file system as Pebble sees it.
type pebbleFS struct {
	vfs.FS
	logger *pebbleLogger
	pace   *pace
}

func (f pebbleFS) Unwrap() vfs.FS { return f.FS }

// Lock marks a failure to lock, which is no damage.
func (f pebbleFS) Lock(name string) (io.Closer, error) {
	lock, err := f.FS.Lock(name)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errLocked, err)
	}
	return lock, nil
}

// OpenDir turns a folder's failed sync, on which Pebble may panic, into a stop.
func (f pebbleFS) OpenDir(name string) (vfs.File, error) {
	file, err := f.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return &folder{file, f.logger}, nil
}

type folder struct {
	vfs.File
	logger *pebbleLogger
}

func (f *folder) Sync() error {
	if err := f.File.Sync(); err != nil {
		f.logger.Fatalf("syncing its folder: %v", err)
	}
	return nil
}

// Create buffers tables, for which Pebble would make a system call every 4 KB.
func (f pebbleFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(name, category)
	if err != nil || !strings.HasSuffix(name, ".sst") {
		return file, err
	}
	if category == compactionWrites {
		file = &pacedFile{file, f.pace, time.Now()}
	}
	return &tableFile{file, bufio.NewWriterSize(file, tableBufferBytes)}, nil
}

// tableFile is a table being written: once, in order, and not read until it is closed.
type tableFile struct {
	vfs.File
	buffer *bufio.Writer
}

func (f *tableFile) Write(b []byte) (int, error) { return f.buffer.Write(b) }

func (f *tableFile) Sync() error { return errors.Join(f.buffer.Flush(), f.File.Sync()) }

func (f *tableFile) SyncData() error { return errors.Join(f.buffer.Flush(), f.File.SyncData()) }

func (f *tableFile) SyncTo(length int64) (fullSync bool, err error) {
	if err := f.buffer.Flush(); err != nil {
		return false, err
	}
	return f.File.SyncTo(length)
}

func (f *tableFile) Close() error { return errors.Join(f.buffer.Flush(), f.File.Close()) }
