package ledger

import (
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/internal/node/disk"
	"tidewater.example/tidewater/internal/node/pack"
)

// reader reads the archive's files. It is for one goroutine, and one pass.
type reader struct {
	*archive
	skip    func(*file) bool      // files that it does not use; may be nil
	pace    func(bytes int) error // told of each read, which its error ends; may be nil
	copying *[]byte               // if set, a bundle serves only to be added to an unnamed pack before the next is read

	// These are set if it reads as the disk holds the files, past every cache.
	records, index *disk.Readback
	page           *cachedPage
}

// sweep returns a reader of consecutive bundles as the disk holds them.
func (a *archive) sweep() *reader {
	return &reader{archive: a, records: &disk.Readback{FS: a.fs, Ahead: a.readAhead}, index: &disk.Readback{FS: a.fs}}
}

// holder returns the file from which to read a position, or nil.
func (r *reader) holder(position uint64) *file {
	for _, f := range r.catalog.list(r.segmentOf(position)) {
		if f.served.Load() && f.span.has(position) && !f.bad.has(position) && (r.skip == nil || !r.skip(f)) {
			return f
		}
	}
	return nil
}

// bundle returns the bundle of a position. Damage is never served: it tries another file, or makes a hole.
func (r *reader) bundle(position uint64) (*pack.Bundle, error) {
	for f := r.holder(position); f != nil; f = r.holder(position) {
		if stored, err := f.form.bundle(r, f, position); !errors.Is(err, errDamaged) {
			return stored, err
		}
		r.spoil(f, r.bundleAround(position))
	}
	return nil, ErrMissing
}

// sound returns the parts of a span that a file gives, with the entries that its hashes promise.
func (r *reader) sound(f *file, span Span) ([]Span, error) {
	var given spanSet
	for at := span.First; at < span.End; at += r.bundleEntries() {
		stored, err := f.form.bundle(r, f, at)
		if err != nil && !errors.Is(err, errDamaged) {
			return nil, err
		} else if err == nil && pack.RootOf(stored.Entries) == stored.Root {
			given.set(r.bundleAround(at), true)
		}
	}
	return given.list(), nil
}

// sync makes a file durable that someone else may have put there.
func (a *archive) sync(f *file) error {
	if f.durable.Load() {
		return nil
	}
	err := a.handles.with(f, func(opened vfs.File) error {
		return a.fail(errors.Join(opened.SyncData(), disk.SyncDir(a.fs, a.dir)))
	})
	f.durable.Store(err == nil)
	return err
}

// bytesOf reads a file through one of the reader's two Readbacks.
func (r *reader) bytesOf(f *file, stored *disk.Readback) io.ReaderAt { return fileBytes{r, f, stored} }

type fileBytes struct {
	*reader
	file   *file
	stored *disk.Readback
}

func (b fileBytes) ReadAt(data []byte, offset int64) (n int, err error) {
	if b.pace != nil {
		if err := b.pace(len(data)); err != nil {
			return 0, err
		}
	}
	err = b.handles.with(b.file, func(opened vfs.File) error {
		if b.stored == nil {
			n, err = opened.ReadAt(data, offset)
		} else if err = b.stored.Read(b.file.name, opened, data, offset); err == nil {
			n = len(data)
		}
		return err
	})
	return n, err
}

// asDamage turns the failure of a read into errDamaged, if it lies with the data.
func asDamage(err error) error {
	if errors.Is(err, io.EOF) || disk.Unreadable(err) {
		return errDamaged
	}
	return err
}
