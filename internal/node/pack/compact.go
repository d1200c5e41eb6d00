package pack

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/klauspost/compress/s2"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/sig"
)

// The compact codec takes entries apart. Their signatures, hashes and times are the noise, which no compressor
// shortens, and which would break up its matches. All else is the text, which repeats, and is stored as one Snappy
// block. A time is stored as its difference from the one before. journal/decisions/fewer-bytes.md has the figures.

// A root entry holds the root of the tree before it, which a reader can compute. That takes some twenty hashes, and
// the hashes of the bundle's other entries. So it is left out only if one entry in rootShare is a root entry, which
// is when the ledger is quiet, and when it saves most.
const rootShare = 5

// fields moves the fields of one entry, in either direction between the entry and its text and noise.
type fields interface {
	number() uint64
	text(length uint64)
	noise(length int)
	time(last *entry.Time)
	tree()
}

// clocks is the last time of each sort in a part.
type clocks struct{ written, expiry entry.Time }

// walk goes over an entry's fields up to its last noise. docs/formats.md names them.
func (c *clocks) walk(f fields) {
	const signatureBytes = len(sig.Signature{})
	switch kind, format := f.number(), f.number(); {
	case kind == uint64(entry.KindWrite) && (format == entry.Format || format == entry.FormatWithExtras):
		f.time(&c.written)
		f.text(f.number()) // the member
		if sealed := f.number() > 0; sealed {
			f.number() // the key
			f.time(&c.expiry)
			f.noise(signatureBytes)
		}
	case kind == uint64(entry.KindRoot) && format == entry.Format:
		f.number()         // the term
		f.text(f.number()) // the leader
		f.time(&c.written)
		f.tree()
		f.noise(hashBytes)            // the state
		f.text(uint64(hashBytes + 1)) // the directory, which seldom changes, and the snapshot flag
		f.text(f.number() * uint64(len(entry.Nonce{})))
		f.noise(signatureBytes)
	}
}

// mover has what both directions share: fields of text go from in to out as they are.
type mover struct {
	in   entry.Reader
	out  []byte
	edge *merkle.Edge // of the tree before the entry; nil if root entries keep their trees
}

func (m *mover) number() uint64 {
	n := m.in.Uint()
	m.out = entry.AppendUint(m.out, n)
	return n
}

func (m *mover) text(length uint64) {
	m.out = append(m.out, m.in.Take(int(min(length, entry.MaxSize+1)))...)
}

// splitter takes entries apart. It keeps its memory from one part to the next.
type splitter struct {
	mover
	texts, noises, block []byte
}

func (s *splitter) noise(length int) { s.noises = append(s.noises, s.in.Take(length)...) }

func (s *splitter) time(last *entry.Time) {
	t := s.in.Time()
	s.noises, *last = binary.AppendVarint(s.noises, int64(t-*last)), t
}

func (s *splitter) tree() {
	if s.edge == nil {
		s.noise(hashBytes)
	} else if s.in.Hash() != s.edge.Root() {
		s.in.Failf("a root entry is not of this tree")
	}
}

// append appends entries that begin at a position, given the tree's edge there, which may be nil. It fails if
// one of them is not what its kind promises.
func (s *splitter) append(b []byte, entries [][]byte, first uint64, before merkle.Nodes) (_ []byte, ok bool) {
	roots := 0
	for _, data := range entries {
		if entry.KindOf(data) == entry.KindRoot {
			roots++
		}
	}
	if s.edge, s.texts, s.noises = nil, s.texts[:0], s.noises[:0]; before != nil && roots*rootShare >= len(entries) {
		s.edge, _ = merkle.EdgeAt(before, first) // Without it the trees stay.
	}
	var last clocks
	var header []byte // of the entry before, if a time was its only noise
	for _, data := range entries {
		rest, repeats := bytes.CutPrefix(data, header)
		if repeats && header != nil { // as in most entries of a request: the text is in out, and no time has passed
			s.noises = append(s.noises, 0)
		} else {
			noises := len(s.noises)
			s.in, s.out = entry.NewReader(data), s.out[:0]
			if last.walk(s); s.in.Err() != nil {
				return b, false
			}
			if rest, header = s.in.Rest(), nil; noises < len(s.noises) && len(s.noises) <= noises+binary.MaxVarintLen64 {
				header = data[:len(data)-len(rest)]
			}
		}
		s.texts = append(append(entry.AppendUint(s.texts, uint64(len(s.out)+len(rest))), s.out...), rest...)
		if s.edge != nil {
			s.edge.Append(merkle.LeafHash(data))
		}
	}
	s.block = s2.EncodeSnappy(s.block[:cap(s.block)], s.texts)
	return append(entry.AppendBytes(entry.AppendBool(b, s.edge != nil), s.noises), s.block...), true
}

// assembler puts entries together again.
type assembler struct {
	mover
	noises entry.Reader
}

func (j *assembler) noise(length int) { j.out = append(j.out, j.noises.Take(length)...) }

func (j *assembler) time(last *entry.Time) {
	zigzag := j.noises.Uint()
	*last += entry.Time(zigzag>>1 ^ -(zigzag & 1))
	j.out = entry.AppendTime(j.out, *last)
}

func (j *assembler) tree() {
	if j.edge == nil {
		j.noise(hashBytes)
		return
	}
	root := j.edge.Root()
	j.out = append(j.out, root[:]...)
}

// parseCompact reads what a splitter has appended. It returns no entries if they need the tree's edge, and before is nil.
func parseCompact(b []byte, count int, first uint64, before merkle.Nodes) (entries [][]byte, err error) {
	r := entry.NewReader(b)
	needsEdge, j := r.Bool(), assembler{noises: entry.NewReader(r.Bytes(maxRecordBytes))}
	block := r.Rest()
	if length, err := s2.DecodedLen(block); err != nil || length > maxRecordBytes {
		return nil, ErrDamaged
	} else if block, err = s2.Decode(nil, block); err != nil {
		return nil, ErrDamaged
	}
	if needsEdge && before == nil {
		return nil, nil
	} else if needsEdge {
		if j.edge, err = merkle.EdgeAt(before, first); err != nil {
			return nil, err
		}
	}
	var last clocks
	texts := entry.NewReader(block)
	j.out, entries = make([]byte, 0, len(block)+j.noises.Len()+count*hashBytes), make([][]byte, count)
	for i := range entries {
		start := len(j.out)
		j.in = entry.NewReader(texts.Bytes(entry.MaxSize))
		last.walk(&j)
		j.out = append(j.out, j.in.Rest()...)
		if entries[i] = slices.Clip(j.out[start:]); j.in.Err() != nil || len(entries[i]) > entry.MaxSize {
			return nil, ErrDamaged
		}
		if j.edge != nil {
			j.edge.Append(merkle.LeafHash(entries[i]))
		}
	}
	if texts.Finish("text") != nil || j.noises.Finish("noise") != nil {
		return nil, ErrDamaged
	}
	return entries, nil
}
