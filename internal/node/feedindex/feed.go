package feedindex

import (
	"math"
	"math/bits"
	"slices"

	"tidewater.example/tidewater/entry"
)

// nearby is the entries in one of the ledger's bundles. It reads those whole, so a shorter gap is not worth a new read.
const nearby = 32

// Feed walks the entries that concern some members. It is for one goroutine.
type Feed struct {
	index   *Index
	members []string

	loaded *record  // the segment of the last stretch, or nil if that is not indexed
	wanted []uint64 // a bit for each of its entries, or empty if none is set
	vague  []uint64 // the same for those that are listed for strangers, and so may be listed for members whom they do not concern
}

// Feed begins a walk.
func (x *Index) Feed(members []string) *Feed { return &Feed{index: x, members: members} }

// Next returns the first stretch of positions, at or after from, that is worth reading. None of the entries
// between from and first concerns the members.
func (f *Feed) Next(from uint64) (first, end uint64) {
	if f.index == nil {
		return from, math.MaxUint64
	}
	height := f.index.SegmentHeight
	for start := from >> height << height; f.load(start >> height); start, from = start+1<<height, start+1<<height {
		if first, found := f.nextWanted(from - start); found {
			end := first + 1
			for next, found := f.nextWanted(end); found && next < end+nearby; next, found = f.nextWanted(end) {
				end = next + 1
			}
			return start + first, start + end
		}
	}
	return from, (from>>height + 1) << height
}

// MayConcern tells whether an entry of the last stretch can be one of the members'.
func (f *Feed) MayConcern(position uint64) bool {
	return f.loaded == nil || f.has(f.wanted, position)
}

// Concerns tells whether an entry of the last stretch is known to be one of the members'.
func (f *Feed) Concerns(position uint64) bool {
	return f.loaded != nil && f.has(f.wanted, position) && !f.has(f.vague, position)
}

func (f *Feed) has(set []uint64, position uint64) bool {
	at := position - f.loaded.number<<f.index.SegmentHeight
	return len(set) > 0 && set[at/64]&(1<<(at%64)) != 0
}

func (f *Feed) nextWanted(from uint64) (at uint64, found bool) {
	for ; from/64 < uint64(len(f.wanted)); from = from/64*64 + 64 {
		if rest := f.wanted[from/64] >> (from % 64); rest != 0 {
			return from + uint64(bits.TrailingZeros64(rest)), true
		}
	}
	return 0, false
}

// load reads the members' lists in a segment, and tells whether it is indexed.
func (f *Feed) load(number uint64) bool {
	r := f.index.segment(number)
	if r == nil || r == f.loaded {
		f.loaded = r
		return r != nil
	}
	f.loaded, f.wanted, f.vague = nil, f.wanted[:0], f.vague[:0]
	for _, l := range r.lists {
		vague := l.member == strangers
		wanted := slices.Contains(f.members, l.member) || vague && r.lacksAny(f.members)
		if !wanted && !vague {
			continue
		}
		if gaps, intact := f.index.readList(r, l); !intact || wanted && !f.include(&f.wanted, gaps) || vague && !f.include(&f.vague, gaps) {
			f.index.set(number, nil)
			return false
		}
	}
	f.loaded = r
	return true
}

// include adds a list to a set of entries, and tells whether it is well formed.
func (f *Feed) include(set *[]uint64, gaps []byte) bool {
	size := uint64(1) << f.index.SegmentHeight
	if len(*set) == 0 {
		*set = append(*set, make([]uint64, (size+63)/64)...)
	}
	r := entry.NewReader(gaps)
	for next := uint64(0); r.Len() > 0 && r.Err() == nil; next++ {
		if next += r.Below(size); next >= size {
			return false
		}
		(*set)[next/64] |= 1 << (next % 64)
	}
	return r.Err() == nil
}
