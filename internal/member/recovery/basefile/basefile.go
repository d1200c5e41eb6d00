// Package basefile writes and reads the file in which the base of a recovery goes to the members.
package basefile

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"iter"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/node/ledger"
	"tidewater.example/tidewater/internal/node/pack"
	"tidewater.example/tidewater/internal/node/state"
	"tidewater.example/tidewater/merkle"
)

// The file of a base is fileHeader and then records. Each is a kind, a length in two big-endian bytes, and that many
// bytes. A certificate comes before the last unit that it covers. The file needs no checksum, since the order names its root.
//
// A base that does not begin at the genesis has a start: the tree's edge, the entries from there to a root entry, and the
// state at that entry. The state's rows follow their empty record, as a snapshot exports them. Then come outlines,
// which have the hashes of earlier packs, and stretches of earlier history. Each stretch is an edge, entries, waypoints, and a
// proof that the tree at its end is consistent with the start's.
//
// A base whose last entries no root entry follows has an end mark, with the root of its whole tree. Otherwise a later recovery
// could not tell it from a file that was cut short or damaged there.
const fileHeader = "tidewater base v1\n"

const (
	recordEntry byte = 1 + iota
	recordCertificate
	recordEdge
	recordState
	recordProof
	recordOutline
	recordEnd
)

// BatchBytes is how much of a base is read at a time.
const BatchBytes = 1 << 20

// maxStretchBytes bounds a stretch in the file. One is written with at most a bundle more than BatchBytes.
const maxStretchBytes = 16 << 20

// Writer writes the file of a base. Flush reports any failure.
type Writer struct{ *bufio.Writer }

// NewWriter begins the file.
func NewWriter(w io.Writer) Writer {
	b := Writer{bufio.NewWriterSize(w, BatchBytes)}
	_, _ = b.WriteString(fileHeader)
	return b
}

func (b Writer) record(kind byte, contents ...[]byte) (err error) {
	for _, content := range contents {
		_, _ = b.Write(binary.BigEndian.AppendUint16([]byte{kind}, uint16(len(content))))
		_, err = b.Write(content) // A failure stays.
	}
	return err
}

func (b Writer) stretch(s *ledger.Stretch) {
	_ = b.record(recordEdge, entry.AppendHashes(entry.AppendUint(nil, s.First), s.Edge))
	_ = b.record(recordEntry, s.Entries...)
}

// Start writes the start of a base that does not begin at the genesis.
func (b Writer) Start(start *ledger.Stretch, rows *state.Snapshot, outlines iter.Seq[[]byte], earlier iter.Seq2[*ledger.Stretch, []merkle.Hash]) error {
	b.stretch(start)
	if err := cmp.Or(b.record(recordState, nil), rows.Export(b, state.KeyRange{})); err != nil {
		return err
	}
	for outline := range outlines {
		_ = b.record(recordOutline, outline)
	}
	for s, proof := range earlier {
		b.stretch(s)
		for _, c := range s.Waypoints {
			_ = b.record(recordCertificate, c.Append(nil))
		}
		if err := b.record(recordProof, entry.AppendHashes(nil, proof)); err != nil {
			return err
		}
	}
	return nil
}

// Add writes the entries up to a checkpoint, and its certificate unless that is nil.
func (b Writer) Add(entries [][]byte, certificate *entry.Certificate) error {
	if certificate != nil {
		_ = b.record(recordCertificate, certificate.Append(nil))
	}
	return b.record(recordEntry, entries...)
}

// End writes entries that no root entry follows, and the end mark. root is that of the whole base.
func (b Writer) End(entries [][]byte, root merkle.Hash) error {
	_ = b.record(recordEntry, entries...)
	return b.record(recordEnd, root[:])
}

// ErrDamaged means that the file is not as it was written.
var ErrDamaged = errors.New("the base is cut short or damaged: get that file again from the member that made the plan")

// Reader reads the file of a base, once.
type Reader struct {
	in *bufio.Reader
	// Start is nil if the base begins at the genesis. Otherwise the state comes next in the file.
	Start *ledger.Stretch
}

// Open reads the beginning of a base's file.
func Open(file io.Reader) (*Reader, error) {
	b, header := &Reader{in: bufio.NewReaderSize(file, BatchBytes)}, make([]byte, len(fileHeader))
	if _, err := io.ReadFull(b.in, header); string(header) != fileHeader {
		return nil, cmp.Or(unlessEnd(err), errors.New("this is not the base that 'tidewater recover plan' writes"))
	}
	if !b.isAt(recordEdge) {
		return b, nil
	}
	start, _, err := b.stretch(recordState)
	if err != nil || len(start.Entries) > 1<<pack.Standard.BundleHeight || len(start.Waypoints) > 0 {
		return nil, cmp.Or(err, ErrDamaged)
	}
	b.Start = start
	return b, nil
}

// Rows returns the state at the start, which must be read or skipped before all else.
func (b *Reader) Rows() *bufio.Reader { return b.in }

// ImportState builds, in a folder, the state at the end of a stretch. It fails unless the rows match the root entry there.
func ImportState(config state.Config, start *ledger.Stretch, rows *bufio.Reader) error {
	root, err := entry.ParseRoot(start.Entries[len(start.Entries)-1])
	if err != nil {
		return err
	}
	im, err := state.NewImport(config, start.End(), root, []state.KeyRange{{}})
	if err != nil {
		return err
	}
	defer im.Close()
	if _, err := im.Receive(0, rows); err != nil {
		return err
	}
	return im.Finish()
}

// SkipRows passes over the state at the start, if there is one.
func (b *Reader) SkipRows() error {
	if b.Start == nil {
		return nil
	}
	return state.SkipRows(b.in)
}

func readEdge(r *entry.Reader) *ledger.Stretch {
	return &ledger.Stretch{First: r.Below(entry.MaxExactNumber), Edge: r.Hashes(entry.MaxPathLength)}
}

func treeAfter(s *ledger.Stretch) (*merkle.Edge, error) {
	tree, err := merkle.NewEdge(s.First, s.Edge)
	for i := 0; err == nil && i < len(s.Entries); i++ {
		tree.Append(merkle.LeafHash(s.Entries[i]))
	}
	return tree, err
}

func (b *Reader) isAt(kind byte) bool {
	next, _ := b.in.Peek(1) // Reading on reports a failure.
	return bytes.Equal(next, []byte{kind})
}

// stretch reads a stretch, and the record of a given kind that closes it.
func (b *Reader) stretch(closedBy byte) (s *ledger.Stretch, closing []byte, err error) {
	_, content, err := b.record()
	r := entry.NewReader(content)
	s = readEdge(&r)
	for size := 0; err == nil && r.Finish("record") == nil && size < maxStretchBytes; size += 3 + len(content) {
		var kind byte
		switch kind, content, err = b.record(); {
		case kind == closedBy && len(s.Entries) > 0:
			return s, content, nil
		case kind == recordEntry:
			s.Entries = append(s.Entries, content)
		case kind == recordCertificate:
			r = entry.NewReader(content)
			s.Waypoints = append(s.Waypoints, r.Certificate())
		default:
			err = cmp.Or(err, ErrDamaged)
		}
	}
	return nil, nil, cmp.Or(unlessEnd(err), ErrDamaged)
}

// EachOutline calls take with each outline that follows the state in the file. A ledger takes only the true hashes from one.
func (b *Reader) EachOutline(take func(outline []byte) error) error {
	for b.Start != nil && b.isAt(recordOutline) {
		_, outline, err := b.record()
		if err != nil {
			return err
		} else if _, malformed := ledger.ParseOutline(outline); malformed != nil {
			return ErrDamaged
		} else if err := take(outline); err != nil {
			return err
		}
	}
	return nil
}

// EachEarlier calls take with each stretch that follows those, once its proof has tied it to the start.
func (b *Reader) EachEarlier(take func(s *ledger.Stretch, proof []merkle.Hash) error) error {
	if err := b.EachOutline(func([]byte) error { return nil }); err != nil {
		return err
	}
	for b.Start != nil && b.isAt(recordEdge) {
		s, closing, err := b.stretch(recordProof)
		if err != nil {
			return err
		}
		own, ofOwn := treeAfter(s)
		whole, ofWhole := treeAfter(b.Start)
		r := entry.NewReader(closing)
		proof := r.Hashes(entry.MaxPathLength + 1)
		if cmp.Or(r.Finish("proof"), ofOwn, ofWhole) != nil ||
			merkle.CheckConsistency(own.Size(), own.Root(), whole.Size(), whole.Root(), proof) != nil {
			return ErrDamaged
		}
		if err := take(s, proof); err != nil {
			return err
		}
	}
	return nil
}

// record returns io.EOF only between records.
func (b *Reader) record() (kind byte, content []byte, err error) {
	var head [3]byte
	if _, err = io.ReadFull(b.in, head[:]); errors.Is(err, io.EOF) {
		return 0, nil, err
	} else if content = make([]byte, binary.BigEndian.Uint16(head[1:])); err == nil {
		_, err = io.ReadFull(b.in, content)
	}
	if err != nil {
		return 0, nil, cmp.Or(unlessEnd(err), ErrDamaged)
	}
	return head[0], content, nil
}

// Each calls take with each batch of the entries after the start. It first checks any earlier history that has not been read.
func (b *Reader) Each(ctx context.Context, take func([][]byte, []*entry.Certificate) error) error {
	if err := b.EachEarlier(func(*ledger.Stretch, []merkle.Hash) error { return ctx.Err() }); err != nil {
		return err
	}
	for ctx.Err() == nil {
		entries, certificates, err := b.batch()
		if err != nil || len(entries) == 0 {
			return err
		}
		if err := take(entries, certificates); err != nil {
			return err
		}
	}
	return ctx.Err()
}

func (b *Reader) batch() (entries [][]byte, certificates []*entry.Certificate, err error) {
	for size := 0; size < BatchBytes; size++ {
		kind, content, err := b.record()
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return nil, nil, err
		}
		if size += len(content); kind == recordEntry {
			entries = append(entries, content)
			continue
		} else if kind == recordEnd { // The order names that root too.
			continue
		}
		r := entry.NewReader(content)
		if certificates = append(certificates, r.Certificate()); kind != recordCertificate || r.Finish("certificate") != nil {
			return nil, nil, ErrDamaged
		}
	}
	return entries, certificates, nil
}

func unlessEnd(err error) error {
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return nil
	}
	return err
}
