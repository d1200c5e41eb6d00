package recovery

import (
	"bufio"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"io"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/node/state"
)

// The file of a base is baseHeader and then records. Each is a kind, a length in two big-endian bytes, and that many
// bytes. A certificate comes before the last unit that it covers. The file needs no checksum, since the order names its root.
const baseHeader = "tidewater base v1\n"

const (
	recordEntry byte = 1 + iota
	recordCertificate
)

// batchBytes is how much of a base is read at a time.
const batchBytes = 1 << 20

// baseWriter writes the file of a base. Flush reports any failure.
type baseWriter struct{ *bufio.Writer }

func newBaseWriter(w io.Writer) baseWriter {
	b := baseWriter{bufio.NewWriterSize(w, batchBytes)}
	_, _ = b.WriteString(baseHeader)
	return b
}

func (b baseWriter) add(unit *state.Unit, certificate *entry.Certificate) (err error) {
	record := func(kind byte, content []byte) {
		_, _ = b.Write(binary.BigEndian.AppendUint16([]byte{kind}, uint16(len(content))))
		_, err = b.Write(content) // A failure stays.
	}
	if certificate != nil {
		record(recordCertificate, certificate.Append(nil))
	}
	for _, e := range unit.Entries {
		record(recordEntry, e)
	}
	return err
}

var errBaseDamaged = errors.New("the base is cut short or damaged: get that file again from the member that made the plan")

// readBase calls take with each batch of a base's file.
func readBase(ctx context.Context, file io.Reader, take func([][]byte, []*entry.Certificate) error) error {
	in, header := bufio.NewReaderSize(file, batchBytes), make([]byte, len(baseHeader))
	if _, err := io.ReadFull(in, header); string(header) != baseHeader {
		return cmp.Or(unlessEnd(err), errors.New("this is not the base that 'tidewater recover plan' writes"))
	}
	for ctx.Err() == nil {
		entries, certificates, err := readBatch(in)
		if err != nil || len(entries) == 0 {
			return err
		}
		if err := take(entries, certificates); err != nil {
			return err
		}
	}
	return ctx.Err()
}

func readBatch(in *bufio.Reader) (entries [][]byte, certificates []*entry.Certificate, err error) {
	var head [3]byte
	for size := 0; size < batchBytes; {
		if _, err := io.ReadFull(in, head[:]); errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return nil, nil, cmp.Or(unlessEnd(err), errBaseDamaged)
		}
		content := make([]byte, binary.BigEndian.Uint16(head[1:]))
		if _, err := io.ReadFull(in, content); err != nil {
			return nil, nil, cmp.Or(unlessEnd(err), errBaseDamaged)
		}
		if size += len(head) + len(content); head[0] == recordEntry {
			entries = append(entries, content)
			continue
		}
		r := entry.NewReader(content)
		if certificates = append(certificates, r.Certificate()); head[0] != recordCertificate || r.Finish("certificate") != nil {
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
