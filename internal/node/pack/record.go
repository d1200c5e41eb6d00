package pack

import (
	"fmt"
	"math/bits"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/node/disk"
	"tidewater.example/tidewater/merkle"
)

// A record is a header and then its bundle in one part. A heavy bundle is in four parts, each with the roots
// of all four, so that the proof of one entry never needs more than a quarter of the largest bundle.
const (
	// HeaderBytes is the length of a record's header: version, bundle number, length of the record, checksum.
	HeaderBytes = 1 + 8 + 4 + disk.ChecksumBytes

	quarters       = 4
	heavyBytes     = 512 << 10
	maxRecordBytes = 4 << 20 // a bundle of the largest entries takes half of this
	partHeadBytes  = 4 + 1   // length of the part, codec

	// The codec says how a part stores its entries.
	codecPlain   = 0
	codecCompact = 1
)

// partLengths has the bytes of each part of a record, and zeros after the last.
type partLengths [quarters]uint32

func (p partLengths) record() int64 {
	return HeaderBytes + int64(p[0]) + int64(p[1]) + int64(p[2]) + int64(p[3])
}

func (w *Writer) appendRecord(b []byte, from *Bundle) (_ []byte, lengths partLengths) {
	start, number, size := len(b), from.First>>w.layout.BundleHeight, 0
	for _, data := range from.Entries {
		size += len(data)
	}
	each, before := len(from.Entries), merkle.Nodes(w.edge)
	var roots []merkle.Hash
	if size > heavyBytes {
		each, before = each/quarters, nil
		for i := range quarters {
			roots = append(roots, RootOf(from.Entries[i*each:][:each]))
		}
	}
	b = append(b, make([]byte, HeaderBytes)...)
	for i := range len(from.Entries) / each {
		begun := len(b)
		b = entry.AppendHashes(append(append(b, 0, 0, 0, 0, codecCompact), from.Root[:]...), roots)
		if b = entry.AppendBool(b, i == 0 && from.Waypoint != nil); i == 0 && from.Waypoint != nil {
			b = from.Waypoint.Append(b)
		}
		entries := from.Entries[i*each:][:each]
		var compact bool
		if b, compact = w.splitter.append(b, entries, from.First, before); !compact {
			b[begun+partHeadBytes-1] = codecPlain
			for _, data := range entries {
				b = entry.AppendBytes(b, data)
			}
		}
		lengths[i] = uint32(len(b) - begun + disk.ChecksumBytes)
		littleEndian.PutUint32(b[begun:], lengths[i])
		b = disk.Seal(b, begun, number*quarters+uint64(i))
	}
	header := littleEndian.AppendUint64(append(b[:start], Version), number)
	disk.Seal(littleEndian.AppendUint32(header, uint32(len(b)-start)), start, 0) // in place
	return b, lengths
}

// Header begins a record, so that records can be found without an index.
type Header struct {
	Version byte
	Number  uint64 // the bundle's first position over its length
	Length  uint32 // of the whole record
}

// ParseHeader tells whether some bytes begin with an intact header.
func ParseHeader(b []byte) (h Header, ok bool) {
	if b, ok = disk.Unseal(b[:min(len(b), HeaderBytes)], 0); !ok || len(b) < HeaderBytes-disk.ChecksumBytes {
		return h, false
	}
	h = Header{Version: b[0], Number: littleEndian.Uint64(b[1:]), Length: littleEndian.Uint32(b[9:])}
	return h, HeaderBytes < h.Length && h.Length <= maxRecordBytes && h.Number < 1<<56
}

// part is a bundle, or a quarter of one.
type part struct {
	root     merkle.Hash   // of the bundle
	roots    []merkle.Hash // of the quarters, or none
	waypoint *entry.Certificate
	codec    byte
	encoded  []byte // its entries
}

// parsePart reads the i-th part of a bundle from the start of b, and returns what follows it.
func parsePart(b []byte, number uint64, i int) (p part, rest []byte, err error) {
	if len(b) < partHeadBytes {
		return p, nil, ErrDamaged
	}
	length := min(int(littleEndian.Uint32(b)), len(b))
	body, ok := disk.Unseal(b[:length], number*quarters+uint64(i))
	if !ok || len(body) < partHeadBytes {
		return p, nil, ErrDamaged
	} else if p.codec = body[partHeadBytes-1]; p.codec > codecCompact {
		return p, nil, fmt.Errorf("a bundle has codec %d, so %w", p.codec, ErrUnknown)
	}
	r := entry.NewReader(body[partHeadBytes:])
	if p.root, p.roots = r.Hash(), r.Hashes(quarters); r.Bool() {
		p.waypoint = r.Certificate()
	}
	if p.encoded = r.Rest(); r.Err() != nil || len(p.roots)%quarters != 0 {
		return p, nil, ErrDamaged
	}
	return p, b[length:], nil
}

// decode returns the entries of a part of a bundle, given the tree's edge before the bundle. If that is nil,
// there may be none.
func (y Layout) decode(p part, number uint64, before merkle.Nodes) ([][]byte, error) {
	count := 1 << y.BundleHeight / max(1, len(p.roots))
	if p.codec == codecCompact {
		return parseCompact(p.encoded, count, number<<y.BundleHeight, before)
	}
	r, entries := entry.NewReader(p.encoded), make([][]byte, count)
	for i := range entries {
		entries[i] = r.Bytes(entry.MaxSize)
	}
	if r.Finish("bundle") != nil {
		return nil, ErrDamaged
	}
	return entries, nil
}

// parseParts checks a record's checksums, and returns its parts.
func parseParts(b []byte, number uint64) (parts []part, err error) {
	h, ok := ParseHeader(b)
	if !ok || h.Number != number || int(h.Length) != len(b) {
		return nil, ErrDamaged
	} else if h.Version != Version {
		return nil, fmt.Errorf("a record has version %d, so %w", h.Version, ErrUnknown)
	}
	for b = b[HeaderBytes:]; len(parts) == 0 || len(parts) < len(parts[0].roots); {
		var p part
		if p, b, err = parsePart(b, number, len(parts)); err != nil {
			return nil, err
		} else if parts = append(parts, p); p.root != parts[0].root || len(p.roots) != len(parts[0].roots) {
			return nil, ErrDamaged
		}
	}
	if len(b) > 0 {
		return nil, ErrDamaged
	}
	return parts, nil
}

// bundleOf returns the bundle in some parts, with the root that they claim.
func (y Layout) bundleOf(parts []part, number uint64, before merkle.Nodes) (*Bundle, error) {
	entries, err := y.decode(parts[0], number, before)
	for i := 1; i < len(parts) && err == nil; i++ {
		var more [][]byte
		more, err = y.decode(parts[i], number, before)
		entries = append(entries, more...)
	}
	if err != nil {
		return nil, err
	}
	return &Bundle{First: number << y.BundleHeight, Root: parts[0].root, Waypoint: parts[0].waypoint, Entries: entries}, nil
}

// ParseRecord reads a record that Scan has found, given the tree's edge before it, and checks that its entries have
// its root. The edge may be nil. A bundle that needs it then has no entries, and only claims its root.
func (y Layout) ParseRecord(b []byte, number uint64, before merkle.Nodes) (*Bundle, error) {
	parts, err := parseParts(b, number)
	if err != nil {
		return nil, err
	}
	found, err := y.bundleOf(parts, number, before)
	if err == nil && found.Entries != nil && (len(found.Entries) != 1<<y.BundleHeight || RootOf(found.Entries) != found.Root) {
		return nil, ErrDamaged
	}
	return found, err
}

// hashes returns the hashes within a bundle that the proofs of its i-th part need, given that part's entries.
func (p part) hashes(bundle uint64, i int, entries [][]byte) Hashes {
	h, height := Hashes{}, bits.TrailingZeros(uint(len(entries)))
	for k, root := range p.roots {
		h.Join(Subtree{height, bundle>>height + uint64(k)}, root)
	}
	for k, data := range entries {
		h.Join(Subtree{0, bundle + uint64(i*len(entries)+k)}, merkle.LeafHash(data))
	}
	return h
}
