package recovery

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"io"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/member/recovery/pool"
	"tidewater.example/tidewater/internal/node/ledger"
	"tidewater.example/tidewater/internal/node/pack"
	"tidewater.example/tidewater/internal/node/state"
	"tidewater.example/tidewater/merkle"
)

// The file of a base is baseHeader and then records. Each is a kind, a length in two big-endian bytes, and that many
// bytes. A certificate comes before the last unit that it covers. The file needs no checksum, since the order names its root.
//
// A base that does not begin at the genesis has a start: the tree's edge, the entries from there to a root entry, and the
// state at that entry. The state's rows follow their empty record, as a snapshot exports them. Then come stretches
// of earlier history. Each is an edge, entries, waypoints, and a proof that the tree at its end is consistent with the start's.
const baseHeader = "tidewater base v1\n"

const (
	recordEntry byte = 1 + iota
	recordCertificate
	recordEdge
	recordState
	recordProof
)

// batchBytes is how much of a base is read at a time.
const batchBytes = 1 << 20

// maxStretchBytes bounds a stretch in the file. One is written with at most a bundle more than batchBytes.
const maxStretchBytes = 16 << 20

// baseWriter writes the file of a base. Flush reports any failure.
type baseWriter struct{ *bufio.Writer }

func newBaseWriter(w io.Writer) baseWriter {
	b := baseWriter{bufio.NewWriterSize(w, batchBytes)}
	_, _ = b.WriteString(baseHeader)
	return b
}

func (b baseWriter) record(kind byte, contents ...[]byte) (err error) {
	for _, content := range contents {
		_, _ = b.Write(binary.BigEndian.AppendUint16([]byte{kind}, uint16(len(content))))
		_, err = b.Write(content) // A failure stays.
	}
	return err
}

func (b baseWriter) stretch(s *ledger.Stretch) {
	_ = b.record(recordEdge, entry.AppendHashes(entry.AppendUint(nil, s.First), s.Edge))
	_ = b.record(recordEntry, s.Entries...)
}

func (b baseWriter) start(from *pool.State) error {
	b.stretch(from.Start)
	if err := cmp.Or(b.record(recordState, nil), from.Rows.Export(b, state.KeyRange{})); err != nil {
		return err
	}
	for s, proof := range from.Earlier(batchBytes) {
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

func (b baseWriter) add(entries [][]byte, certificate *entry.Certificate) error {
	if certificate != nil {
		_ = b.record(recordCertificate, certificate.Append(nil))
	}
	return b.record(recordEntry, entries...)
}

var errBaseDamaged = errors.New("the base is cut short or damaged: get that file again from the member that made the plan")

// Base reads the file of a base, once.
type Base struct {
	in *bufio.Reader
	// start is nil if the base begins at the genesis. Otherwise the state comes next in the file.
	start *ledger.Stretch
}

// OpenBase reads the beginning of a base's file.
func OpenBase(file io.Reader) (*Base, error) {
	b, header := &Base{in: bufio.NewReaderSize(file, batchBytes)}, make([]byte, len(baseHeader))
	if _, err := io.ReadFull(b.in, header); string(header) != baseHeader {
		return nil, cmp.Or(unlessEnd(err), errors.New("this is not the base that 'tidewater recover plan' writes"))
	}
	if !b.atStretch() {
		return b, nil
	}
	start, _, err := b.stretch(recordState)
	if err != nil || len(start.Entries) > 1<<pack.Standard.BundleHeight || len(start.Waypoints) > 0 {
		return nil, cmp.Or(err, errBaseDamaged)
	}
	b.start = start
	return b, nil
}

func (b *Base) atStretch() bool {
	next, _ := b.in.Peek(1) // Reading on reports a failure.
	return bytes.Equal(next, []byte{recordEdge})
}

// stretch reads a stretch, and the record of a given kind that closes it.
func (b *Base) stretch(closedBy byte) (s *ledger.Stretch, closing []byte, err error) {
	_, content, err := b.record()
	r := entry.NewReader(content)
	s = &ledger.Stretch{First: r.Below(entry.MaxExactNumber), Edge: r.Hashes(entry.MaxPathLength)}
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
			err = cmp.Or(err, errBaseDamaged)
		}
	}
	return nil, nil, cmp.Or(unlessEnd(err), errBaseDamaged)
}

// eachEarlier calls take with each stretch that follows the state in the file, once its proof has tied it to the start.
func (b *Base) eachEarlier(take func(s *ledger.Stretch, proof []merkle.Hash) error) error {
	for b.start != nil && b.atStretch() {
		s, closing, err := b.stretch(recordProof)
		if err != nil {
			return err
		}
		r, own, whole := entry.NewReader(closing), newWatchedTree(), newWatchedTree()
		proof := r.Hashes(entry.MaxPathLength + 1)
		if cmp.Or(r.Finish("proof"), own.begin(s), whole.begin(b.start)) != nil ||
			merkle.CheckConsistency(own.Size(), own.Root(), whole.Size(), whole.Root(), proof) != nil {
			return errBaseDamaged
		}
		if err := take(s, proof); err != nil {
			return err
		}
	}
	return nil
}

// record returns io.EOF only between records.
func (b *Base) record() (kind byte, content []byte, err error) {
	var head [3]byte
	if _, err = io.ReadFull(b.in, head[:]); errors.Is(err, io.EOF) {
		return 0, nil, err
	} else if content = make([]byte, binary.BigEndian.Uint16(head[1:])); err == nil {
		_, err = io.ReadFull(b.in, content)
	}
	if err != nil {
		return 0, nil, cmp.Or(unlessEnd(err), errBaseDamaged)
	}
	return head[0], content, nil
}

// each calls take with each batch of the entries after the start. It first checks any earlier history that has not been read.
func (b *Base) each(ctx context.Context, take func([][]byte, []*entry.Certificate) error) error {
	if err := b.eachEarlier(func(*ledger.Stretch, []merkle.Hash) error { return ctx.Err() }); err != nil {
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

func (b *Base) batch() (entries [][]byte, certificates []*entry.Certificate, err error) {
	for size := 0; size < batchBytes; size++ {
		kind, content, err := b.record()
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return nil, nil, err
		}
		if size += len(content); kind == recordEntry {
			entries = append(entries, content)
			continue
		}
		r := entry.NewReader(content)
		if certificates = append(certificates, r.Certificate()); kind != recordCertificate || r.Finish("certificate") != nil {
			return nil, nil, errBaseDamaged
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
