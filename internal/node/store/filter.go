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

// filter is of one of three kinds. Young runs have Bloom filters. Older ones have narrow binary fuse filters, which take half
// the memory and admit one absent key in 256. Wide ones are only read: earlier releases gave them to young runs.
// The zero filter admits every key.
type filter struct {
	bloom  bloom
	narrow xorfilter.BinaryFuse[uint8]
	wide   xorfilter.BinaryFuse[uint16]
}

func (f *filter) admits(hash uint64) bool {
	if f.bloom != nil {
		return f.bloom.admits(hash)
	} else if f.narrow.Fingerprints != nil {
		return f.narrow.Contains(hash)
	}
	return f.wide.Fingerprints == nil || f.wide.Contains(hash)
}

// appendSlots appends the places that admits will read, so that a caller can fetch many ahead. It repeats the
// library's arithmetic, which the format fixes. A mistake here would cost only time.
func (f *filter) appendSlots(slots []*byte, hash uint64) []*byte {
	if f.bloom != nil {
		return append(slots, &f.bloom.line(hash)[0])
	} else if f.narrow.Fingerprints != nil {
		return appendFuseSlots(slots, &f.narrow, hash)
	} else if f.wide.Fingerprints != nil {
		return appendFuseSlots(slots, &f.wide, hash)
	}
	return slots
}

func appendFuseSlots[T uint8 | uint16](slots []*byte, f *xorfilter.BinaryFuse[T], hash uint64) []*byte {
	hash += f.Seed
	hash = (hash ^ hash>>33) * 0xff51afd7ed558ccd
	hash = (hash ^ hash>>33) * 0xc4ceb9fe1a85ec53
	hash ^= hash >> 33
	high, _ := bits.Mul64(hash, uint64(f.SegmentCountLength))
	first := uint32(high)
	second, third := (first+f.SegmentLength)^uint32(hash>>18)&f.SegmentLengthMask, (first+2*f.SegmentLength)^uint32(hash)&f.SegmentLengthMask
	return append(slots, (*byte)(unsafe.Pointer(&f.Fingerprints[first])), (*byte)(unsafe.Pointer(&f.Fingerprints[second])),
		(*byte)(unsafe.Pointer(&f.Fingerprints[third])))
}

// touch reads some bytes. In a loop this short the processor waits for many misses together.
//
//go:noinline
func touch(slots []*byte) (sum byte) {
	for _, slot := range slots {
		sum += *slot
	}
	return sum
}

const filterHead = 16

var filterBuilders = sync.Pool{New: func() any { return new(xorfilter.BinaryFuseBuilder) }}

// appendFuse appends the narrow filter of some hashes, which it may reorder.
func appendFuse(b []byte, hashes []uint64) ([]byte, error) {
	builder := filterBuilders.Get().(*xorfilter.BinaryFuseBuilder)
	defer filterBuilders.Put(builder)
	f, err := xorfilter.BuildBinaryFuse[uint8](builder, hashes)
	if err != nil {
		return nil, err
	}
	b = binary.LittleEndian.AppendUint64(b, f.Seed)
	b = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(b, f.SegmentLength), f.SegmentCount)
	return append(b, f.Fingerprints...), nil
}

// parseFilter returns a filter that uses the bytes in place, as a little-endian processor can.
func parseFilter(b []byte) (f filter, ok bool) {
	if f.bloom, ok = parseBloom(b); ok {
		return f, true
	}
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
