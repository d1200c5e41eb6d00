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
	used    atomic.Bool   // this program has tried to make its mark
	inDoubt atomic.Bool   // a program may have shown a larger size than the folder had at its opening

	// Only visits use these.
	marks     marks
	abandoned string // the mark that has raised the doubt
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
	f.inDoubt.Store(f.abandoned != "" || err != nil || files.IsReadOnly(f.path)) // No earlier program could have left a mark there.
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
func (f *folder) visit(e errand) (err error) {
	if e.open {
		return f.read()
	}
	last := f.largest.Load()
	if e.size > last && os.Rename(f.name(last), f.name(e.size)) != nil {
		err = errors.Join(files.MakeDir(f.path), os.WriteFile(f.name(e.size), nil, 0o600))
	}
	names, sizes, unlisted := list(f.path)
	if e.size > 0 && err == nil { // Another program may have stored that size, and not yet covered it.
		defer f.used.Store(true)
		if err := f.marks.cover(names); err != nil {
			return err
		}
	}
	largest := slices.Max(sizes)
	for _, smaller := range sizes[1:] {
		if smaller < largest {
			_ = os.Remove(f.name(smaller)) // one that stays does no harm
		}
	}
	f.largest.Store(max(largest, last))
	if err = errors.Join(err, unlisted); err != nil {
		return err
	}
	if e.regained {
		f.marks.remove(f.abandoned)
		f.abandoned = ""
	}
	if e.leave {
		return f.marks.leave()
	}
	return nil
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
