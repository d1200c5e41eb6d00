package pebblestore

import (
	"os"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/journal/store-prototype/direct"
)

// directFS keeps Pebble's tables out of the page cache. Each is opened twice: the plain file answers for its
// size, and the direct one moves the bytes.
type directFS struct{ vfs.FS }

func isTable(name string) bool { return strings.HasSuffix(name, ".sst") }

func (fs directFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	plain, err := fs.FS.Open(name)
	if err != nil || !isTable(name) {
		return plain, err
	}
	file, err := direct.Open(name)
	if err != nil {
		plain.Close()
		return nil, err
	}
	return &tableReader{File: plain, direct: file, sequential: slices.Contains(options, vfs.SequentialReadsOption)}, nil
}

func (fs directFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	plain, err := fs.FS.Create(name, category)
	if err != nil || !isTable(name) {
		return plain, err
	}
	writer, err := direct.Create(name)
	if err != nil {
		plain.Close()
		return nil, err
	}
	return &tableWriter{plain, writer}, nil
}

type tableReader struct {
	vfs.File
	direct     *os.File
	sequential bool // a compaction or a long scan has it to itself
	window     direct.Window
}

func (r *tableReader) ReadAt(p []byte, offset int64) (int, error) {
	if r.sequential {
		return r.window.ReadAt(r.direct, p, offset)
	}
	return direct.ReadAt(r.direct, p, offset)
}

func (r *tableReader) Prefetch(int64, int64) error { return nil }

func (r *tableReader) Close() error {
	r.window.Release()
	r.direct.Close()
	return r.File.Close()
}

type tableWriter struct {
	vfs.File
	direct *direct.Writer
}

func (w *tableWriter) Write(p []byte) (int, error) { return w.direct.Write(p) }
func (w *tableWriter) Sync() error                 { return w.direct.Sync() }
func (w *tableWriter) SyncData() error             { return w.direct.Sync() }
func (w *tableWriter) SyncTo(int64) (bool, error)  { return false, nil }

func (w *tableWriter) Close() error {
	w.direct.Close()
	return w.File.Close()
}
