package ledger

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/internal/node/disk"
)

const (
	logSuffix = ".log"
	// A new file is zeroed in synced pieces with pauses between, so that a sync of the log never queues
	// behind more than one piece.
	zeroPieceBytes = 256 << 10
	zeroPause      = time.Millisecond
	// firstFileShare makes a fresh node's first file small, so that it starts at once.
	firstFileShare = 8
	maxSpareFiles  = 2
)

// logFile is one of the log's files. Its name says nothing of its place in the log.
type logFile struct {
	vfs.File
	name   string
	bytes  int64
	last   uint64 // the highest sequence written to it
	frames disk.Overwriter
}

func (f *logFile) Close() error { return errors.Join(f.frames.Close(), f.File.Close()) }

// absent tells whether the log, as it was opened, has no file but empty ones.
func (g *log) absent() bool {
	return !slices.ContainsFunc(g.files, func(file *logFile) bool { return file.bytes > 0 })
}

// isSpare tells whether a file holds no frame that a restart needs. The caller holds the mutex.
func (g *log) isSpare(file *logFile) bool { return file != g.current && file.last < g.replayFrom }

// spare returns a file that may be overwritten, or nil. The caller holds the mutex.
func (g *log) spare() *logFile {
	if i := slices.IndexFunc(g.files, g.isSpare); i >= 0 {
		return g.files[i]
	}
	return nil
}

// provide sees that a spare file is ready before the current one is full, and removes spare files
// that are of an odd size or too many. One goroutine calls it at a time.
func (g *log) provide() error {
	size := int64(g.options.LogBytes)
	var surplus []*logFile
	spares := 0
	g.mutex.Lock()
	g.files = slices.DeleteFunc(g.files, func(file *logFile) bool {
		if !g.isSpare(file) {
			return false
		}
		if file.bytes < size || file.bytes > 2*size || spares == maxSpareFiles {
			surplus = append(surplus, file)
			return true
		}
		spares++
		return false
	})
	wanted := spares == 0 && g.current.bytes-g.offset < size/2
	g.mutex.Unlock()

	for _, file := range surplus {
		if err := errors.Join(file.Close(), g.fs.Remove(g.fs.PathJoin(g.dir, file.name))); err != nil {
			return err
		}
	}
	if !wanted {
		return nil
	}
	_, err := g.addFile(size)
	return err
}

// addFile durably creates a spare file.
func (g *log) addFile(size int64) (*logFile, error) {
	name := g.unusedName()
	created, err := g.fs.Create(g.fs.PathJoin(g.dir, name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	zeros := make([]byte, min(size, zeroPieceBytes))
	for offset := int64(0); offset < size && err == nil; offset += zeroPieceBytes {
		if offset > 0 && !g.options.Inline {
			time.Sleep(zeroPause)
		}
		err = disk.Overwrite(created, zeros[:min(zeroPieceBytes, size-offset)], offset)
	}
	if err == nil {
		err = disk.SyncDir(g.fs, g.dir)
	}
	if err != nil {
		return nil, errors.Join(err, created.Close())
	}
	file := &logFile{File: created, name: name, bytes: size, frames: disk.NewOverwriter(g.fs)}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.files = append(g.files, file)
	return file, nil
}

func (g *log) unusedName() string {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for number := 1; ; number++ {
		name := fmt.Sprint(number, logSuffix)
		if !slices.ContainsFunc(g.files, func(file *logFile) bool { return file.name == name }) {
			return name
		}
	}
}

func (g *log) close() (err error) {
	for _, file := range g.files {
		err = errors.Join(err, file.Close())
	}
	return err
}
