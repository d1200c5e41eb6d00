package store

import (
	"bytes"
	"encoding/binary"
	"sort"
)

// A block's separator is the shortest key that parts it from the block before. Separators come in groups, so that a search can
// bisect their first keys. A separator's value is the block's first page and its number of pages, or empty if block n is
// just page n.

const separatorGroup = 16

// separatorWriter gathers the separators of a table.
type separatorWriter struct {
	lists, offsets, last []byte
	blocks               int
}

func (w *separatorWriter) add(separator []byte, page, pages int) {
	if w.blocks%separatorGroup == 0 {
		w.offsets, w.last = binary.LittleEndian.AppendUint32(w.offsets, uint32(len(w.lists))), w.last[:0]
	}
	var where []byte
	if page != w.blocks || pages != 1 {
		where = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(nil, uint32(page)), uint32(pages))
	}
	w.lists = appendItem(w.lists, &row{key: separator, value: where}, commonPrefix(separator, w.last))
	w.last, w.blocks = append(w.last[:0], separator...), w.blocks+1
}

// appendTo appends the groups, the offset of each, and their total length.
func (w *separatorWriter) appendTo(b []byte) []byte {
	return binary.LittleEndian.AppendUint32(append(append(b, w.lists...), w.offsets...), uint32(len(w.lists)))
}

// separators finds the blocks of a table.
type separators struct {
	lists, offsets []byte
	// A search bisects 16 bytes of each group's first key, those after the prefix that all share. They lie close
	// together, where the keys themselves cost two cache misses a step. Eight would often not reach past a member's name.
	prefix []byte
	digits []digits
}

type digits struct{ high, low uint64 }

func (d digits) isAfter(other digits) bool {
	return d.high > other.high || d.high == other.high && d.low > other.low
}

func digitsOf(rest []byte) digits {
	var b [16]byte
	copy(b[:], rest)
	return digits{binary.BigEndian.Uint64(b[:]), binary.BigEndian.Uint64(b[8:])}
}

func parseSeparators(b []byte) (separators, bool) {
	if len(b) < 8 {
		return separators{}, false
	}
	split := int(binary.LittleEndian.Uint32(b[len(b)-4:]))
	if split > len(b)-8 || (len(b)-split)%4 != 0 {
		return separators{}, false
	}
	f := separators{lists: b[:split], offsets: b[split:]}
	for i := range f.groups() {
		if f.offset(i) >= f.offset(i+1) || f.offset(i+1) > split || itemAt(f.group(i), 0).end() > len(f.group(i)) {
			return separators{}, false
		}
	}
	f.digits, f.prefix = make([]digits, f.groups()-1), f.firstKey(f.groups()-1)
	for i := range f.digits {
		f.prefix = f.prefix[:commonPrefix(f.prefix, f.firstKey(i+1))]
	}
	for i := range f.digits {
		f.digits[i] = digitsOf(f.firstKey(i + 1)[len(f.prefix):])
	}
	return f, true
}

// groupOf returns the last group whose first key is at most key, or else the first.
func (f *separators) groupOf(key []byte) int {
	rest, shares := bytes.CutPrefix(key, f.prefix)
	if !shares {
		return max(0, bytes.Compare(key, f.prefix)) * len(f.digits)
	}
	wanted := digitsOf(rest)
	return sort.Search(len(f.digits), func(i int) bool {
		if d := f.digits[i]; d != wanted {
			return d.isAfter(wanted)
		}
		return bytes.Compare(f.firstKey(i+1), key) > 0
	})
}

func (f *separators) groups() int { return len(f.offsets)/4 - 1 }

func (f *separators) offset(i int) int { return int(binary.LittleEndian.Uint32(f.offsets[4*i:])) }

func (f *separators) group(i int) []byte { return f.lists[f.offset(i):f.offset(i+1)] }

func (f *separators) firstKey(group int) []byte {
	list := f.group(group)
	first := itemAt(list, 0)
	return list[first.rest:first.value]
}

// find returns the only block that can hold a key. It has no pages if the separators are malformed.
func (f *separators) find(key []byte) (page, pages int) {
	group := f.groupOf(key)
	list := f.group(group)
	count, separator, _ := seek(list, key)
	if count == 0 {
		count, separator = 1, itemAt(list, 0)
	}
	switch where := list[separator.value:separator.end()]; {
	case count > 0 && len(where) == 0:
		return group*separatorGroup + count - 1, 1
	case len(where) == 8:
		return int(binary.LittleEndian.Uint32(where)), int(binary.LittleEndian.Uint32(where[4:]))
	}
	return 0, 0
}
