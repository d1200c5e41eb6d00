package feedindex

import (
	"math/bits"
	"slices"
	"unique"

	"tidewater.example/tidewater/entry"
)

// marks has a bit for each member and each entry of a segment, while that segment is indexed.
type marks struct {
	members  []string // the last is strangers
	bits     map[string][]uint64
	first    uint64
	position uint64 // of the entry that visit marks
}

func newMarks(members []string, first, end uint64) *marks {
	m := &marks{members: append(members, strangers), bits: map[string][]uint64{}, first: first}
	for _, member := range m.members {
		m.bits[member] = make([]uint64, (end-first+63)/64)
	}
	return m
}

func (m *marks) visit(member string) {
	words, at := m.bits[member], m.position-m.first
	if words == nil {
		words = m.bits[strangers]
	}
	words[at/64] |= 1 << (at % 64)
}

func (m *marks) visitAll() {
	for _, member := range m.members {
		m.visit(member)
	}
}

// draft is a member's list before it is saved.
type draft struct {
	member string
	gaps   []byte
}

// drafts returns the lists. It leaves out the empty ones, unless an entry has named a stranger.
func (m *marks) drafts() []draft {
	drafts := make([]draft, len(m.members))
	for i, member := range m.members {
		d, next := &drafts[i], 0
		d.member = unique.Make(member).Value()
		for j, word := range m.bits[member] {
			for ; word != 0; word &= word - 1 {
				at := 64*j + bits.TrailingZeros64(word)
				d.gaps, next = entry.AppendUint(d.gaps, uint64(at-next)), at+1
			}
		}
	}
	if len(drafts[len(drafts)-1].gaps) > 0 {
		return drafts
	}
	return slices.DeleteFunc(drafts, func(d draft) bool { return len(d.gaps) == 0 })
}
