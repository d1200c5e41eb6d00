package store

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"sync"

	"github.com/FastFilter/xorfilter"
	"github.com/dchest/siphash"
)

// secret keys the hash of all filters of a store. Members choose keys, and must not be able to pick ones that collide.
type secret [2]uint64

func (s secret) hash(key []byte) uint64 { return siphash.Hash(s[0], s[1], key) }

// filter tells which keys a table may have. The zero filter admits every key.
//
// Old runs hold nearly all keys, so they have the smallest kind, a binary fuse filter: 9 bits a key, three cache misses
// a probe, and wrong about one absent key in 256. Young runs are many, are probed by every look-up and are soon
// rewritten, so they have the quickest, a blocked Bloom filter: 20 bits, one miss, and wrong about one in 4,000.
type filter struct {
	bloom []byte
	fuse  xorfilter.BinaryFuse[uint8]
}

func (f *filter) admits(hash uint64) bool {
	if f.bloom == nil {
		return f.fuse.Fingerprints == nil || f.fuse.Contains(hash)
	}
	line, picks := bloomLine(f.bloom, hash)
	all := byte(1)
	for word := 0; word < lineBytes; word, picks = word+8, picks<<6 {
		all &= line[word+int(picks>>61)] >> (picks >> 58 & 7)
	}
	return all == 1
}

const (
	lineBytes   = 64
	keysPerLine = 25
	// filterTail ends a filter: a fuse filter's seed, segment length and segment count, or zeros for a Bloom filter.
	filterTail = 16
)

// bloomLine returns a key's cache line. Each six bits of picks, from the top, choose a bit in one of its eight words.
func bloomLine(bloom []byte, hash uint64) (line *[lineBytes]byte, picks uint64) {
	number, _ := bits.Mul64(hash, uint64(len(bloom)/lineBytes))
	return (*[lineBytes]byte)(bloom[number*lineBytes:]), hash * 0x9e3779b97f4a7c15
}

func appendBloomFilter(b []byte, hashes []uint64) []byte {
	start, size := len(b), (len(hashes)/keysPerLine+1)*lineBytes
	b = append(b, make([]byte, size+filterTail)...)
	for _, hash := range hashes {
		line, picks := bloomLine(b[start:start+size], hash)
		for word := 0; word < lineBytes; word, picks = word+8, picks<<6 {
			line[word+int(picks>>61)] |= 1 << (picks >> 58 & 7)
		}
	}
	return b
}

var fuseBuilders = sync.Pool{New: func() any { return new(xorfilter.BinaryFuseBuilder) }}

// appendFuseFilter may reorder the hashes.
func appendFuseFilter(b []byte, hashes []uint64) ([]byte, error) {
	builder := fuseBuilders.Get().(*xorfilter.BinaryFuseBuilder)
	defer fuseBuilders.Put(builder)
	f, err := xorfilter.BuildBinaryFuse[uint8](builder, hashes)
	b = binary.LittleEndian.AppendUint64(append(b, f.Fingerprints...), f.Seed)
	return binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(b, f.SegmentLength), f.SegmentCount), err
}

// parseFilter returns a filter that uses the bytes in place.
func parseFilter(b []byte) (f filter, ok bool) {
	if len(b) <= filterTail {
		return f, false
	}
	body, tail := b[:len(b)-filterTail], b[len(b)-filterTail:]
	if slices.Max(tail) == 0 {
		return filter{bloom: body}, len(body)%lineBytes == 0
	}
	length, count := binary.LittleEndian.Uint32(tail[8:]), binary.LittleEndian.Uint32(tail[12:])
	return filter{fuse: xorfilter.BinaryFuse[uint8]{
		Seed: binary.LittleEndian.Uint64(tail), SegmentLength: length, SegmentLengthMask: length - 1, SegmentCount: count,
		SegmentCountLength: count * length, Fingerprints: body,
	}}, count > 0 && bits.OnesCount32(length) == 1 && (uint64(count)+2)*uint64(length) == uint64(len(body))
}
