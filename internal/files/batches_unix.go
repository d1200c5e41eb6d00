//go:build unix

package files

import (
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"sync"

	"tidewater.example/tidewater/internal/ordered"
)

// syncers is how many files of a batch are synced at once. The system merges their flushes of the disk.
const syncers = 8

// manyFiles is how many are worth a sync of their whole file system.
const manyFiles = 256

// Batches makes many new files in one folder, which only their owner can read. It is safe for concurrent use.
//
// A folder takes one change at a time, and Replace makes two changes and a sync for each file. Here a batch is written and
// synced in a folder of its own, each file is then linked into place, and one sync covers those names. So a name never
// shows less than its whole content, whatever happens. journal/decisions/receipts-in-rounds.md has the figures.
type Batches struct {
	dir, staging   string
	naming         sync.Mutex // Threads that take turns at the folder's own lock would each have to be woken for each file.
	syncFile       func(*os.File) error
	syncFolder     func(string) error
	syncFileSystem func(dir string) error
}

// File is a name in a folder, and its content.
type File struct {
	Name    string
	Content []byte
}

// staged is a file of a batch. It takes no further step once it has an error.
type staged struct {
	path, temp string
	file       *os.File
	info       fs.FileInfo
	err        error
}

// NewBatches begins to add to a folder.
func NewBatches(dir string) *Batches {
	return &Batches{
		dir: dir, staging: filepath.Join(dir, tempPrefix+"batches"),
		syncFile: (*os.File).Sync, syncFolder: SyncDir, syncFileSystem: syncFileSystem,
	}
}

// Close removes the temporary files, also those of a program that was killed. That can only make a live one's batch fail.
func (b *Batches) Close() { _ = os.RemoveAll(b.staging) } // What stays does no harm.

// Create tells, for each file, whether it has durably created it. It replaces nothing. The rest are for LockName and its
// Replace, which know the cause: the name is taken or locked, the disk has failed, or the file system has no links.
func (b *Batches) Create(batch []File) (created []bool) {
	created = make([]bool, len(batch))
	own := filepath.Join(b.staging, rand.Text())
	if len(batch) == 0 || os.MkdirAll(own, 0o700) != nil {
		return created
	}
	defer os.RemoveAll(own)
	leaveToOwner(b.staging)
	leaveToOwner(own)
	all := make([]*staged, len(batch))
	for i, f := range batch {
		all[i] = &staged{path: filepath.Join(b.dir, f.Name), temp: filepath.Join(own, strconv.Itoa(i))}
		all[i].write(f.Content)
	}
	b.sync(own, all)
	b.name(all)
	for i, s := range all {
		created[i] = s.err == nil
	}
	if b.syncFolder(b.dir) != nil {
		clear(created)
	}
	return created
}

func (s *staged) write(content []byte) {
	if s.file, s.err = os.OpenFile(s.temp, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600); s.err != nil {
		return
	}
	leaveToOwner(s.temp)
	if s.err = write(s.file, content, 0o600); s.err == nil {
		s.info, s.err = s.file.Stat()
	}
}

// sync makes the written files of a batch durable, and closes them. To sync a whole file system may also write other programs'
// data, so it is only worth it for many files.
func (b *Batches) sync(own string, all []*staged) {
	finish := b.syncFile
	if len(all) >= manyFiles && b.syncFileSystem(own) == nil {
		finish = writeFailure
	}
	ordered.Each(all, syncers, func(s *staged) {
		if s.file != nil {
			s.err = errors.Join(s.err, finish(s.file), s.file.Close())
		}
	})
}

// name links the synced files into place.
func (b *Batches) name(all []*staged) {
	b.naming.Lock()
	defer b.naming.Unlock()
	for _, s := range all {
		if s.err == nil {
			s.err = os.Link(s.temp, s.path)
		}
	}
	ordered.Each(all, syncers, func(s *staged) {
		if s.err == nil && !s.isUncontested() {
			s.err = ErrLocked
		}
	})
}

// isUncontested is for a file that has been linked without the lock on its name. The holder of that lock may have found the name
// free, and replace the file unseen. But if no lock is held now, and the file is in place after that, any later holder reads it first.
func (s *staged) isUncontested() bool {
	if _, err := os.Lstat(lockOf(s.path)); !errors.Is(err, fs.ErrNotExist) {
		return false
	}
	named, err := os.Lstat(s.path)
	return err == nil && os.SameFile(s.info, named)
}
