package ledger

import (
	"slices"
	"sort"
	"sync"
	"sync/atomic"
)

// Span is the positions from First up to, but without, End.
type Span struct{ First, End uint64 }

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
		if s = (Span{max(s.First, span.First), min(s.End, span.End)}); s.First < s.End {
			parts = append(parts, s)
		}
	}
	return parts
}

// set adds a span, or takes it out.
func (h *spanSet) set(span Span, add bool) {
	if span.First >= span.End {
		return
	}
	h.change.Lock()
	defer h.change.Unlock()
	var before, after []Span
	for _, s := range h.list() {
		if s.First < span.First {
			before = append(before, Span{s.First, min(s.End, span.First)})
		}
		if s.End > span.End {
			after = append(after, Span{max(s.First, span.End), s.End})
		}
	}
	if add {
		if last := len(before) - 1; last >= 0 && before[last].End == span.First {
			span.First, before = before[last].First, before[:last]
		}
		if len(after) > 0 && after[0].First == span.End {
			span.End, after = after[0].End, after[1:]
		}
		before = append(before, span)
	}
	spans := slices.Concat(before, after)
	h.spans.Store(&spans)
}
