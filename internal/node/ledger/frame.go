package ledger

import (
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/node/disk"
)

// frame is what one Write adds to the log.
//
// Frames form a chain, in which each one's entries follow those of the frame that it names as
// previous. That is the frame before it, except after a truncation: then it skips the frames that
// held discarded entries and repeats what survives of them, so that they can be erased.
type frame struct {
	sequence    uint64
	previous    uint64
	hardState   hardState
	certificate *entry.Certificate // nil if the chain before it has the newest
	first       uint64
	entries     [][]byte

	run blockRun
}

// blockRun is a run of blocks in a log file.
type blockRun struct {
	file           *logFile
	offset, length int64
}

func (f *frame) end() uint64 { return f.first + uint64(len(f.entries)) }

func (f *frame) appendPayload(b []byte) []byte {
	b = appendOptional(f.hardState.append(entry.AppendUint(b, f.previous)), f.certificate)
	return appendEntries(entry.AppendUint(b, f.first), f.entries)
}

func (f *frame) blocks(blockBytes int) []byte {
	return appendBlocks(nil, blockBytes, f.sequence, f.appendPayload(nil))
}

// isIn tells whether blocks are this frame's, and intact.
func (f *frame) isIn(blocks []byte, blockBytes int) bool {
	for index := range len(blocks) / blockBytes {
		if b, ok := parseBlock(blocks[index*blockBytes:][:blockBytes]); !ok || b.sequence != f.sequence || int(b.index) != index {
			return false
		}
	}
	return true
}

// parseFrame ignores the padding that follows the payload.
func parseFrame(sequence uint64, payload []byte) (*frame, error) {
	r := entry.NewReader(payload)
	f := &frame{
		sequence: sequence, previous: r.Below(sequence), hardState: readHardState(&r), certificate: readOptional(&r),
		first: r.Uint(), entries: readEntries(&r),
	}
	r.Rest()
	return f, r.Finish("log frame")
}

// A frame is cut into blocks, each with a header and a checksum. So a write never touches a block
// that an earlier sync made durable, what is left of a file's earlier use is told apart by its
// sequence, and no member's bytes can lie where a header is looked for.
const (
	blockHeaderBytes = 1 + 8 + 4 + 4 // format, sequence, index, count
	blockOverhead    = blockHeaderBytes + disk.ChecksumBytes
)

// block is one piece of a frame.
type block struct {
	sequence     uint64
	index, count uint32
	payload      []byte
}

func appendBlocks(b []byte, blockBytes int, sequence uint64, payload []byte) []byte {
	room := blockBytes - blockOverhead
	count := (len(payload) + room - 1) / room
	for index := range count {
		start, piece := len(b), payload[index*room:min((index+1)*room, len(payload))]
		b = littleEndian.AppendUint64(append(b, format), sequence)
		b = littleEndian.AppendUint32(littleEndian.AppendUint32(b, uint32(index)), uint32(count))
		b = append(append(b, piece...), make([]byte, room-len(piece))...)
		b = disk.Seal(b, start, 0)
	}
	return b
}

// parseBlock needs no check of the format: the base, which is read first, has the same.
func parseBlock(sealed []byte) (block, bool) {
	b, ok := disk.Unseal(sealed, 0)
	if !ok {
		return block{}, false
	}
	return block{
		sequence: littleEndian.Uint64(b[1:]), index: littleEndian.Uint32(b[9:]), count: littleEndian.Uint32(b[13:]),
		payload: b[blockHeaderBytes:],
	}, true
}
