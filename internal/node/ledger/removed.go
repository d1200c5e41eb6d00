package ledger

import (
	"errors"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/internal/node/disk"
)

// A file that is removed while it is open can still be written and synced, and is gone at the next
// start. So the log checks its file's name after each sync, before anything is vouched for, and an
// inspection checks the others. The ledger then stops with disk.ErrRemoved, and is to be opened again.

// vitalFiles returns the open files of the log and the base, by path.
func (l *Ledger) vitalFiles() map[string]vfs.File {
	g := l.log
	all := map[string]vfs.File{}
	for i, file := range l.bases.copies {
		all[g.fs.PathJoin(g.dir, baseName(i))] = file
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for _, file := range g.files {
		all[g.fs.PathJoin(g.dir, file.name)] = file
	}
	return all
}

// checkNames stops the ledger if a file of the log or the base has been removed.
func (l *Ledger) checkNames() error {
	l.upkeep.Lock() // The upkeep itself removes spare files.
	defer l.upkeep.Unlock()
	for path, file := range l.vitalFiles() {
		if err := disk.StillAt(l.log.fs, path, file); errors.Is(err, disk.ErrRemoved) {
			return l.fail(err)
		}
	}
	return nil
}

// putBack copies removed files of the log and the base back from their descriptors. Otherwise a job
// that clears out *.log on every machine would cost the newest entries and a majority of the stamps.
func (l *Ledger) putBack() {
	for path, file := range l.vitalFiles() {
		if _, err := l.log.fs.Stat(path); !errors.Is(err, os.ErrNotExist) {
			continue
		}
		// This fails if the folder has gone too. The next Open then finds the loss.
		if data, _, err := disk.ReadAround(file); err == nil && disk.ReplaceFile(l.log.fs, path, data) == nil {
			l.options.Log.Warn("a file of the ledger was removed while in use, and has been put back", "path", path)
		}
	}
}

// Failure returns why the ledger has stopped, or nil. Any goroutine may call it.
func (l *Ledger) Failure() error { return l.failed() }
