package pack

import (
	"bytes"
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
	tagBytes       = 8       // of the bundle's root, which tie a part to its row in the index
	partHeadBytes  = 4 + 1   // length of the part, codec

	// codecPlain stores a part's contents as they are. Other numbers are for compression.
	codecPlain = 0
)

// partLengths has the bytes of each part of a record, and zeros after the last.
type partLengths [quarters]uint32

func (p partLengths) record() int64 {
	return HeaderBytes + int64(p[0]) + int64(p[1]) + int64(p[2]) + int64(p[3])
}

func (y Layout) appendRecord(b []byte, from *Bundle) (_ []byte, lengths partLengths) {
	start, number, size := len(b), from.First>>y.BundleHeight, 0
	for _, data := range from.Entries {
		size += len(data)
	}
	each := len(from.Entries)
	var roots []merkle.Hash
	if size > heavyBytes {
		each /= quarters
		for i := range quarters {
			roots = append(roots, RootOf(from.Entries[i*each:][:each]))
		}
	}
	b = append(b, make([]byte, HeaderBytes)...)
	for i := range len(from.Entries) / each {
		begun := len(b)
		b = entry.AppendHashes(append(append(b, 0, 0, 0, 0, codecPlain), from.Root[:tagBytes]...), roots)
		if b = entry.AppendBool(b, i == 0 && from.Waypoint != nil); i == 0 && from.Waypoint != nil {
			b = from.Waypoint.Append(b)
		}
		for _, data := range from.Entries[i*each:][:each] {
			b = entry.AppendBytes(b, data)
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
	tag      []byte
	roots    []merkle.Hash // of the quarters, or none
	waypoint *entry.Certificate
	entries  [][]byte
}

// parsePart reads the i-th part of a bundle from the start of b, and returns what follows it.
func (y Layout) parsePart(b []byte, number uint64, i int) (p part, rest []byte, err error) {
	if len(b) < partHeadBytes {
		return p, nil, ErrDamaged
	}
	length := min(int(littleEndian.Uint32(b)), len(b))
	body, ok := disk.Unseal(b[:length], number*quarters+uint64(i))
	if !ok || len(body) < partHeadBytes {
		return p, nil, ErrDamaged
	} else if codec := body[partHeadBytes-1]; codec != codecPlain {
		return p, nil, fmt.Errorf("a bundle has codec %d, so %w", codec, ErrUnknown)
	}
	r := entry.NewReader(body[partHeadBytes:])
	if p.tag, p.roots = r.Take(tagBytes), r.Hashes(quarters); r.Bool() {
		p.waypoint = r.Certificate()
	}
	p.entries = make([][]byte, 1<<y.BundleHeight/max(1, len(p.roots)))
	for i := range p.entries {
		p.entries[i] = r.Bytes(entry.MaxSize)
	}
	if r.Finish("bundle") != nil || len(p.roots)%quarters != 0 {
		return p, nil, ErrDamaged
	}
	return p, b[length:], nil
}

// parseRecord returns a bundle without its root, and the tag by which the caller checks that.
func (y Layout) parseRecord(b []byte, number uint64) (_ *Bundle, tag []byte, err error) {
	h, ok := ParseHeader(b)
	if !ok || h.Number != number || int(h.Length) != len(b) {
		return nil, nil, ErrDamaged
	} else if h.Version != Version {
		return nil, nil, fmt.Errorf("a record has version %d, so %w", h.Version, ErrUnknown)
	}
	p, rest, err := y.parsePart(b[HeaderBytes:], number, 0)
	found := &Bundle{First: number << y.BundleHeight, Waypoint: p.waypoint, Entries: p.entries}
	for i := 1; i < len(p.roots) && err == nil; i++ {
		var next part
		if next, rest, err = y.parsePart(rest, number, i); err == nil && !bytes.Equal(next.tag, p.tag) {
			err = ErrDamaged
		}
		found.Entries = append(found.Entries, next.entries...)
	}
	if err == nil && (len(rest) > 0 || len(found.Entries) != 1<<y.BundleHeight) {
		err = ErrDamaged
	}
	return found, p.tag, err
}

// ParseRecord reads a record that Scan has found, and computes its root.
func (y Layout) ParseRecord(b []byte, number uint64) (*Bundle, error) {
	found, tag, err := y.parseRecord(b, number)
	if err != nil {
		return nil, err
	}
	if found.Root = RootOf(found.Entries); !bytes.HasPrefix(found.Root[:], tag) {
		return nil, ErrDamaged
	}
	return found, nil
}

// hashes returns the hashes within a bundle that the proofs of its i-th part need.
func (p part) hashes(bundle uint64, i int) Hashes {
	h, height := Hashes{}, bits.TrailingZeros(uint(len(p.entries)))
	for k, root := range p.roots {
		h.Join(Subtree{height, bundle>>height + uint64(k)}, root)
	}
	for k, data := range p.entries {
		h.Join(Subtree{0, bundle + uint64(i*len(p.entries)+k)}, merkle.LeafHash(data))
	}
	return h
}
