package ledger

import (
	"errors"
	"fmt"
	"hash/crc32"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/internal/node/disk"
	"tidewater.example/tidewater/internal/node/pack"
	"tidewater.example/tidewater/merkle"
)

const (
	// archivePieceBytes is how much goes to the disk at once, and so what a sync of the log can queue behind.
	archivePieceBytes = 256 << 10
	// maxRewrites is how often in a row a pack is written in vain before the disk is given up on.
	maxRewrites = 3

	unnamedSuffix = ".draft"
)

// errUnread means that an unnamed pack does not read back as it was written.
var errUnread = errors.New("a new file does not read back as it was written")

// unnamedPack is a pack that is being written, under a name that nothing else has. It gets the name of a pack only once it
// is whole, synced and read back.
type unnamedPack struct {
	*pack.Writer
	archive  *archive
	span     Span // the most that it will hold
	name     string
	file     vfs.File
	size     int64
	sizeSeen int64 // by the last inspection
	sum      uint32
	pace     func(bytes int) error // may be nil
}

// spanName names a file that is no pack, after the positions that it may hold.
func spanName(span Span, random uint64, suffix string) string {
	return fmt.Sprintf("%015d-%015d-%016x%s", span.First, span.End, random, suffix)
}

func parseSpanName(name, suffix string) (span Span, ok bool) {
	var random uint64
	_, err := fmt.Sscanf(name, "%d-%d-%16x", &span.First, &span.End, &random)
	return span, err == nil && spanName(span, random, suffix) == name
}

// unusedName needs the naming lock.
func (a *archive) unusedName(span Span, suffix string) string {
	for {
		name := spanName(span, a.unnamedName(), suffix)
		if f, writing := a.catalog.find(name); f == nil && !writing {
			return name
		}
	}
}

// newUnnamedPack begins a pack for a span within one segment. nodes has the tree's edge at its first position.
func (a *archive) newUnnamedPack(span Span, nodes merkle.Nodes) (d *unnamedPack, err error) {
	d = &unnamedPack{archive: a, span: span}
	if d.Writer, err = pack.NewWriter(a.Layout, d, span.First, nodes); err != nil {
		return nil, err
	}
	a.naming.Lock()
	d.name = a.unusedName(span, unnamedSuffix)
	a.catalog.setWriting(d.name, true)
	a.naming.Unlock()
	if d.file, err = a.fs.Create(d.path(), vfs.WriteCategoryUnspecified); err != nil {
		a.catalog.setWriting(d.name, false)
		return nil, a.fail(err)
	}
	return d, nil
}

func (d *unnamedPack) path() string { return d.archive.fs.PathJoin(d.archive.dir, d.name) }

// Write starts the bytes on their way to the disk at once, so that the sync has no pile to push out in
// front of the log's syncs.
func (d *unnamedPack) Write(b []byte) (int, error) {
	d.sum = crc32.Update(d.sum, crc32.IEEETable, b)
	n, err := d.file.WriteAt(b, d.size)
	if d.size += int64(n); err == nil {
		_, err = d.file.SyncTo(d.size)
	}
	return n, d.archive.fail(err)
}

// bundles gives the bundle that begins at a position.
type bundles func(position uint64) (*pack.Bundle, error)

// extend adds the bundles up to a position.
func (d *unnamedPack) extend(end uint64, source bundles) error {
	for d.End() < end {
		b, err := source(d.End())
		if err == nil && d.Add(b) >= archivePieceBytes {
			err = d.Flush()
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// finish returns once the unnamed pack is a whole pack on the disk, which ends in the root that nodes has there.
func (d *unnamedPack) finish(nodes merkle.Nodes) (*file, error) {
	a := d.archive
	name, root, err := d.Finish()
	if err == nil {
		err = a.fail(d.file.SyncData())
	}
	if err != nil {
		return nil, err
	}
	if want, err := merkle.Root(nodes, name.End); err != nil {
		return nil, err
	} else if want != root {
		return nil, errUnread // A bit can also flip in memory.
	}
	written := &file{name: d.name, path: d.path()}
	defer a.handles.drop(written)
	r := a.sweep()
	r.pace = d.pace
	stored, piece, sum := r.bytesOf(written, r.records), make([]byte, min(d.size, archivePieceBytes)), uint32(0)
	for offset := int64(0); offset < d.size && err == nil; offset += archivePieceBytes {
		piece = piece[:min(archivePieceBytes, d.size-offset)]
		err = pack.Fill(stored, piece, offset)
		sum = crc32.Update(sum, crc32.IEEETable, piece)
	}
	if errors.Is(err, errDamaged) || err == nil && sum != d.sum {
		return nil, errUnread
	}
	form := &packForm{name: name}
	form.summary.Store(&summary{root: root})
	return &file{name: name.String(), path: a.fs.PathJoin(a.dir, name.String()), span: Span{name.First, name.End}, size: d.size, form: form}, err
}

// publish durably makes the unnamed pack a pack of the archive, which grows if the pack lies at its end. A file that has the
// pack's name has the same bytes, or is damaged, so it gives way.
func (d *unnamedPack) publish(nodes merkle.Nodes) (*file, error) {
	a := d.archive
	f, err := d.finish(nodes)
	if err != nil {
		return nil, err
	}
	a.outline.add(outlineOf(nodes, f.span))
	f.served.Store(true)
	f.durable.Store(true)
	a.naming.Lock()
	defer a.naming.Unlock()
	if info, err := a.fs.Stat(f.path); err == nil && info.IsDir() {
		_ = a.fs.Rename(f.path, f.path+disk.SetAsideSuffix) // Otherwise the next rename fails.
	}
	if err := a.fs.Rename(d.path(), f.path); errors.Is(err, os.ErrNotExist) {
		return nil, errUnread
	} else if err = errors.Join(err, disk.SyncDir(a.fs, a.dir)); err != nil {
		return nil, a.fail(err)
	}
	if info, err := a.fs.Stat(f.path); errors.Is(err, os.ErrNotExist) || err == nil && info.Size() != f.size {
		return nil, errUnread // It has been moved or copied over since it was read back.
	}
	replaced, _ := a.catalog.find(f.name)
	a.change(a.segmentOf(f.span.First), func() {
		a.enter(f)
		a.size.Store(max(a.size.Load(), f.span.End))
	})
	a.handles.drop(replaced)
	d.leave()
	return f, nil
}

// leave stops writing, and leaves the file to be found like any other.
func (d *unnamedPack) leave() {
	if d.file != nil {
		d.file.Close() // Whatever counts has been synced.
		d.file = nil
	}
	d.archive.catalog.setWriting(d.name, false)
}

// discard removes an unnamed pack that has not been published or left.
func (d *unnamedPack) discard() {
	if d.file != nil {
		_ = d.archive.fs.Remove(d.path()) // One that stays is found and removed later.
		d.leave()
	}
}

// store adds a pack for a span within one segment. nodes has the tree around it, and is trusted.
func (a *archive) store(span Span, nodes merkle.Nodes, source bundles, pace func(int) error) (f *file, err error) {
	err = a.write(span, nodes, source, func(d *unnamedPack) (err error) {
		d.pace = pace
		f, err = d.publish(nodes)
		return err
	})
	return f, err
}

// write writes unnamed packs of a span until one reads back, as end finds.
func (a *archive) write(span Span, nodes merkle.Nodes, source bundles, end func(*unnamedPack) error) error {
	for range maxRewrites {
		d, err := a.newUnnamedPack(span, nodes)
		if err != nil {
			return err
		}
		if err = d.extend(span.End, source); err == nil {
			err = end(d)
		}
		if d.discard(); !errors.Is(err, errUnread) {
			return err
		}
	}
	return a.fail(fmt.Errorf("positions %d to %d in %s: %w", span.First, span.End, a.dir, errUnread))
}

// storeWindow adds packs for some whole bundles of a window that is known to be committed.
func (a *archive) storeWindow(w *window, span Span) error {
	for _, piece := range span.cut(a.segmentHeight) {
		if _, err := a.store(piece, w, w.bundle, nil); err != nil {
			return err
		}
	}
	return nil
}

// keepUnproved durably stores some whole bundles of a window that may not be committed. They stay unnamed packs, which count
// only once they have been checked against the tree, and go when packs hold their positions.
func (a *archive) keepUnproved(w *window, span Span) error {
	for _, piece := range span.cut(a.segmentHeight) {
		if err := a.write(piece, w, w.bundle, func(d *unnamedPack) error {
			_, err := d.finish(w)
			if err == nil {
				d.leave()
				err = a.fail(disk.SyncDir(a.fs, a.dir))
			}
			return err
		}); err != nil {
			return err
		}
	}
	return nil
}
