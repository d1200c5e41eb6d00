package store

import (
	"encoding/binary"
	"math/bits"
	"sync"
	"unsafe"

	"github.com/FastFilter/xorfilter"
	"github.com/dchest/siphash"
)

// secret keys the hash of all filters of a store. Members choose keys, and must not be able to pick ones that collide.
type secret [2]uint64

func (s secret) hash(key []byte) uint64 { return siphash.Hash(s[0], s[1], key) }

// filter is a binary fuse filter. A narrow one admits one absent key in 256, and a wide one, at twice the size, one in
// 65,536. The zero filter admits every key.
type filter struct {
	narrow xorfilter.BinaryFuse[uint8]
	wide   xorfilter.BinaryFuse[uint16]
}

func (f *filter) admits(hash uint64) bool {
	if f.narrow.Fingerprints != nil {
		return f.narrow.Contains(hash)
	}
	return f.wide.Fingerprints == nil || f.wide.Contains(hash)
}

const filterHead = 16

var filterBuilders = sync.Pool{New: func() any { return new(xorfilter.BinaryFuseBuilder) }}

// appendFilter appends the filter of some hashes, which it may reorder.
func appendFilter[T uint8 | uint16](b []byte, hashes []uint64) ([]byte, error) {
	builder := filterBuilders.Get().(*xorfilter.BinaryFuseBuilder)
	defer filterBuilders.Put(builder)
	f, err := xorfilter.BuildBinaryFuse[T](builder, hashes)
	if err != nil {
		return nil, err
	}
	b = binary.LittleEndian.AppendUint64(b, f.Seed)
	b = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(b, f.SegmentLength), f.SegmentCount)
	return binary.Append(b, binary.LittleEndian, f.Fingerprints)
}

// parseFilter returns a filter that uses the bytes in place, as a little-endian processor can.
func parseFilter(b []byte) (f filter, ok bool) {
	if f.narrow, ok = parseFuse[uint8](b); !ok {
		f.wide, ok = parseFuse[uint16](b)
	}
	return f, ok
}

func parseFuse[T uint8 | uint16](b []byte) (f xorfilter.BinaryFuse[T], ok bool) {
	if len(b) <= filterHead {
		return f, false
	}
	length, count := binary.LittleEndian.Uint32(b[8:]), binary.LittleEndian.Uint32(b[12:])
	slots := (uint64(count) + 2) * uint64(length)
	if count == 0 || bits.OnesCount32(length) != 1 || slots > 1<<31 || slots*uint64(unsafe.Sizeof(T(0))) != uint64(len(b)-filterHead) {
		return f, false
	}
	return xorfilter.BinaryFuse[T]{
		Seed: binary.LittleEndian.Uint64(b), SegmentLength: length, SegmentLengthMask: length - 1, SegmentCount: count,
		SegmentCountLength: count * length, Fingerprints: unsafe.Slice((*T)(unsafe.Pointer(&b[filterHead])), slots),
	}, true
}
