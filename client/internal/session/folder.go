package session

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync/atomic"

	"tidewater.example/tidewater/internal/door"
	"tidewater.example/tidewater/internal/files"
)

// folder holds empty files named by certified sizes, of which the largest counts. Adding a name
// and then removing smaller ones never lowers that, so processes share a profile without a lock.
type folder struct {
	path    string
	door    *door.Door[errand]
	largest atomic.Uint64 // at the last visit
	opened  atomic.Bool   // it has been read
	covered atomic.Bool   // this program's mark is there, and synced
	inDoubt atomic.Bool   // a program may have shown a larger size than the folder had at its opening
	// readOnly says that no program can store anything here, so the folder never tells what they have shown.
	readOnly atomic.Bool

	// Only visits use these.
	marks     marks
	abandoned string // the mark that has raised the doubt
	unmarked  bool   // the last attempt to make this program's mark has failed
}

// errand is the work of one visit to the folder.
type errand struct {
	open     bool
	size     uint64 // to add
	regained bool   // the size is no less than any that was shown before the opening
	leave    bool   // the program is done with the folder
}

// newFolder returns a folder that is in doubt until it has been read.
func newFolder(path string) *folder {
	f := &folder{path: path, marks: marks{dir: path}}
	f.door = door.New(f.visit)
	f.inDoubt.Store(true)
	return f
}

// open must be the first errand, and so has its visit to itself. The folder is usable even after an error.
func (f *folder) open() error {
	if err := f.door.Await(func(e *errand) { e.open = true }); !errors.Is(err, door.ErrHangs) {
		return err
	}
	return nil
}

func (f *folder) read() error {
	names, sizes, err := list(f.path)
	f.largest.Store(slices.Max(sizes))
	f.abandoned = f.marks.abandoned(names)
	f.readOnly.Store(files.IsReadOnly(f.path))
	f.inDoubt.Store(f.abandoned != "" || err != nil)
	f.opened.Store(true)
	return err
}

// await returns after a visit that began after the call, and did the errand.
func (f *folder) await(e errand) error {
	err := f.door.Await(func(all *errand) {
		*all = errand{size: max(all.size, e.size), regained: all.regained || e.regained, leave: all.leave || e.leave}
	})
	if err != nil {
		return fmt.Errorf("storing the session: %w", err)
	}
	return nil
}

// visit adds a size if it is new, and removes all but the largest.
func (f *folder) visit(e errand) error {
	if e.open {
		return f.read()
	}
	if f.readOnly.Load() {
		e = errand{}
	}
	var unwritten error
	last := f.largest.Load()
	if e.leave && f.unmarked {
		e.size = max(e.size, last)
	}
	if e.size > last && os.Rename(f.name(last), f.name(e.size)) != nil {
		unwritten = errors.Join(files.MakeDir(f.path), os.WriteFile(f.name(e.size), nil, 0o600))
	}
	names, sizes, err := list(f.path)
	if err != nil {
		return err
	}
	largest := slices.Max(sizes)
	if largest > last { // This program may show that size, even if another has stored it.
		f.marks.synced = false
	}
	if e.size > 0 {
		err = f.marks.cover(names)
		f.unmarked = err != nil
		f.covered.Store(err == nil)
	}
	for _, smaller := range sizes[1:] {
		if smaller < largest {
			_ = os.Remove(f.name(smaller)) // one that stays does no harm
		}
	}
	if f.largest.Store(max(largest, last)); unwritten != nil && largest < e.size {
		return unwritten
	} else if err != nil {
		return err
	}
	if e.regained {
		f.marks.remove(f.abandoned)
		f.abandoned = ""
	}
	if e.leave {
		f.covered.Store(false)
		return f.marks.leave()
	}
	return nil
}

// lacks tells whether a size must be stored, or covered by this program's mark, before it is shown.
func (f *folder) lacks(size uint64) bool {
	return size > 0 && !f.readOnly.Load() && (size > f.largest.Load() || !f.covered.Load())
}

func (f *folder) name(size uint64) string {
	return filepath.Join(f.path, strconv.FormatUint(size, 10))
}

// list returns a folder's names in order, and the sizes among them after a first of 0.
func list(path string) (names []string, sizes []uint64, err error) {
	sizes = []uint64{0}
	all, err := os.ReadDir(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, sizes, fmt.Errorf("reading the session: %w", err)
	}
	for _, file := range all {
		names = append(names, file.Name())
		if size, err := strconv.ParseUint(file.Name(), 10, 64); err == nil && file.Name() == strconv.FormatUint(size, 10) {
			sizes = append(sizes, size)
		}
	}
	return names, sizes, nil
}
