package ledger

import (
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/internal/node/disk"
)

// A file that is removed or replaced while it is open can still be written and synced, and is gone at the
// next start. So the log checks its file's name after each sync, before anything is vouched for, and an
// inspection checks the others. The ledger then stops with disk.ErrRemoved, and is to be opened again.

// strangerSuffix ends the name of a file that had taken the place of one of the ledger's.
const strangerSuffix = ".replaced"

// vitalFile is a file of the log or the base.
type vitalFile struct {
	vfs.File
	path     string
	contents func() []byte // all that a restart needs of it, from memory
}

// vitalFiles needs the upkeep lock, since the upkeep itself removes spare files.
func (l *Ledger) vitalFiles() (all []vitalFile) {
	g := l.log
	for i, file := range l.bases.copies {
		all = append(all, vitalFile{file, g.fs.PathJoin(g.dir, baseName(i)), l.bases.last.encode})
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for _, file := range g.files {
		all = append(all, vitalFile{file.File, g.fs.PathJoin(g.dir, file.name), func() []byte { return l.image(file) }})
	}
	return all
}

// image returns a log file up to its last frame that counts.
func (l *Ledger) image(file *logFile) (data []byte) {
	for _, f := range l.loggedFrames() {
		if f.run.file == file {
			data = append(data, make([]byte, max(0, f.run.offset+f.run.length-int64(len(data))))...)
			copy(data[f.run.offset:], f.blocks(l.options.BlockBytes))
		}
	}
	return data
}

// lostFiles returns the vital files whose names no longer lead to them, and says so of one.
func (l *Ledger) lostFiles() (lost []vitalFile, cause error) {
	lost = slices.DeleteFunc(l.vitalFiles(), func(file vitalFile) bool {
		err := disk.StillAt(l.log.fs, file.path, file.File)
		if !errors.Is(err, disk.ErrRemoved) {
			return true
		}
		cause = err
		return false
	})
	return lost, cause
}

// putBack writes lost files again, once they are closed and their space is free. Otherwise a job that clears
// out or rotates *.log on every machine would cost the newest entries and a majority of the stamps.
func (l *Ledger) putBack(lost []vitalFile) {
	fs := l.log.fs
	for _, file := range lost {
		if stranger, err := fs.Stat(file.path); err == nil && (stranger.Size() > 0 || stranger.IsDir()) {
			if !stranger.IsDir() && l.holdsNothingIn(file) {
				continue // It may be the true file, which was away when the ledger was opened.
			}
			_ = fs.Rename(file.path, file.path+strangerSuffix) // The ledger's own file matters more.
		}
		// This fails if another folder has taken the place of the ledger's. The next Open then finds the loss.
		if err := disk.ReplaceFile(fs, file.path, file.contents()); err != nil {
			l.options.Log.Warn("a file of the ledger was removed while in use, and cannot be put back", "path", file.path, "cause", err)
		} else {
			l.options.Log.Warn("a file of the ledger was removed while in use, and has been put back", "path", file.path)
		}
	}
}

// holdsNothingIn tells whether a file has no frame or entry to lose, and the ledger has written none since it was opened.
func (l *Ledger) holdsNothingIn(file vitalFile) bool {
	return l.log.written == 0 && (l.Size() == 0 || len(file.contents()) == 0)
}

// Failure returns why the ledger has stopped, or nil. Any goroutine may call it.
func (l *Ledger) Failure() error { return l.failed() }
