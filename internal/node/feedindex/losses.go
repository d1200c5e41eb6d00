package feedindex

import (
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/copies"
	"tidewater.example/tidewater/merkle"
)

// Whom an entry from before version 3 of apply concerns follows from earlier entries. If those are lost, an index from before the
// loss knows more than a node with a new disk can. A checked feed needs nodes that agree, so such segments are indexed again.

// losses is the accepted losses that the node lacks, and the position up to which entries can depend on them.
type losses struct {
	spans []copies.Span
	end   uint64
}

func (x *Index) losses() (l losses) {
	if x.Witness == nil {
		return l
	} else if witness := x.Witness(); witness != nil {
		for _, hole := range x.Ledger.Missing() {
			l.spans = append(l.spans, copies.Span(hole))
		}
		l.spans, l.end = copies.Within(l.spans, witness.Lost), witness.End
	}
	return l
}

// of returns a digest of the losses on which the entries of a segment can depend, or zero if there are none.
func (l losses) of(first, end uint64) (digest merkle.Hash) {
	for _, s := range l.spans {
		if first < l.end && s.First < end {
			digest = merkle.LeafHash(entry.AppendUint(entry.AppendUint(digest[:], s.First), s.End))
		}
	}
	return digest
}

// forgetOutdated drops the records that were made under other losses.
func (x *Index) forgetOutdated(l losses) {
	for number := range x.StateSize() >> x.SegmentHeight {
		if r := x.segment(number); r != nil && r.lost != l.of(number<<x.SegmentHeight, (number+1)<<x.SegmentHeight) {
			x.set(number, nil)
		}
	}
}
