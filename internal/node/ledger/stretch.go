package ledger

import (
	"errors"
	"fmt"
	"math"
	"math/bits"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/node/pack"
	"tidewater.example/tidewater/internal/treehash"
	"tidewater.example/tidewater/merkle"
)

// Stretch is a run of committed entries from a bundle boundary on, with all that it takes to compute
// the tree at its end. History passes between nodes in stretches.
type Stretch struct {
	First     uint64
	Edge      []merkle.Hash // the complete subtrees that make up the tree of size First, largest first
	Entries   [][]byte
	Waypoints []*entry.Certificate // those kept whose last entry is here

	hashed *window // if Unpack has made it
}

// End returns the size of the tree at the end of the stretch.
func (s *Stretch) End() uint64 { return s.First + uint64(len(s.Entries)) }

// Append appends the stretch.
func (s *Stretch) Append(b []byte) []byte {
	b = appendEntries(entry.AppendHashes(entry.AppendUint(b, s.First), s.Edge), s.Entries)
	b = entry.AppendUint(b, uint64(len(s.Waypoints)))
	for _, c := range s.Waypoints {
		b = c.Append(b)
	}
	return b
}

// ReadStretch reads what Append wrote.
func ReadStretch(r *entry.Reader) *Stretch {
	s := &Stretch{First: r.Below(math.MaxInt64), Edge: r.Hashes(entry.MaxPathLength), Entries: readEntries(r)}
	for range r.Count(len(s.Entries)) {
		s.Waypoints = append(s.Waypoints, r.Certificate())
	}
	return s
}

// BaseRoot checks that a stretch has the shape that Base gives, and returns the Merkle root at its
// end. If the caller trusts that root, then the edge and every entry are right.
func (l *Ledger) BaseRoot(s *Stretch) (merkle.Hash, error) {
	if len(s.Entries) == 0 || s.First != l.lastBundle(s.End()) {
		return merkle.Hash{}, fmt.Errorf("positions %d to %d are not the last bundle of a ledger", s.First, s.End())
	}
	w, err := s.window(l.options.BundleHeight)
	if err != nil {
		return merkle.Hash{}, err
	}
	return merkle.Root(w, s.End())
}

func (s *Stretch) emptyWindow(height int) (*window, error) {
	if s.First&(1<<height-1) != 0 || len(s.Edge) != bits.OnesCount64(s.First) {
		return nil, errors.New("a stretch of history does not begin at a bundle, or has the wrong edge")
	}
	return newWindow(height, s.First, s.Edge), nil
}

// hash returns the window of the entries alone.
func (s *Stretch) hash(height int) (*window, error) {
	if s.hashed != nil {
		return s.hashed, nil
	}
	w, err := s.emptyWindow(height)
	if err != nil {
		return nil, err
	}
	hasher := treehash.New()
	defer hasher.Release()
	for i, data := range s.Entries {
		w = w.put(hasher, s.First+uint64(i), data, hasher.Leaf(data))
	}
	return w, nil
}

// window hashes the stretch, and checks its waypoints against that.
func (s *Stretch) window(height int) (*window, error) {
	w, err := s.hash(height)
	if err != nil {
		return nil, err
	}
	for _, c := range s.Waypoints {
		if c.Size <= s.First || c.Size > s.End() {
			return nil, fmt.Errorf("the certificate for size %d is outside its stretch of history", c.Size)
		}
		if root, err := merkle.Root(w, c.Size); err != nil || root != c.Root {
			return nil, fmt.Errorf("the certificate for size %d does not match its stretch of history", c.Size)
		}
		b, _ := w.locate(c.Size - 1)
		b.waypoint.Store(c)
	}
	return w, nil
}

// Base returns the least that a ledger needs to go on from a committed size: the last few entries and
// the edge before them. Rebase takes it. Any goroutine may call it.
func (l *Ledger) Base(size uint64) (*Stretch, error) {
	return l.Extract(Span{First: l.lastBundle(size), End: size}, math.MaxInt)
}

// Extract returns a committed span that begins at a bundle boundary. It stops early, at such a
// boundary, at a hole or once it has maxBytes. Any goroutine may call it.
func (l *Ledger) Extract(span Span, maxBytes int) (*Stretch, error) {
	return l.extract(span, maxBytes, 0, l.following)
}

// extract uses read for the bundles before stored, and for those that the window lacks.
func (l *Ledger) extract(span Span, maxBytes int, stored uint64, read bundles) (*Stretch, error) {
	if span.End > l.Committed() {
		return nil, ErrBeyond
	}
	w := l.window.Load()
	if span.First > span.End || span.First&(1<<w.height-1) != 0 {
		return nil, fmt.Errorf("positions %d to %d do not begin at a bundle", span.First, span.End)
	}
	edge, err := merkle.EdgeAt(l, span.First)
	if err != nil {
		return nil, err
	}
	s := &Stretch{First: span.First, Edge: edge.Hashes()}
	for bytes := 0; s.End() < span.End && bytes < maxBytes; {
		r := &pack.Bundle{}
		if s.End() >= max(w.first, stored) {
			b, _ := w.locate(s.End())
			r.Entries, r.Waypoint = b.entries, b.waypoint.Load()
		} else if r, err = read(s.End()); err != nil {
			if len(s.Entries) > 0 {
				break
			}
			return nil, err
		}
		for _, data := range r.Entries[:min(1<<w.height, span.End-s.End())] {
			s.Entries, bytes = append(s.Entries, data), bytes+len(data)
		}
		if r.Waypoint != nil && r.Waypoint.Size <= span.End {
			s.Waypoints = append(s.Waypoints, r.Waypoint)
		}
	}
	return s, nil
}
