package store

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
)

// Keys have long parts in common, which a radix sort passes once, and a comparison every time. This one carries 16
// bytes of each key along, so that it seldom has to fetch the key itself.

// sortItem is a change while its batch is sorted.
type sortItem struct {
	word   uint64 // of the key, at the depth that the sort has reached
	next   uint64 // the word after that, if the depth is a multiple of 16
	offset uint32
	length uint32 // of the key
}

// carry takes the first two words of what is left of the key.
func (item *sortItem) carry(rest []byte) {
	item.word, item.next = firstWord(rest), firstWord(rest[min(8, len(rest)):])
}

// fewItems are sorted by insertion.
const fewItems = 24

// sort orders changes whose keys share their first depth bytes, and keeps the order of those to one key. At depth 0 they
// must carry the start of their keys.
func (l changeLog) sort(items, scratch []sortItem, depth int) {
	longest := uint32(0)
	for i := range items {
		item := &items[i]
		if longest = max(longest, item.length); depth%16 == 8 {
			item.word = item.next
		} else if depth > 0 {
			item.carry(l[item.offset+changeHead:][min(uint32(depth), item.length):item.length])
		}
	}
	if int(longest) <= depth { // The keys differ at most in how many zeros end them.
		slices.SortStableFunc(items, func(a, b sortItem) int { return int(a.length) - int(b.length) })
		return
	}
	l.sortByWords(items, scratch, depth)
}

// firstWord returns the first eight bytes, big-endian, with zeros for any that are lacking.
func firstWord(b []byte) (word uint64) {
	if len(b) >= 8 {
		return binary.BigEndian.Uint64(b)
	}
	if cap(b) >= 8 {
		return binary.BigEndian.Uint64(b[:8]) &^ (math.MaxUint64 >> (8 * len(b)))
	}
	for i, c := range b {
		word |= uint64(c) << (56 - 8*i)
	}
	return word
}

// sortByWords is sort for items that hold their words at depth. It parts them by the first eight bits in which any differ.
func (l changeLog) sortByWords(items, scratch []sortItem, depth int) {
	var differing uint64
	for i := range items {
		differing |= items[i].word ^ items[0].word
	}
	if differing == 0 {
		l.sort(items, scratch, depth+8)
		return
	}
	if len(items) <= fewItems {
		l.sortFew(items)
		return
	}
	shift := uint(max(bits.Len64(differing), 8)-8) % 64
	var ends [256]uint32
	var used [4]uint64 // a bit for each bucket
	for i := range items {
		bucket := byte(items[i].word >> shift)
		if ends[bucket]++; ends[bucket] == 1 {
			used[bucket/64] |= 1 << (bucket % 64)
		}
	}
	buckets, start := make([]byte, 0, len(ends)), uint32(0)
	for i, set := range used {
		for ; set != 0; set &= set - 1 {
			bucket := byte(64*i + bits.TrailingZeros64(set))
			buckets, ends[bucket], start = append(buckets, bucket), start, start+ends[bucket]
		}
	}
	for _, item := range scratch[:copy(scratch, items)] {
		end := &ends[byte(item.word>>shift)]
		items[*end], *end = item, *end+1
	}
	start = 0
	for _, bucket := range buckets {
		if ends[bucket]-start > 1 {
			l.sortByWords(items[start:ends[bucket]], scratch, depth)
		}
		start = ends[bucket]
	}
}

func (l changeLog) sortFew(items []sortItem) {
	for i := 1; i < len(items); i++ {
		item, j := items[i], i
		for ; j > 0 && item.word <= items[j-1].word; j-- {
			if item.word == items[j-1].word && bytes.Compare(l.key(item.offset), l.key(items[j-1].offset)) >= 0 {
				break
			}
			items[j] = items[j-1]
		}
		items[j] = item
	}
}
