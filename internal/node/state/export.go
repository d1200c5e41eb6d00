package state

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"tidewater.example/tidewater/entry"
	rowstore "tidewater.example/tidewater/internal/node/store"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/rules"
)

// MaxRanges bounds the ranges of a snapshot.
const MaxRanges = 1 << 14

// rangeBytes is the size to aim for in a range: small enough to share among cores and to fetch again.
const rangeBytes = 16 << 20

// stateSpans is all keys but the progress and the index rows.
var stateSpans = []KeyRange{
	{Start: []byte{progressPrefix + 1}, End: []byte{rules.IndexPrefix}},
	{Start: []byte{rules.IndexPrefix + 1}},
}

// Snapshot is the state rows as they were pinned at a root entry. It is safe for concurrent use.
type Snapshot struct {
	stored *rowstore.View
	since  uint64 // the position of the switch to version 4
	scan   func(span KeyRange, visit func(key, value []byte) bool) error
	close  func()

	replayed func(KeyRange) []correction // what a Salvage has replayed on top of stored, or nil
}

func snapshotOf(stored *rowstore.View, release func()) (*Snapshot, error) {
	at, err := decodeProgress(stored.Progress().Record)
	if err != nil {
		release()
		return nil, fmt.Errorf("%w: %w", ErrNoSnapshot, err)
	}
	scan := func(span KeyRange, visit func(key, value []byte) bool) error {
		return stored.Scan(span.Start, span.End, visit)
	}
	return &Snapshot{stored: stored, since: at.sum.since, scan: scan, close: release}, nil
}

// Pin has the store pinned at the last durable root entry, as if that were a snapshot point. It does not wait.
// Any goroutine may call it.
func (m *Machine) Pin() {
	if m.trailer.pinWanted.Store(true); !m.inline {
		m.trailer.due.Raise()
	}
}

// Snapshots returns the sizes at which the store is pinned on disk, in ascending order. Any goroutine may call it.
func (m *Machine) Snapshots() []uint64 {
	if s, onDisk := m.store.(*diskStore); onDisk {
		return s.pins.sizes()
	}
	return nil
}

// OpenSnapshot opens a snapshot, which then stays until it is closed. Any goroutine may call it.
func (m *Machine) OpenSnapshot(size uint64) (*Snapshot, error) {
	s, onDisk := m.store.(*diskStore)
	if !onDisk {
		return nil, ErrNoSnapshot
	}
	found, err := s.pins.acquire(size)
	if err != nil {
		return nil, err
	}
	return snapshotOf(found.view, func() { s.pins.release(found) })
}

// Close must be called once, after all other calls have returned.
func (s *Snapshot) Close() { s.close() }

// Ranges cuts all keys into ranges of similar size. Every node can serve any node's ranges.
func (s *Snapshot) Ranges() (ranges []KeyRange) {
	for _, r := range s.stored.Ranges(rangeBytes, MaxRanges) {
		ranges = append(ranges, KeyRange(r))
	}
	return ranges
}

// stateParts returns the parts of a range that can hold state rows.
func stateParts(r KeyRange) (parts []KeyRange) {
	for _, span := range stateSpans {
		if bytes.Compare(r.Start, span.Start) > 0 {
			span.Start = r.Start
		}
		if len(r.End) > 0 && span.contains(r.End) {
			span.End = r.End
		}
		if span.contains(span.Start) && r.contains(span.Start) {
			parts = append(parts, span)
		}
	}
	return parts
}

// visit leaves damage to the scrub, since it may lie in a file that only the pin still has.
func (s *Snapshot) visit(r KeyRange, visit func(key, value []byte) bool) error {
	more := true
	for _, span := range stateParts(r) {
		err := s.scan(span, func(key, value []byte) bool {
			more = visit(key, value)
			return more
		})
		if err != nil || !more {
			return err
		}
	}
	return nil
}

// switchKey is no row's. Under it a stream first gives the position of its ledger's switch to version 4, if there was
// one, since the receiver cannot hash a row without that. The digest covers it.
var switchKey = append([]byte{progressPrefix}, "switch"...)

// IsExportHead tells whether a key of an Export is no row's, but says something of them all.
func IsExportHead(key []byte) bool { return bytes.Equal(key, switchKey) }

// Rows implements Copy.
func (s *Snapshot) Rows(r KeyRange, _ []byte, visit func(key, value []byte) error) (refused error) {
	if s.since != 0 && s.since != notSwitched {
		if err := visit(switchKey, entry.AppendUint(nil, s.since)); err != nil {
			return err
		}
	}
	err := s.visit(r, func(key, value []byte) bool {
		refused = visit(key, value)
		return refused == nil
	})
	return errors.Join(err, refused)
}

// Export writes the rows of a range in order: each is its key and its value, after their lengths
// as varints. An empty key ends the stream. At damage it writes the rows before that, and no end.
func (s *Snapshot) Export(w io.Writer, r KeyRange) error {
	const chunkBytes = 256 << 10
	chunk := make([]byte, 0, chunkBytes+1024)
	var writeErr error
	err := s.Rows(r, nil, func(key, value []byte) error {
		if chunk = entry.AppendBytes(entry.AppendBytes(chunk, key), value); len(chunk) >= chunkBytes {
			_, writeErr = w.Write(chunk)
			chunk = chunk[:0]
		}
		return writeErr
	})
	if writeErr != nil {
		return writeErr
	}
	if err == nil {
		chunk = append(chunk, 0)
	}
	_, writeErr = w.Write(chunk)
	return errors.Join(err, writeErr)
}

// Digest hashes the rows of a range. It shows which source has sent bad rows.
func (s *Snapshot) Digest(r KeyRange) (merkle.Hash, error) {
	hasher := newRowHasher(s.since)
	err := s.visit(r, func(key, value []byte) bool {
		hasher.add(key, value)
		return true
	})
	sum := hasher.finish()
	return sum.digest(), err
}
