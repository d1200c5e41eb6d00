package store

import (
	"encoding/binary"
	"math/bits"
	"unsafe"
)

// bloom is a blocked Bloom filter. A key sets one bit in each word of one line, so it costs one miss of the processor's
// cache, and is several times quicker to build than a fuse filter. It admits one absent key in about 4,000.
type bloom []bloomLine

type bloomLine [lineBytes]byte

const (
	lineBytes   = 64
	keysPerLine = 25
)

func (f bloom) line(hash uint64) *bloomLine {
	number, _ := bits.Mul64(hash, uint64(len(f)))
	return &f[number]
}

func (l *bloomLine) word(i int) uint64 { return binary.LittleEndian.Uint64(l[8*i:]) }

func (f bloom) add(hash uint64) {
	l := f.line(hash)
	for i := range lineBytes / 8 {
		binary.LittleEndian.PutUint64(l[8*i:], l.word(i)|1<<(hash%64))
		hash /= 64
	}
}

// admits tests four bits at a time, since a branch for each would mostly be guessed wrong.
func (f bloom) admits(hash uint64) bool {
	l := f.line(hash)
	return l.word(0)>>(hash%64)&(l.word(1)>>(hash>>6%64))&(l.word(2)>>(hash>>12%64))&(l.word(3)>>(hash>>18%64))&1 == 1 &&
		l.word(4)>>(hash>>24%64)&(l.word(5)>>(hash>>30%64))&(l.word(6)>>(hash>>36%64))&(l.word(7)>>(hash>>42%64))&1 == 1
}

// appendBloom appends the filter of some hashes to bytes that begin at a page. Its head is zeros but for the number of lines.
func appendBloom(b []byte, hashes []uint64) []byte {
	size := (1 + len(hashes)/keysPerLine) * lineBytes
	b = binary.LittleEndian.AppendUint32(append(b, make([]byte, filterHead-4)...), uint32(size/lineBytes))
	b = append(padded(b, lineBytes), make([]byte, size)...)
	f := bloomIn(b[len(b)-size:])
	for _, hash := range hashes {
		f.add(hash)
	}
	return b
}

func parseBloom(b []byte) (f bloom, ok bool) {
	if len(b) < filterHead || [filterHead - 4]byte(b) != [filterHead - 4]byte{} {
		return nil, false
	}
	size := lineBytes * int64(binary.LittleEndian.Uint32(b[filterHead-4:]))
	if padding := int64(len(b)-filterHead) - size; size == 0 || padding < 0 || padding >= lineBytes {
		return nil, false
	}
	return bloomIn(b[len(b)-int(size):]), true
}

func bloomIn(lines []byte) bloom { return unsafe.Slice((*bloomLine)(lines), len(lines)/lineBytes) }
