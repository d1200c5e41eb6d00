package store

import (
	"encoding/binary"
	"math/bits"

	"tidewater.example/tidewater/internal/node/disk"
)

// A block is one page, or as many as its only row needs. It begins with a checksum and the length of its list.
const (
	pageBytes = disk.PageBytes
	blockHead = 8
)

func roundUp(n, unit int) int { return (n + unit - 1) / unit * unit }

// sealBlock fills in the head of a block whose list has so many bytes.
func sealBlock(block []byte, length int, place uint64) {
	binary.LittleEndian.PutUint32(block[4:], uint32(length))
	binary.LittleEndian.PutUint32(block, disk.Checksum(place, block[4:]))
}

// blockBytes returns the size that a block's first page claims for it.
func blockBytes(page []byte) int {
	return roundUp(blockHead+int(binary.LittleEndian.Uint32(page[4:])), pageBytes)
}

// unsealBlock returns a block's list, and whether the block is intact.
func unsealBlock(block []byte, place uint64) ([]byte, bool) {
	if blockBytes(block) != len(block) || binary.LittleEndian.Uint32(block) != disk.Checksum(place, block[4:]) {
		return nil, false
	}
	return block[blockHead : blockHead+int(binary.LittleEndian.Uint32(block[4:]))], true
}

// row is a row, or the mark that hides the older ones of its key.
type row struct {
	key, value []byte
	deleted    bool
}

// Blocks and separators are both lists of ascending items. An item is three varints (the length of the prefix that its key
// shares with the one before, the length of the rest, and twice the value's length plus one if deleted), the rest of
// the key, and the value.

const largestItemHead = 2 + 2 + 4

func appendItem(list []byte, r *row, shared int) []byte {
	size := uint64(len(r.value)) << 1
	if r.deleted {
		size |= 1
	}
	if rest := uint64(len(r.key) - shared); uint64(shared)|rest < 0x80 {
		list = append(list, byte(shared), byte(rest))
	} else {
		list = binary.AppendUvarint(binary.AppendUvarint(list, uint64(shared)), rest)
	}
	return append(append(binary.AppendUvarint(list, size), r.key[shared:]...), r.value...)
}

// item says where the parts of an item lie in its list. A malformed one ends past the list.
type item struct{ shared, rest, value, size int }

func (i item) end() int { return i.value + i.size>>1 }

func (i item) deleted() bool { return i.size&1 == 1 }

func itemAt(list []byte, at int) item {
	if b := list[at:]; len(b) >= 4 && b[0]|b[1] < 0x80 {
		if b[2] < 0x80 {
			return item{int(b[0]), at + 3, at + 3 + int(b[1]), int(b[2])}
		} else if b[3] < 0x80 {
			return item{int(b[0]), at + 4, at + 4 + int(b[1]), int(b[2]&0x7f) | int(b[3])<<7}
		}
	}
	var fields [3]int
	for i := range fields {
		n, width := binary.Uvarint(list[at:])
		if width <= 0 || n > 2*MaxValueBytes+1 {
			return item{value: len(list) + 1}
		}
		fields[i], at = int(n), at+width
	}
	return item{fields[0], at, at + fields[1], fields[2]}
}

func commonPrefix(a, b []byte) (n int) {
	limit := min(len(a), len(b))
	for ; n+8 <= limit; n += 8 {
		if x := binary.LittleEndian.Uint64(a[n:]) ^ binary.LittleEndian.Uint64(b[n:]); x != 0 {
			return n + bits.TrailingZeros64(x)/8
		}
	}
	for n < limit && a[n] == b[n] {
		n++
	}
	return n
}

// seek returns how many items are at most key, the last of them, and whether that equals key. The count is negative if
// the list is malformed. It never rebuilds a key: an item that shares more with the one before than key does is still
// smaller, and one that shares less is larger.
func seek(list, key []byte) (count int, last item, equal bool) {
	for at, matched := 0, 0; at < len(list); count++ {
		next := itemAt(list, at)
		if at = next.end(); at > len(list) {
			return -1, item{}, false
		}
		if next.shared < matched {
			break
		}
		if next.shared == matched {
			suffix, rest := list[next.rest:next.value], key[matched:]
			n := commonPrefix(suffix, rest)
			if n == len(suffix) && n == len(rest) {
				return count + 1, next, true
			}
			if n < len(suffix) && (n == len(rest) || suffix[n] > rest[n]) {
				break
			}
			matched += n
		}
		last = next
	}
	return count, last, false
}
