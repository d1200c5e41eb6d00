package copies

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"tidewater.example/tidewater/governance"
)

// Span is the positions from First up to, but without, End.
type Span = governance.Span

// Describe names the first and last positions of the first few spans.
func Describe(spans []Span) string {
	const most = 3
	var names []string
	for _, s := range spans[:min(len(spans), most)] {
		names = append(names, fmt.Sprintf("%d to %d", s.First, s.End-1))
	}
	if len(spans) > most {
		names = append(names, fmt.Sprintf("and %d more ranges", len(spans)-most))
	}
	return strings.Join(names, ", ")
}

// Entries returns the number of positions in spans that do not overlap.
func Entries(spans []Span) (entries uint64) {
	for _, s := range spans {
		entries += s.End - s.First
	}
	return entries
}

// Union returns the positions that are in any list, as ascending spans that do not touch.
func Union(lists ...[]Span) (union []Span) {
	all := slices.Concat(lists...)
	slices.SortFunc(all, func(a, b Span) int { return cmp.Compare(a.First, b.First) })
	for _, s := range all {
		if s.First >= s.End {
			continue
		}
		if last := len(union) - 1; last >= 0 && s.First <= union[last].End {
			union[last].End = max(union[last].End, s.End)
		} else {
			union = append(union, s)
		}
	}
	return union
}

// Without returns the positions of spans that are not in taken, in the form that Union gives.
func Without(spans, taken []Span) (left []Span) {
	taken = Union(taken)
	for _, s := range Union(spans) {
		for len(taken) > 0 && taken[0].End <= s.First {
			taken = taken[1:]
		}
		for _, t := range taken {
			if t.First >= s.End {
				break
			}
			if t.First > s.First {
				left = append(left, Span{First: s.First, End: t.First})
			}
			s.First = t.End
		}
		if s.First < s.End {
			left = append(left, s)
		}
	}
	return left
}

// Within returns the positions of spans that are also in bounds, in the form that Union gives.
func Within(spans, bounds []Span) []Span { return Without(spans, Without(spans, bounds)) }

// has needs spans in the form that Union gives.
func has(spans []Span, position uint64) bool {
	i, found := slices.BinarySearchFunc(spans, position, func(s Span, p uint64) int { return cmp.Compare(s.First, p) })
	return found || i > 0 && position < spans[i-1].End
}
