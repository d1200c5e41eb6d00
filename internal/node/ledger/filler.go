package ledger

import (
	"cmp"
	"errors"
	"maps"

	"tidewater.example/tidewater/internal/node/pack"
	"tidewater.example/tidewater/merkle"
)

// Filler is Fill for stretches that follow one another. It writes them to one pack, so that a whole segment goes to the
// disk once, and needs no merge. It is for one goroutine, which must call Finish.
type Filler struct {
	ledger *Ledger
	draft  *unnamedPack // nil between packs
	tree   pack.Hashes  // the outline of the draft
	last   *window      // its newest stretch
}

// NewFiller returns a Filler with no stretch yet.
func (l *Ledger) NewFiller() *Filler { return &Filler{ledger: l} }

// Add is Fill, but the hole may close only at a later call, or at Finish.
func (f *Filler) Add(s *Stretch, size uint64, proof []merkle.Hash) error {
	l, a, span := f.ledger, f.ledger.archive, Span{s.First, s.End()}
	w, err := l.admit(s, size, proof)
	if err != nil {
		return err
	}
	hole, _ := a.holes.at(span.First)
	room := Span{span.First, hole.End}.clip(a.segment(a.segmentOf(span.First)))
	if f.draft != nil && (f.draft.End() != span.First || !f.draft.span.contains(span) || !room.contains(span)) {
		if err := f.Finish(); err != nil {
			return err
		}
	}
	if f.draft == nil && (span.End >= room.End || !hole.contains(span)) { // No later stretch could join it.
		return l.storeInHoles(w, span)
	} else if f.draft == nil {
		if f.draft, err = a.newUnnamedPack(room, w); err != nil {
			return err
		}
		f.tree = pack.Hashes{}
	}
	if err := f.draft.extend(span.End, w.bundle); err != nil {
		f.draft.discard()
		f.draft = nil
		return err
	}
	f.last = w
	maps.Copy(f.tree, outlineOf(w, Span{f.draft.span.First, span.End}))
	return nil
}

// Finish closes the holes of all that has been added.
func (f *Filler) Finish() error {
	l, d := f.ledger, f.draft
	if d == nil {
		return nil
	}
	f.draft = nil
	stored, err := d.publish(f.tree)
	if d.discard(); errors.Is(err, errUnread) { // The rest is fetched again. A disk that always fails is given up here.
		return l.storeInHoles(f.last, Span{f.last.first, d.End()})
	} else if err != nil {
		return err
	}
	return cmp.Or(l.noteFilled(stored.span, int(stored.size)), l.failed())
}
