package braid

import (
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"
)

// On a braid that compresses, each lane but the first is a run of segments. A segment is two bytes, which hold its length and
// whether it is compressed, and then a part of the lane's frames, as it is or as one frame of Zstandard. Segments do not
// refer to each other, so an idle link holds no memory for them. See journal/decisions/compression-between-regions.md.

const (
	compressedFlag  = 1 << 15
	maxSegmentBytes = compressedFlag - 1
	// Less than this fits in one packet anyway, and costs most for each byte.
	leastCompressed = 1 << 10
)

// These fail only on options that make no sense.
var (
	encoders = sync.Pool{New: func() any {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1),
			zstd.WithEncoderCRC(false), zstd.WithWindowSize(2*compressedFlag))
		return encoder
	}}
	decoder = sync.OnceValue(func() *zstd.Decoder {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(2*compressedFlag))
		return decoder
	})
)

// Compress has the braid compress its lanes. Both ends must call it or neither, before anything else.
func (b *Braid) Compress() { b.compresses = true }

func (b *Braid) segmented(lane int) bool { return b.compresses && lane > 0 }

// appendSegment takes at most maxSegmentBytes.
func appendSegment(b, part []byte) []byte {
	if len(part) >= leastCompressed {
		encoder := encoders.Get().(*zstd.Encoder)
		defer encoders.Put(encoder)
		longer := encoder.EncodeAll(part, append(b, 0, 0))
		if size := len(longer) - len(b) - lengthSize; size < len(part) {
			binary.BigEndian.PutUint16(longer[len(b):], uint16(compressedFlag|size))
			return longer
		}
	}
	return append(binary.BigEndian.AppendUint16(b, uint16(len(part))), part...)
}

// segmentReader reads what segments hold.
type segmentReader struct {
	in                   io.Reader
	segment, plain, rest []byte
}

func (r *segmentReader) Read(p []byte) (int, error) {
	for len(r.rest) == 0 {
		if err := r.next(); err != nil {
			return 0, err
		}
	}
	n := copy(p, r.rest)
	r.rest = r.rest[n:]
	return n, nil
}

func (r *segmentReader) next() (err error) {
	if err := r.fill(lengthSize); err != nil {
		return err
	}
	header := binary.BigEndian.Uint16(r.segment)
	if err := r.fill(int(header &^ compressedFlag)); err != nil {
		return err
	}
	if header&compressedFlag == 0 {
		r.rest = r.segment
		return nil
	}
	if r.plain, err = decoder().DecodeAll(r.segment, r.plain[:0]); err != nil {
		return fmt.Errorf("%w: %w", errMalformed, err)
	}
	r.rest = r.plain
	return nil
}

func (r *segmentReader) fill(size int) error {
	r.segment = slices.Grow(r.segment[:0], size)[:size]
	_, err := io.ReadFull(r.in, r.segment)
	return err
}
