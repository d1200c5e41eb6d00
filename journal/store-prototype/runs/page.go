package runs

import (
	"encoding/binary"
	"math/bits"

	"tidewater.example/tidewater/journal/store-prototype/kv"
)

// Pages and fences are both lists of ascending entries. An entry is the length of the prefix that its key shares
// with the one before, the length of the rest, a varint of the value's length and the class, the rest, and the value.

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

const largestEntryHead = 4

func appendEntry(list []byte, row kv.Row, shared int) []byte {
	list = binary.AppendUvarint(append(list, byte(shared), byte(len(row.Key)-shared)), uint64(len(row.Value))<<2|uint64(row.Class))
	return append(append(list, row.Key[shared:]...), row.Value...)
}

// entryAt returns where the parts of an entry lie.
func entryAt(list []byte, at int) (key, value, end int, class kv.Class) {
	key, head := at+3, int(list[at+2])
	if head >= 0x80 {
		key, head = at+4, head&0x7f|int(list[at+3])<<7
	}
	value = key + int(list[at+1])
	return key, value, value + head>>2, kv.Class(head & 3)
}

// seek returns how many entries are at most key, and the value of one that equals it. It never rebuilds a key:
// an entry that shares more with the one before than key does is still smaller, and one that shares less is larger.
func seek(list, key []byte) (count int, found []byte) {
	for at, matched := 0, 0; at < len(list); count++ {
		shared := int(list[at])
		start, value, end, _ := entryAt(list, at)
		if at = end; shared > matched {
			continue
		} else if shared < matched {
			break
		}
		suffix, rest := list[start:value], key[matched:]
		n := commonPrefix(suffix, rest)
		if n == len(suffix) && n == len(rest) {
			return count + 1, list[value:end]
		}
		if n < len(suffix) && (n == len(rest) || suffix[n] > rest[n]) {
			break
		}
		matched += n
	}
	return count, nil
}
