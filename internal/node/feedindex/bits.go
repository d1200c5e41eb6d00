package feedindex

import (
	"math/bits"
	"slices"
	"unique"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/rules"
)

// bitTable has a bit for each member and each entry of a segment, while that segment is indexed.
type bitTable struct {
	members  []string       // the last is strangers
	places   map[string]int // in members
	bits     [][]uint64     // by place
	first    uint64
	position uint64 // of the entry that a visit marks
}

func newBitTable(members []string, first, end uint64) *bitTable {
	m := &bitTable{members: append(members, strangers), places: map[string]int{}, first: first}
	for place, member := range m.members {
		m.places[member], m.bits = place, append(m.bits, make([]uint64, (end-first+63)/64))
	}
	return m
}

func (m *bitTable) mark(place int) {
	at := m.position - m.first
	m.bits[place][at/64] |= 1 << (at % 64)
}

func (m *bitTable) visit(member string) {
	place, known := m.places[member]
	if !known {
		place = m.places[strangers]
	}
	m.mark(place)
}

func (m *bitTable) visitSet(members rules.MemberSet) {
	for ; members != 0; members &= members - 1 {
		m.mark(bits.TrailingZeros64(uint64(members)))
	}
}

func (m *bitTable) visitAll() {
	for place := range m.members {
		m.mark(place)
	}
}

// unsavedList is a member's list before it is saved.
type unsavedList struct {
	member string
	gaps   []byte
}

// unsavedLists returns the lists. It leaves out the empty ones, unless an entry has named a stranger.
func (m *bitTable) unsavedLists() []unsavedList {
	unsavedLists := make([]unsavedList, len(m.members))
	for i, member := range m.members {
		d, next := &unsavedLists[i], 0
		d.member = unique.Make(member).Value()
		for j, word := range m.bits[i] {
			for ; word != 0; word &= word - 1 {
				at := 64*j + bits.TrailingZeros64(word)
				d.gaps, next = entry.AppendUint(d.gaps, uint64(at-next)), at+1
			}
		}
	}
	if len(unsavedLists[len(unsavedLists)-1].gaps) > 0 {
		return unsavedLists
	}
	return slices.DeleteFunc(unsavedLists, func(d unsavedList) bool { return len(d.gaps) == 0 })
}
