package ledger

import (
	"math"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
)

// Span is the positions from First up to, but without, End.
type Span struct{ First, End uint64 }

func (s Span) has(position uint64) bool { return s.First <= position && position < s.End }
func (s Span) contains(inner Span) bool { return s.First <= inner.First && inner.End <= s.End }

// clip returns the part of a span within another. If there is none, its End is not above its First.
func (s Span) clip(to Span) Span { return Span{max(s.First, to.First), min(s.End, to.End)} }

// cut cuts a span at the multiples of 2^height.
func (s Span) cut(height int) (pieces []Span) {
	for s.First < s.End {
		end := min(s.End, (s.First>>height+1)<<height)
		pieces, s.First = append(pieces, Span{s.First, end}), end
	}
	return pieces
}

// without returns what is left of some spans after others are taken out. Both are ascending, and do not overlap.
func without(spans, others []Span) (left []Span) {
	for _, s := range spans {
		for _, other := range others {
			if other.First < s.End && s.First < other.End {
				if s.First < other.First {
					left = append(left, Span{s.First, other.First})
				}
				s.First = other.End
			}
		}
		if s.First < s.End {
			left = append(left, s)
		}
	}
	return left
}

// union returns the positions in either of two ascending lists.
func union(spans, others []Span) []Span {
	var all spanSet
	all.spans.Store(&spans)
	for _, other := range others {
		all.set(other, true)
	}
	return all.list()
}

// holes is the set of archived positions that the node lacks. Holes begin and end at bundle boundaries.
type holes struct {
	spanSet
	accepted spanSet // positions whose loss the members have accepted, whether this node lacks them or not
	returned spanSet // those of them that another node holds
}

// spanSet is a set of positions that readers use with no lock.
type spanSet struct {
	change sync.Mutex
	spans  atomic.Pointer[[]Span] // ascending, and not touching
}

func (h *spanSet) list() []Span {
	if spans := h.spans.Load(); spans != nil {
		return *spans
	}
	return nil
}

func (h *spanSet) at(position uint64) (Span, bool) {
	spans := h.list()
	i := sort.Search(len(spans), func(i int) bool { return spans[i].End > position })
	if i < len(spans) && spans[i].First <= position {
		return spans[i], true
	}
	return Span{}, false
}

func (h *spanSet) has(position uint64) bool {
	_, ok := h.at(position)
	return ok
}

// within returns the part of the set that lies in a span.
func (h *spanSet) within(span Span) (parts []Span) {
	for _, s := range h.list() {
		if s = s.clip(span); s.First < s.End {
			parts = append(parts, s)
		}
	}
	return parts
}

// set adds a span, or takes it out.
func (h *spanSet) set(span Span, add bool) {
	if add {
		h.replace(span, []Span{span})
	} else {
		h.replace(span, nil)
	}
}

// replace makes the set hold just some ascending parts of a span. Readers see it before or after.
func (h *spanSet) replace(span Span, parts []Span) {
	if span.First >= span.End {
		return
	}
	h.change.Lock()
	defer h.change.Unlock()
	var spans []Span
	for _, s := range slices.Concat(h.within(Span{End: span.First}), parts, h.within(Span{span.End, math.MaxUint64})) {
		if last := len(spans) - 1; last >= 0 && spans[last].End == s.First {
			spans[last].End = s.End
		} else {
			spans = append(spans, s)
		}
	}
	h.spans.Store(&spans)
}
