package ledger

import (
	"errors"
	"io/fs"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/node/pack"
)

// Salvage takes what matches the tree from a pack in the bucket that is damaged, short or partly void, and may be the last copy. It learns
// the hashes of the damaged parts, without which the sound ones have no proofs, and copies the records that no true full pack's index leads to.
func (l *Ledger) Salvage(o pack.Object, signed func(*entry.Certificate) bool, pace func(int) error) error {
	a := l.archive
	r := a.sweepRemote(&remotePack{Object: o}, remoteSweepBytes, pace)
	span := Span{o.Name.First, o.Name.End}
	unhashed := len(l.unhashed(a.holes.within(span)))
	unindexed, err := r.learnIndex()
	if len(l.unhashed(a.holes.within(span))) < unhashed {
		a.newHoles.Store(true)
	}
	if err != nil || !unindexed {
		return err
	}
	object := r.open(&r.cache.pieces, r.ahead).File
	found, err := a.scanRecords(object, o.Size, span, a.ParseRecord)
	if err = errors.Join(err, a.learnPages(r.subtree().Index)); err != nil {
		return err
	}
	a.learn(found.hashes)
	source := onlySigned(func(position uint64) (*pack.Bundle, error) {
		b, err := a.readFound(object, found, position, a)
		if err == nil && b.Waypoint != nil && !certifiesTree(b, a) {
			b.Waypoint = nil
		}
		return b, err
	}, signed)
	for _, run := range a.proved(found, found.within(a.holes.within(span))) {
		if _, err := a.store(run, a, source, nil); err != nil {
			return err
		}
		a.newHoles.Store(true)
	}
	return nil
}

// learnIndex adds to the outline the true hashes in the pack's pages. It tells whether a damaged page describes a part of a hole,
// or the page of a short or void pack has a true bundle of one.
func (r *remoteReader) learnIndex() (unindexed bool, err error) {
	span := Span{r.pack.Name.First, r.pack.Name.End}
	for _, part := range span.cut(r.PageHeight) {
		switch page, err := r.uncheckedPage(part.First); {
		case err == nil:
			r.learn(page.Hashes)
			ofFullPack := span == spanOf(r.subtree()) && r.agrees(page, r.subtree())
			unindexed = unindexed || !ofFullPack && r.agreesInHole(page, part)
		case errors.Is(err, fs.ErrNotExist):
			return false, nil
		case !errors.Is(err, errDamaged):
			return false, err
		case len(r.holes.within(part)) > 0:
			unindexed = true
		}
	}
	return unindexed, nil
}

// agrees tells whether a page has the hash that the tree is known to have for a subtree.
func (a *archive) agrees(page *pack.Page, s Subtree) bool {
	hash, known := a.hash(s)
	return known && hash == page.Hashes[s]
}

// agreesInHole tells whether that holds for any bundle in the holes of a span.
func (a *archive) agreesInHole(page *pack.Page, span Span) bool {
	for _, hole := range a.holes.within(span) {
		for _, bundle := range hole.cut(a.BundleHeight) {
			if a.agrees(page, Subtree{Level: a.BundleHeight, Index: bundle.First >> a.BundleHeight}) {
				return true
			}
		}
	}
	return false
}

// onlySigned drops the waypoints that are not signed from a source's bundles.
func onlySigned(source bundles, signed func(*entry.Certificate) bool) bundles {
	return func(position uint64) (*pack.Bundle, error) {
		b, err := source(position)
		if err == nil && b.Waypoint != nil && !signed(b.Waypoint) {
			b.Waypoint = nil
		}
		return b, err
	}
}
