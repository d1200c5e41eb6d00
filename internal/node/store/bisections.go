package store

import (
	"bytes"
)

// A search of a table's separators takes about a dozen steps, and on an old ledger each waits for memory. So the searches of a
// batch are first tried out side by side, one step of all at a time. The processor then waits for them together, and the real
// ones find what they need in its cache. A mistake here would cost only time.

// bisectionsAtOnce keeps all that they touch in that cache.
const bisectionsAtOnce = 32

// bisection is a search that is being tried out. Its group is among the count that follow first, or is first itself.
type bisection struct {
	separators   *separators
	wanted       digits
	first, count int
}

// touchSeparators tries out the searches of some look-ups that have their tables.
func (l *loader) touchSeparators(lookups []lookup) {
	var room [bisectionsAtOnce]bisection
	slots := l.slots[:0]
	for _, k := range lookups {
		if prefix := k.table.separators.prefix; len(prefix) > 0 {
			slots = append(slots, &prefix[0])
		}
	}
	touch(slots)
	searches, longest := room[:0], 0
	for _, k := range lookups {
		f := &k.table.separators
		if rest, shares := bytes.CutPrefix(l.keys[k.index], f.prefix); shares && len(f.digits) > 0 {
			searches, longest = append(searches, bisection{f, digitsOf(rest), 0, len(f.digits)}), max(longest, len(f.digits))
		}
	}
	for ; longest > 0; longest /= 2 {
		var middles [bisectionsAtOnce]digits
		for i := range searches {
			s := &searches[i]
			middles[i] = s.separators.digits[min(s.first+s.count/2, len(s.separators.digits)-1)]
		}
		for i := range searches {
			s, d := &searches[i], &middles[i]
			if half := s.count / 2; s.count == 0 || d.isAfter(s.wanted) {
				s.count = half
			} else {
				s.first, s.count = s.first+half+1, s.count-half-1
			}
		}
	}
	slots = slots[:0]
	for i := range searches {
		slots = append(slots, &searches[i].separators.offsets[4*searches[i].first])
	}
	touch(slots)
	slots = slots[:0]
	for i := range searches {
		list := searches[i].separators.group(searches[i].first)
		slots = append(slots, &list[0], &list[len(list)/2], &list[len(list)-1])
	}
	touch(slots)
	clear(slots[:cap(slots)]) // The tables may go.
	l.slots = slots
}
