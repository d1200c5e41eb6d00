package store

import (
	"encoding/binary"
	"maps"
	"slices"
)

// listWriter makes the index rows of a flush. The flush meets rows in the order of their keys, which is also their order
// in each list. So it only has to deal the keys out, and index rows are never sorted or merged in memory.
type listWriter struct {
	lists   map[string]*listKeys
	byLayer [][]*listKeys // as a walker has the layers, and then by the list's number there
	touched []*listKeys   // by the changes to the present key
}

// listKeys is the rows that a flush adds to one list or takes out.
type listKeys struct {
	keys    []byte // each after two bytes, of twice its length and one more if it leaves
	balance int    // how much more often the present key has joined than left
}

// begin prepares for a flush, and keeps the memory of the last.
func (x *listWriter) begin(c changes) {
	if x.byLayer = nil; x.lists == nil {
		x.lists = map[string]*listKeys{}
	}
	for _, list := range x.lists {
		if list.keys = list.keys[:0]; cap(list.keys) > len(c.log)/4 { // left from a rush, or a member's flood
			list.keys = nil
		}
	}
	for _, y := range slices.Backward(c.layers) {
		numbered := make([]*listKeys, len(y.names))
		for i, name := range y.names {
			if x.lists[name] == nil {
				x.lists[name] = new(listKeys)
			}
			numbered[i] = x.lists[name]
		}
		x.byLayer = append(x.byLayer, numbered)
	}
}

// note counts the postings of one change to the present key.
func (x *listWriter) note(layer int, postings []byte) {
	for ; len(postings) > 0; postings = postings[postingBytes:] {
		p := firstPosting(postings)
		list := x.byLayer[layer][p.list()]
		list.balance += 1 - 2*int(p&1)
		x.touched = append(x.touched, list)
	}
}

// endKey follows the last change to a key. A row that has left a list as often as it has joined leaves no trace there.
func (x *listWriter) endKey(key []byte) {
	for _, list := range x.touched {
		if list.balance != 0 {
			head := uint16(len(key))<<1 | uint16(list.balance)>>15
			list.keys = append(list.keys, byte(head), byte(head>>8))
			list.keys = append(list.keys, key...)
			list.balance = 0
		}
	}
	x.touched = x.touched[:0]
}

// rows yields the index rows in order.
func (x *listWriter) rows(yield func(*row) bool) {
	var r row
	for _, name := range slices.Sorted(maps.Keys(x.lists)) {
		r.key = append(r.key[:0], name...)
		for keys := x.lists[name].keys; len(keys) > 0; {
			head := binary.LittleEndian.Uint16(keys)
			end := 2 + int(head>>1)
			r.key = r.key[:len(name)]
			r.key = append(r.key, keys[2:end]...)
			if r.deleted, keys = head&1 == 1, keys[end:]; !yield(&r) {
				return
			}
		}
	}
}
