package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"math"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/treehash"
	"tidewater.example/tidewater/merkle"
)

const (
	// PackedBytes is about the size of a Packed.
	PackedBytes = 512 << 10
	// maxUnpackedBytes is more than the entries of a true Packed can take, since Snappy shrinks nothing by more than 22 times.
	maxUnpackedBytes = 48 * PackedBytes
)

// Packed is a Stretch as the packs store it. That is under half of the bytes, and costs its source little more than a read.
type Packed struct {
	First   uint64
	Edge    []merkle.Hash // as in a Stretch
	Records []byte
}

// Append appends the packed stretch.
func (p *Packed) Append(b []byte) []byte {
	return entry.AppendBytes(entry.AppendHashes(entry.AppendUint(b, p.First), p.Edge), p.Records)
}

// ReadPacked reads what Append wrote.
func ReadPacked(r *entry.Reader) *Packed {
	return &Packed{First: r.Below(math.MaxInt64), Edge: r.Hashes(entry.MaxPathLength), Records: r.Bytes(maxUnpackedBytes)}
}

// PackReader reads consecutive packed stretches past the page cache, so that they displace nothing there. It is for one goroutine.
type PackReader struct {
	ledger  *Ledger
	reader  *reader
	records []byte
}

// NewPackReader returns a reader that needs no closing.
func (l *Ledger) NewPackReader() *PackReader {
	r := l.archive.sweep()
	r.copying = new([]byte)
	return &PackReader{ledger: l, reader: r}
}

// Read returns the first bundles of a span, and where they end. They are valid until the next call. It stops early where
// the packs on this disk have no more, and returns ErrMissing if they lack the first bundle. Extract may then have it.
func (r *PackReader) Read(span Span) (_ *Packed, end uint64, err error) {
	l := r.ledger
	if span.First%l.BundleEntries() != 0 {
		return nil, 0, fmt.Errorf("positions %d to %d do not begin at a bundle", span.First, span.End)
	}
	span.End, r.records = min(span.End, l.Archived()), r.records[:0]
	for end = span.First; end < span.End && span.End-end >= l.BundleEntries() && len(r.records) < PackedBytes; end += l.BundleEntries() {
		b, failed := r.reader.bundle(end)
		if err = failed; err != nil || b.Record() == nil {
			break
		}
		r.records = append(r.records, b.Record()...)
	}
	if end == span.First {
		return nil, 0, cmp.Or(err, ErrMissing)
	}
	edge, err := merkle.EdgeAt(l, span.First)
	if err != nil {
		return nil, 0, err
	}
	return &Packed{First: span.First, Edge: edge.Hashes(), Records: r.records}, end, nil
}

// Unpack returns the entries of a packed stretch, which is not to be changed but for dropping waypoints. Nothing in it is
// proved yet. It gives up at the position end.
func (l *Ledger) Unpack(p *Packed, end uint64) (*Stretch, error) {
	s := &Stretch{First: p.First, Edge: p.Edge}
	w, err := s.emptyWindow(l.options.BundleHeight)
	if err != nil {
		return nil, err
	}
	hasher := treehash.New()
	defer hasher.Release()
	for records, bytes := p.Records, 0; len(records) > 0; {
		if bytes > maxUnpackedBytes || s.End() >= end {
			return nil, errors.New("a packed stretch of history is longer than it may be")
		}
		b, rest, err := l.archive.Unpack(records, s.End(), w) // A quiet ledger's root entries need the tree so far.
		if err != nil {
			return nil, fmt.Errorf("the packed bundle at position %d: %w", s.End(), err)
		}
		for _, data := range b.Entries {
			w = w.put(hasher, s.End(), data, hasher.Leaf(data))
			s.Entries, bytes = append(s.Entries, data), bytes+len(data)
		}
		if records = rest; b.Waypoint != nil {
			s.Waypoints = append(s.Waypoints, b.Waypoint)
		}
	}
	s.hashed = w
	return s, nil
}
