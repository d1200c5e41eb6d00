package store

import (
	"errors"
	"fmt"
	"sync/atomic"

	"tidewater.example/tidewater/internal/node/disk"
)

// table is a file that never changes. Its summary, the separators and the filter, stays in memory.
type table struct {
	filter     filter
	separators separators
	tableInfo
	path    string
	files   *openFiles
	file    atomic.Pointer[tableFile] // nil while it is not open
	summary []byte
	users   atomic.Int32 // the runs that list it, and a scrub

	preloaded atomic.Bool // its live rows have been brought into the page cache
}

// openTable reads a table's summary, with or without the filter.
func (f *folder) openTable(info tableInfo, tier int, filtered bool) (*table, error) {
	t := &table{tableInfo: info, path: f.path(tableName(info.id)), files: &f.files}
	size := info.separatorBytes
	if filtered = filtered && info.filterBytes > 0; filtered {
		size = info.summaryBytes()
	}
	var err error
	if t.summary, err = allocate(tier, roundUp(size, pageBytes)); err == nil && !t.peekSummary(filtered) {
		err = t.loadSummary(filtered, f.ReadOnly)
	}
	if err != nil {
		t.close()
		return nil, err
	}
	return t, nil
}

// peekSummary is for a table whose file could not stay open anyway, as most of an old store's at a start. It takes three calls of
// the system, where to open the file for readers takes fifteen. It leaves any failure for loadSummary to meet.
func (t *table) peekSummary(filtered bool) bool {
	if !disk.NativeFiles(t.files.fs) || !t.files.isFull() || readOnce(t.path, t.summary, int64(t.pages)*pageBytes) != nil {
		return false
	}
	var err error
	t.separators, t.filter, err = t.parseSummary(t.summary, filtered)
	return err == nil
}

func (t *table) loadSummary(filtered, readOnly bool) error {
	file, err := t.open(false) // A missing table is not one whose summary is damaged.
	if err != nil {
		return err
	}
	defer file.release()
	t.separators, t.filter, err = t.readSummary(t.summary, filtered)
	if readOnly && errors.Is(err, ErrDamaged) { // Such a store is opened for whatever rows it still has.
		t.filter = filter{}
		t.separators, err = t.rebuildSeparators()
	}
	return err
}

func (t *table) readSummary(into []byte, filtered bool) (separators, filter, error) {
	if err := t.readPages(into, t.pages, true); err != nil {
		return separators{}, filter{}, err
	}
	return t.parseSummary(into, filtered)
}

func (t *table) parseSummary(summary []byte, filtered bool) (separators separators, filter filter, err error) {
	b, ok := disk.Unseal(summary[:t.separatorBytes], t.place(t.pages))
	if ok {
		separators, ok = parseSeparators(b)
	}
	if ok && filtered {
		if b, ok = disk.Unseal(summary[t.filterOffset():t.summaryBytes()], t.place(t.pages+1)); ok {
			filter, ok = parseFilter(b)
		}
	}
	if !ok {
		err = t.damage(t.pages)
	}
	return separators, filter, err
}

// addUser adds one, unless the last one has gone.
func addUser(users *atomic.Int32) bool {
	for n := users.Load(); n > 0; n = users.Load() {
		if users.CompareAndSwap(n, n+1) {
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
	t.files.close(t)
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

func (t *table) readPages(into []byte, page int, direct bool) error {
	f, err := t.open(false)
	if err != nil {
		return err
	}
	defer f.release()
	return f.readPages(into, page, direct)
}

// uncache is for a table that has just been synced.
func (t *table) uncache() {
	if f, err := t.open(false); err == nil {
		f.native.uncache()
		f.release()
	}
}
