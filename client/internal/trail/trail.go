// Package trail keeps a few of the checkpoints that a client has verified, the fewer the older they are. After a recovery,
// the newest one that the new nodes can prove shows up to where the client has read the history that was kept.
package trail

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"hash/crc32"
	"math/bits"
	"slices"

	"tidewater.example/tidewater/merkle"
)

// Trail is checkpoints in order of size.
type Trail []merkle.Prefix

// Length is how many checkpoints a trail keeps before it thins them. Thinning leaves more only past 2^30 entries.
const Length = 256

// Newest returns the largest checkpoint, or zero.
func (t Trail) Newest() merkle.Prefix {
	if len(t) == 0 {
		return merkle.Prefix{}
	}
	return t[len(t)-1]
}

// Merge returns a new trail with the checkpoints of some others. If those are too many, it keeps one in each block of
// positions. A block is at most an eighth as long as its distance from the newest checkpoint.
func Merge(trails ...Trail) Trail {
	all := slices.Concat(trails...)
	slices.SortFunc(all, func(a, b merkle.Prefix) int {
		return cmp.Or(cmp.Compare(a.Size, b.Size), bytes.Compare(a.Root[:], b.Root[:]))
	})
	if all = slices.Compact(all); len(all) <= Length {
		return all
	}
	newest := all.Newest().Size
	return slices.CompactFunc(all, func(a, b merkle.Prefix) bool {
		shift := max(bits.Len64(newest-max(a.Size, b.Size))-4, 0)
		return a.Size>>shift == b.Size>>shift
	})
}

// A record is a size in 8 bytes, a root, and the CRC-32 of both. Each stands alone, so a file that is torn, or that two
// programs have written at once, still gives only checkpoints that were verified.
const recordBytes = 8 + len(merkle.Hash{}) + 4

// Encode returns the trail's records.
func (t Trail) Encode() (file []byte) {
	for _, c := range t {
		start := len(file)
		file = append(binary.BigEndian.AppendUint64(file, c.Size), c.Root[:]...)
		file = binary.BigEndian.AppendUint32(file, crc32.ChecksumIEEE(file[start:]))
	}
	return file
}

// Decode returns the sound records of a file.
func Decode(file []byte) (t Trail) {
	for record := range slices.Chunk(file, recordBytes) {
		const sum = recordBytes - 4
		if len(record) == recordBytes && crc32.ChecksumIEEE(record[:sum]) == binary.BigEndian.Uint32(record[sum:]) {
			t = append(t, merkle.Prefix{Size: binary.BigEndian.Uint64(record), Root: merkle.Hash(record[8:sum])})
		}
	}
	return Merge(t)
}
