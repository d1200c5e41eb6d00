package store

import (
	"errors"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// tableFile is a table's file while it is open. It is read through the injected file system or, where that shows it, by the descriptor.
type tableFile struct {
	table   *table
	file    vfs.File
	native  nativeFile
	users   atomic.Int32 // the readers, and one for the list of open files
	wasUsed atomic.Bool  // since the hand last passed it
	place   int          // in that list
}

// openFiles keeps the files of the most used tables open, since a ledger of some years has more tables than a process has descriptors.
type openFiles struct {
	fs     vfs.FS
	limit  int
	closed atomic.Bool // the folder is no longer this store's

	mutex   sync.Mutex
	list    []*tableFile
	opening int // files that have room in the list, and are not yet in it
	hand    int // where the search for one to close goes on
}

// errAllInUse means that no more files may be open, and each has a reader.
var errAllInUse = errors.New("all open tables are being read")

// open returns the table's file, which must be released. A reader that has no other file gets it even past the limit, so none waits.
func (t *table) open(hasOthers bool) (*tableFile, error) {
	if f := t.file.Load(); f != nil && addUser(&f.users) {
		if !f.wasUsed.Load() {
			f.wasUsed.Store(true)
		}
		return f, nil
	}
	if !t.files.makeRoom(hasOthers) {
		return nil, errAllInUse
	}
	file, err := t.files.fs.Open(t.path, vfs.RandomReadsOption)
	if err != nil {
		t.files.add(nil)
		return nil, t.readFailure(err)
	}
	return t.files.add(&tableFile{table: t, file: file, native: openNative(t.path, file.Fd())}), nil
}

// readFailure does not call a folder damaged that its store has let go of.
func (t *table) readFailure(err error) error {
	if t.files.closed.Load() {
		return ErrClosed
	}
	return readFailure(t.path, err)
}

func (f *tableFile) release() { f.users.Add(-1) }

func (f *tableFile) close() {
	_ = f.file.Close() // it was only read
	f.native.close()
}

func (o *openFiles) isFull() bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return len(o.list)+o.opening >= o.limit
}

// makeRoom closes files that have lain unused, and keeps the room for one call of add.
func (o *openFiles) makeRoom(withinLimit bool) bool {
	var unused []*tableFile
	o.mutex.Lock()
	for looks := 2 * len(o.list); looks > 0 && len(o.list) > 0 && len(o.list)+o.opening >= o.limit; looks-- {
		o.hand = (o.hand + 1) % len(o.list)
		if f := o.list[o.hand]; !f.wasUsed.Swap(false) && f.users.CompareAndSwap(1, 0) {
			o.unlist(f)
			unused = append(unused, f)
		}
	}
	made := !withinLimit || len(o.list)+o.opening < o.limit
	if made {
		o.opening++
	}
	o.mutex.Unlock()
	for _, f := range unused {
		f.close()
	}
	return made
}

// add lists a file for its first reader, or gives the room back for nil. It returns the table's file, since another reader may have been quicker.
func (o *openFiles) add(f *tableFile) *tableFile {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.opening--; f == nil {
		return nil
	}
	if other := f.table.file.Load(); other != nil {
		f.close()
		other.users.Add(1)
		return other
	}
	f.users.Store(2)
	f.place, o.list = len(o.list), append(o.list, f)
	f.table.file.Store(f)
	return f
}

// unlist needs the mutex.
func (o *openFiles) unlist(f *tableFile) {
	last := len(o.list) - 1
	o.list[f.place], o.list[last].place = o.list[last], f.place
	o.list[last], o.list = nil, o.list[:last]
	f.table.file.Store(nil)
}

// close closes the file of a table that has no readers, if it is open.
func (o *openFiles) close(t *table) {
	o.mutex.Lock()
	f := t.file.Load()
	if f != nil {
		o.unlist(f)
	}
	o.mutex.Unlock()
	if f != nil {
		f.close()
	}
}

// readPages fills aligned memory. A direct read passes the page cache by, where that is possible.
func (f *tableFile) readPages(into []byte, page int, direct bool) error {
	err := errors.ErrUnsupported
	if direct {
		err = f.native.readDirect(into, int64(page)*pageBytes)
	}
	if errors.Is(err, errors.ErrUnsupported) {
		var n int
		if n, err = f.file.ReadAt(into, int64(page)*pageBytes); n == len(into) {
			err = nil
		}
	}
	if err != nil {
		return readFailure(f.table.path, err)
	}
	return nil
}
