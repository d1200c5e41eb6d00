package ledger

import (
	"errors"
	"fmt"
	"io"
	"io/fs"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/node/pack"
	"tidewater.example/tidewater/merkle"
)

// The methods of this file move whole segments between the disk and the bucket. Package offload decides when. Any
// goroutine may call them, but only one at a time for each segment. Their pace is told of each read, which its error ends.

// Segment says where a node has one segment.
type Segment struct {
	Span
	DiskBytes int64       // of the files that serve it
	Full      pack.Object // its sound and full pack on the disk, or zero
	Remote    pack.Object // its remote pack, or zero
	Suspect   bool        // a read of the remote pack has failed since that was read back
	Holes     bool
}

// Segments returns how many segments the archive reaches into.
func (l *Ledger) Segments() uint64 { return l.archive.segments() }

// SegmentEntries returns the length of a segment.
func (l *Ledger) SegmentEntries() uint64 { return 1 << l.options.SegmentHeight }

// Segment describes a segment, by its number. It does not touch the disk.
func (l *Ledger) Segment(number uint64) Segment {
	a := l.archive
	s := Segment{Span: a.segment(number)}
	for _, f := range a.catalog.list(number) {
		if f.served.Load() {
			s.DiskBytes += f.size
		}
		if f.isSoundPack() && f.span == s.Span {
			s.Full = pack.Object{Name: f.form.(*packForm).name, Size: f.size}
		}
	}
	if p := a.remoteAt(s.First); p != nil {
		s.Remote, s.Suspect = p.Object, p.suspect.Load()
	}
	s.Holes = len(a.holes.within(s.Span)) > 0
	return s
}

// WritePack makes a pack of a span that the disk has, within one segment, and checks it against the tree.
func (l *Ledger) WritePack(to io.Writer, span Span, pace func(int) error) (pack.Name, error) {
	r := &reader{archive: l.archive, pace: pace, copying: new([]byte)}
	w, err := pack.NewWriter(r.Layout, to, span.First, l.archive)
	for err == nil && w.End() < span.End {
		var b *pack.Bundle
		if b, err = r.bundle(w.End()); err == nil && w.Add(b) >= archivePieceBytes {
			err = w.Flush()
		}
	}
	if err != nil {
		return pack.Name{}, err
	}
	name, root, err := w.Finish()
	want, unknown := merkle.Root(l.archive, span.End)
	if err = errors.Join(err, unknown); err == nil && root != want {
		err = errUnread
	}
	return name, err
}

// CanCheck tells whether the ledger knows enough of its tree to check a segment's pack. In a large hole that takes the
// segment after it.
func (l *Ledger) CanCheck(segment Span) bool {
	_, err := merkle.Root(l.archive, segment.End)
	return err == nil
}

// NearlyFull tells whether the archive's disk has less than a tenth free, and less than 16 GiB.
func (l *Ledger) NearlyFull() bool { return !l.hasFree(10, 16<<30) }

// HasRoomToSpare tells whether that disk has an eighth or 20 GiB free, and so is not about to be nearly full.
func (l *Ledger) HasRoomToSpare() bool { return l.hasFree(8, 20<<30) }

func (l *Ledger) hasFree(onePartIn, orBytes uint64) bool {
	usage, _ := l.archive.fs.GetDiskUsage(l.archive.dir) // It is zero if that is unknown.
	return usage.AvailBytes >= min(usage.TotalBytes/onePartIn, orBytes)
}

// OpenPack checks the checksums of a pack on the disk, and returns its bytes. Damage becomes a hole.
func (l *Ledger) OpenPack(name pack.Name, pace func(int) error) (io.Reader, error) {
	f, _ := l.archive.catalog.find(name.String())
	r := &reader{archive: l.archive, pace: pace, copying: new([]byte), skip: func(other *file) bool { return other != f }}
	for at := name.First; at < name.End; at += r.bundleEntries() {
		if _, err := r.bundle(at); err != nil {
			return nil, err
		}
	}
	return io.NewSectionReader(r.bytesOf(f, nil), 0, f.size), nil
}

// openRemote returns a reader of a full pack in the bucket, once the tree has the hash of its segment.
func (a *archive) openRemote(o pack.Object, ahead int, pace func(int) error) (*remoteReader, error) {
	r := a.sweepRemote(&remotePack{Object: o}, ahead, pace)
	span := spanOf(r.subtree())
	if span != (Span{o.Name.First, o.Name.End}) || span.End > a.size.Load() {
		return nil, fmt.Errorf("%v is no full pack of this node's archive", o.Name)
	}
	root, err := merkle.Root(a, span.End)
	if err != nil {
		return nil, err
	}
	for _, part := range span.cut(a.PageHeight) {
		page, err := r.uncheckedPage(part.First)
		if errors.Is(err, fs.ErrNotExist) {
			break
		} else if err != nil && !errors.Is(err, errDamaged) {
			return nil, err
		} else if err == nil && page.Root == root { // So is every hash that leads there.
			a.outline.add(outlineOf(page.Hashes, span))
			r.pack.root = page.Hashes[r.subtree()]
			return r, nil
		}
	}
	return nil, ErrRemoteDamaged
}

// sound returns the parts of a span that the bucket gives as the tree has them.
func (r *remoteReader) sound(span Span) ([]Span, error) {
	var given spanSet
	for _, part := range span.cut(r.PageHeight) {
		_, err := r.page(part.First)
		for at := part.First; err == nil && at < part.End; at += r.bundleEntries() {
			if _, err = r.bundle(at); err == nil {
				given.set(r.bundleAround(at), true)
			} else if errors.Is(err, errDamaged) {
				err = nil
			}
		}
		if err != nil && !isLoss(err) {
			return nil, err
		}
	}
	return given.list(), nil
}

func (a *archive) checkRemote(o pack.Object, span Span, pace func(int) error) (*remotePack, error) {
	ahead := remoteAheadBytes
	if span == (Span{o.Name.First, o.Name.End}) {
		ahead = remoteSweepBytes
	}
	r, err := a.openRemote(o, ahead, pace)
	if err != nil {
		return nil, err
	}
	sound, err := r.sound(span)
	if err == nil && len(without([]Span{span}, sound)) > 0 {
		err = ErrRemoteDamaged
	} else if err == nil {
		err = a.keepPages(spanOf(r.subtree()), a.sweepRemote(r.pack, remoteSweepBytes, pace))
	}
	return r.pack, err
}

// CheckRemote reads whole bundles of a full pack in the bucket, and checks them against the tree.
func (l *Ledger) CheckRemote(o pack.Object, span Span, pace func(int) error) error {
	_, err := l.archive.checkRemote(o, span, pace)
	return err
}

// Rely makes a full pack in the bucket the node's copy of its segment. It reads all of the pack and checks each entry
// against the tree, however recently that was done. Only then does it ask whether it still may. If so, it records the pack
// durably, which closes the segment's holes, and last removes the files that serve the segment from the disk.
//
// For a pack that is remote already, the reading ends any suspicion, whatever the answer.
func (l *Ledger) Rely(o pack.Object, may func() bool, pace func(int) error) error {
	a, span := l.archive, Span{o.Name.First, o.Name.End}
	p, err := a.checkRemote(o, span, pace)
	if err != nil {
		return err
	}
	if old := a.remoteAt(span.First); old != nil && old.Object == o && old.suspect.Swap(false) {
		a.remotes.changed.Store(true) // or the next opening would bring the suspicion back
		if err := a.saveRemotes(); err != nil {
			return err
		}
	}
	if !may() || span.End > l.secured.Load() { // A start would not take up a pack past its base.
		return nil
	}
	return l.makeRemote(p)
}

// RelyUnread is Rely with no check but that of one page. It is for the generator of ledgers for tests, which has just
// made the pack. No node may call it.
func (l *Ledger) RelyUnread(o pack.Object) error {
	r, err := l.archive.openRemote(o, 0, nil)
	if err != nil {
		return err
	}
	return l.makeRemote(r.pack)
}

func (l *Ledger) makeRemote(p *remotePack) error {
	a, span := l.archive, Span{p.Name.First, p.Name.End}
	segment, hadHoles := a.segmentOf(span.First), len(a.holes.within(span)) > 0
	a.setRemote(segment, p)
	a.remotes.changed.Store(true)
	for _, f := range a.catalog.list(segment) {
		if !f.served.Load() {
			continue
		} else if err := a.saveRemotes(); err != nil {
			return err
		} else if _, err := a.remove(f); err != nil {
			return err
		} else if listed, _ := a.catalog.find(f.name); listed == f {
			return fmt.Errorf("%s has changed, or cannot be removed", f.path)
		}
	}
	if hadHoles { // The next base saves the list too.
		return l.noteFilled(span, int(p.Size))
	}
	return a.saveRemotes()
}

// Release stops relying on a segment's remote pack. What the disk lacks of the segment becomes a hole.
func (l *Ledger) Release(segment Span) {
	l.archive.setRemote(l.archive.segmentOf(segment.First), nil)
	l.archive.remotes.changed.Store(true)
}

// Restore copies to the disk what a full pack in the bucket has of the holes. It keeps the waypoints that are signed.
// It returns ErrRemoteDamaged, after it has copied the rest, if some of that is damaged.
func (l *Ledger) Restore(o pack.Object, signed func(*entry.Certificate) bool, pace func(int) error) error {
	err := l.restoreIndexed(o, signed, pace)
	if errors.Is(err, ErrRemoteDamaged) {
		return errors.Join(err, l.Salvage(o, signed, pace))
	}
	return err
}

// HasDropped tells whether the node has some of a span only in its bucket. It does not touch the disk.
func (l *Ledger) HasDropped(span Span) bool { return len(l.archive.remotes.only.within(span)) > 0 }

// TakeBack copies a remote pack to the disk. It stays a remote pack, so its segment is no hole meanwhile.
func (l *Ledger) TakeBack(o pack.Object, signed func(*entry.Certificate) bool, pace func(int) error) error {
	a := l.archive
	r, err := a.openRemote(o, remoteSweepBytes, pace)
	if err != nil {
		return err
	}
	for _, span := range a.remotes.only.within(spanOf(r.subtree())) {
		if _, err := a.store(span, r, onlySigned(r.bundle, signed), nil); errors.Is(err, errDamaged) {
			return ErrRemoteDamaged
		} else if err != nil {
			return err
		}
	}
	return nil
}

// restoreIndexed copies the records that the pack's index leads to.
func (l *Ledger) restoreIndexed(o pack.Object, signed func(*entry.Certificate) bool, pace func(int) error) (damage error) {
	a := l.archive
	r, err := a.openRemote(o, remoteSweepBytes, pace)
	if err != nil {
		return err
	}
	source := onlySigned(r.bundle, signed)
	for _, hole := range a.holes.within(spanOf(r.subtree())) {
		sound, err := r.sound(hole)
		if err != nil {
			return err
		} else if len(without([]Span{hole}, sound)) > 0 {
			damage = ErrRemoteDamaged
		}
		for _, run := range sound {
			if _, err := a.store(run, r, source, nil); err != nil {
				return err
			} else if err := l.noteFilled(run, int(uint64(o.Size)*(run.End-run.First)>>a.segmentHeight)); err != nil {
				return err
			}
		}
	}
	return damage
}
