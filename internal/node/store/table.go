package store

import (
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/internal/node/disk"
)

// table is an open file that never changes. Its summary, the separators and the filter, stays in memory.
type table struct {
	filter     filter
	separators separators
	tableInfo
	tableFile
	summary []byte
	users   atomic.Int32 // the versions that list it, and a scrub
}

// openTable reads a table's summary, with or without the filter.
func (f *folder) openTable(info tableInfo, tier int, filtered bool) (*table, error) {
	path := f.path(tableName(info.id))
	file, err := f.FS.Open(path, vfs.RandomReadsOption)
	if err != nil {
		return nil, readFailure(path, err)
	}
	t := &table{tableInfo: info, tableFile: newTableFile(path, file)}
	size := info.separatorBytes
	if filtered = filtered && info.filterBytes > 0; filtered {
		size = info.summaryBytes()
	}
	if t.summary, err = allocate(tier, roundUp(size, pageBytes)); err == nil {
		t.separators, t.filter, err = t.readSummary(t.summary, filtered)
		if f.ReadOnly && errors.Is(err, ErrDamaged) { // Such a store is opened for whatever rows it still has.
			t.filter = filter{}
			t.separators, err = t.rebuildSeparators()
		}
	}
	if err != nil {
		t.close()
		return nil, err
	}
	return t, nil
}

func (t *table) readSummary(into []byte, filtered bool) (separators separators, filter filter, err error) {
	if err := t.readPages(into, t.pages, true); err != nil {
		return separators, filter, err
	}
	b, ok := disk.Unseal(into[:t.separatorBytes], t.place(t.pages))
	if ok {
		separators, ok = parseSeparators(b)
	}
	if ok && filtered {
		if b, ok = disk.Unseal(into[t.filterOffset():t.summaryBytes()], t.place(t.pages+1)); ok {
			filter, ok = parseFilter(b)
		}
	}
	if !ok {
		err = t.damage(t.pages)
	}
	return separators, filter, err
}

// hold adds a user, unless the table has lost its last one.
func (t *table) hold() bool {
	for n := t.users.Load(); n > 0; n = t.users.Load() {
		if t.users.CompareAndSwap(n, n+1) {
			return true
		}
	}
	return false
}

func (t *table) release(r *remover) {
	if t.users.Add(-1) == 0 {
		r.add(t)
	}
}

func (t *table) close() {
	t.tableFile.close()
	free(t.summary)
}

// place goes into a checksum, so that a page fails if it is intact but belongs elsewhere, or in another file.
func (t *tableInfo) place(page int) uint64 { return t.id + uint64(page) }

func (t *table) damage(page int) error {
	return fmt.Errorf("%w: %s has wrong bytes at offset %d", ErrDamaged, t.path, page*pageBytes)
}

// find returns the only block that can hold a key.
func (t *table) find(key []byte) (page, pages int, err error) {
	if page, pages = t.separators.find(key); pages == 0 || page+pages > t.pages {
		return 0, 0, t.damage(t.pages)
	}
	return page, pages, nil
}

// tableFile reads a table through the injected file system or, where that shows it, from the descriptor.
type tableFile struct {
	path   string
	file   vfs.File
	native nativeFile
}

func newTableFile(path string, file vfs.File) tableFile {
	return tableFile{path, file, openNative(path, file.Fd())}
}

func (f *tableFile) close() {
	_ = f.file.Close() // it was only read
	f.native.close()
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
		return readFailure(f.path, err)
	}
	return nil
}
