package ledger

import (
	"bytes"
	"errors"
	"fmt"
	"strings"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/node/disk"
	"tidewater.example/tidewater/merkle"
)

// A node that takes a snapshot may have signed entries that it does not know to be committed. They become
// part of a hole, yet it may be one of the few that hold them. Nothing can check them at that moment, so they
// are kept in a file beside the log, a remnant, until the history is whole.
//
// Only whole bundles are kept. The voters that first certified the end of a bundle hold all of it.

const remnantSuffix = ".remnant"

// keepRemnant durably stores the bundles past the archive, and reads them back.
func (l *Ledger) keepRemnant() error {
	w := l.window.Load()
	s := &Stretch{First: l.Archived()}
	for end := l.Size() >> w.height << w.height; s.End() < end; {
		s.Entries = append(s.Entries, w.entry(s.End()))
	}
	if len(s.Entries) == 0 {
		return nil
	}
	edge, err := merkle.EdgeAt(l, s.First)
	if err != nil {
		return err
	}
	s.Edge = edge.Hashes()
	path := l.log.fs.PathJoin(l.log.dir, fmt.Sprint(s.First, remnantSuffix))
	sealed := disk.Seal(s.Append([]byte{format}), 0, 0)
	if err := disk.ReplaceFile(l.log.fs, path, sealed); err != nil {
		return err
	}
	stored, err := disk.ReadStored(l.log.fs, path)
	if err == nil && !bytes.Equal(stored, sealed) {
		return errUnread(Span{s.First, s.End()}, path)
	}
	return err
}

// UseRemnants fills holes from the remnants, as far as those can be checked against the tree by now. Once no
// hole is left, it removes them. Any goroutine may call it.
func (l *Ledger) UseRemnants() error {
	fs, dir := l.log.fs, l.log.dir
	names, failed := fs.List(dir)
	for _, name := range names {
		if !strings.HasSuffix(name, remnantSuffix) {
			continue
		}
		path := fs.PathJoin(dir, name)
		if len(l.Missing()) > 0 {
			sealed, err := disk.ReadFile(fs, path)
			failed = errors.Join(failed, err)
			l.fillFromRemnant(sealed)
		}
		if len(l.Missing()) == 0 {
			failed = errors.Join(failed, fs.Remove(path))
		}
	}
	return failed
}

// fillFromRemnant takes from a remnant each hole that ends within it. The tree is known from a hole's end on.
// A remnant that is damaged, or that a later leader did not adopt, fills nothing.
func (l *Ledger) fillFromRemnant(sealed []byte) {
	record, _ := disk.Unseal(sealed, 0)
	r := entry.NewReader(record)
	version, s := r.Byte(), ReadStretch(&r)
	if version != format || r.Finish("remnant") != nil {
		return
	}
	for _, hole := range l.Missing() {
		if hole.End <= s.First || hole.End > s.End() {
			continue
		}
		size := l.Committed()
		if proof, err := merkle.ProveConsistency(l, hole.End, size); err == nil {
			_ = l.Fill(&Stretch{First: s.First, Edge: s.Edge, Entries: s.Entries[:hole.End-s.First]}, size, proof) // a disk's failure shows at the next Write
		}
	}
}
