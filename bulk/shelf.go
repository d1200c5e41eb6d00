package bulk

import (
	"hash/maphash"
	"maps"
	"slices"

	"tidewater.example/tidewater/trade"
)

// shelf holds the items of a source, which may be a million, until they are issued. Nearly all are sound and have
// nothing to do with any other, and those it keeps packed.
type shelf struct {
	packed [][]byte      // in the source's order; nil where the item is whole
	whole  map[int]*Item // by index
}

// add takes an item with what pack has made of it.
func (s *shelf) add(item *Item, packed []byte) (index int) {
	index = len(s.packed)
	if s.packed = append(s.packed, packed); packed == nil {
		s.whole[index] = item
	}
	return index
}

// open keeps an item whole from now on, so that it can be changed.
func (s *shelf) open(index int) *Item {
	if s.whole[index] == nil {
		s.whole[index], s.packed[index] = unpack(s.packed[index]), nil
	}
	return s.whole[index]
}

// opened returns the whole items, in order.
func (s *shelf) opened() (items []*Item) {
	for _, index := range slices.Sorted(maps.Keys(s.whole)) {
		items = append(items, s.whole[index])
	}
	return items
}

// all yields a copy of each item, so that the shelf keeps no outcome alive.
func (s *shelf) all(yield func(*Item) bool) {
	standIns := map[*Item]*Item{} // for the whole items of this pass; each has only its copy's channel
	for index, packed := range s.packed {
		var item *Item
		if packed != nil {
			item = unpack(packed)
		} else {
			item = new(*s.whole[index])
			item.settled, item.repeats = make(chan struct{}), standIns[item.repeats]
			standIns[s.whole[index]] = &Item{settled: item.settled}
		}
		if !yield(item) {
			return
		}
	}
}

// claims finds the items that may share a number or a content. Two hashes that meet by chance only cost their items' packing.
type claims map[uint64]int // the index of the first item, by hash

var claimSeed = maphash.MakeSeed()

// note opens an item that has just been shelved, if it meets an earlier one, and that one too.
func (c claims) note(s *shelf, index int, item *Item) {
	claim := func(hash uint64) {
		if first, taken := c[hash]; taken {
			s.open(first)
			s.open(index)
		} else {
			c[hash] = index
		}
	}
	for _, number := range item.numbers {
		if number, err := trade.NormalizeNumber(number); err == nil {
			claim(maphash.String(claimSeed, number))
		}
	}
	if item.checksum != noChecksum {
		claim(maphash.Bytes(claimSeed, item.checksum[:]))
	}
}
