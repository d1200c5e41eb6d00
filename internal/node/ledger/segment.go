package ledger

import (
	"math/bits"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/node/disk"
	"tidewater.example/tidewater/merkle"
)

// A segment is a fixed range of positions, in two files.
//
// The entries file is a series of records, one for each bundle, in the order in which they arrived.
// The index file has a fixed place for each bundle: a slot that says where its record lies, and then
// the tree nodes that the bundle completes, from its own root up. Every checksum covers where the
// bytes belong. Nodes inside a bundle are computed when they are asked for.
const (
	recordHeaderBytes = 1 + 8 + 4 + disk.ChecksumBytes // format, bundle number, length of the record
	slotBytes         = 8 + 4 + 1 + disk.ChecksumBytes // offset, length, whether it has a waypoint
	nodeBytes         = len(merkle.Hash{}) + disk.ChecksumBytes
)

// layout says where things lie. Bundles go by their number: their first position over their length.
type layout struct{ bundleHeight, segmentHeight int }

func (y layout) bundlesPerSegment() uint64 { return 1 << (y.segmentHeight - y.bundleHeight) }

func (y layout) entriesFile(number uint64) fileKey {
	return fileKey{first: number &^ (y.bundlesPerSegment() - 1) << y.bundleHeight}
}

func (y layout) segmentFile(segment uint64) fileKey {
	return fileKey{first: segment << y.segmentHeight}
}

func (y layout) indexFile(number uint64) fileKey {
	return fileKey{first: y.entriesFile(number).first, index: true}
}

func (y layout) slotOffset(number uint64) int64 {
	within := number & (y.bundlesPerSegment() - 1)
	return int64(within*slotBytes + nodesBefore(within)*uint64(nodeBytes))
}

// nodePlace returns the bundle that completes a node, and the node's offset in that bundle's index file.
func (y layout) nodePlace(level int, index uint64) (number uint64, offset int64) {
	number = (index+1)<<(level-y.bundleHeight) - 1
	return number, y.slotOffset(number) + int64(slotBytes+(level-y.bundleHeight)*nodeBytes)
}

func (y layout) span(number uint64) Span {
	return Span{number << y.bundleHeight, (number + 1) << y.bundleHeight}
}

// nodeName numbers the nodes of the tree from left to right.
func nodeName(level int, index uint64) uint64 { return (2*index+1)<<level - 1 }

func appendNode(b []byte, level int, index uint64, hash merkle.Hash) []byte {
	return disk.Seal(append(b, hash[:]...), len(b), nodeName(level, index))
}

// appendNodes appends the nodes that a bundle completes, from its own root up.
func (y layout) appendNodes(b []byte, number uint64, from *bundle) []byte {
	stored := from.nodes[len(from.nodes)-1-bits.TrailingZeros64(number+1):]
	for above, hash := range stored {
		b = appendNode(b, y.bundleHeight+above, number>>above, hash)
	}
	return b
}

// slot says where a bundle's record lies.
type slot struct {
	offset   int64
	length   uint32
	waypoint bool
}

func (s slot) end() int64 { return s.offset + int64(s.length) }

func (s slot) append(b []byte, number uint64) []byte {
	start := len(b)
	b = littleEndian.AppendUint32(littleEndian.AppendUint64(b, uint64(s.offset)), s.length)
	return disk.Seal(entry.AppendBool(b, s.waypoint), start, number)
}

func parseSlot(sealed []byte, number uint64) (slot, error) {
	b, ok := disk.Unseal(sealed, number)
	if !ok {
		return slot{}, errDamaged
	}
	return slot{offset: int64(littleEndian.Uint64(b)), length: littleEndian.Uint32(b[8:]), waypoint: b[12] == 1}, nil
}

// record is a bundle as the archive returns it.
type record struct {
	number   uint64
	waypoint *entry.Certificate
	entries  [][]byte
}

func (r record) append(b []byte) []byte {
	start := len(b)
	b = append(b, make([]byte, recordHeaderBytes)...)
	b = disk.Seal(appendEntries(appendOptional(b, r.waypoint), r.entries), start+recordHeaderBytes, r.number)
	header := littleEndian.AppendUint64(append(b[:start], format), r.number)
	disk.Seal(littleEndian.AppendUint32(header, uint32(len(b)-start)), start, 0) // in place
	return b
}

func parseRecordHeader(sealed []byte) (number uint64, length uint32, ok bool) {
	b, ok := disk.Unseal(sealed, 0)
	if !ok || b[0] != format {
		return 0, 0, false
	}
	number, length = littleEndian.Uint64(b[1:]), littleEndian.Uint32(b[9:])
	return number, length, length > recordHeaderBytes
}

func (y layout) parseRecord(b []byte, number uint64) (*record, error) {
	if len(b) < recordHeaderBytes {
		return nil, errDamaged
	}
	named, _, intact := parseRecordHeader(b[:recordHeaderBytes])
	body, ok := disk.Unseal(b[recordHeaderBytes:], number)
	r := entry.NewReader(body)
	parsed := &record{number: number, waypoint: readOptional(&r), entries: readEntries(&r)}
	if !intact || named != number || !ok || r.Finish("bundle") != nil || len(parsed.entries) != 1<<y.bundleHeight {
		return nil, errDamaged
	}
	return parsed, nil
}
