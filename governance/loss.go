package governance

import (
	"cmp"
	"fmt"
	"slices"

	"tidewater.example/tidewater/rules"
)

// MaxLostSpans bounds the separate ranges of history whose loss a ledger has accepted.
const MaxLostSpans = 1000

// Span is the positions from First up to, but without, End.
type Span struct {
	First uint64 `json:"first"`
	End   uint64 `json:"end"`
}

func (s Span) String() string { return fmt.Sprintf("positions %d to %d", s.First, s.End-1) }

// Within tells whether one of some spans holds all of s.
func (s Span) Within(spans []Span) bool {
	return slices.ContainsFunc(spans, func(other Span) bool { return other.First <= s.First && s.End <= other.End })
}

func (r *Roster) acceptLoss(spans []Span) error {
	for _, s := range spans {
		if s.First >= s.End {
			return rules.Refuse("malformed", "a lost range must hold an entry, and the one from %d up to %d holds none", s.First, s.End)
		}
		if s.Within(r.Lost) {
			return rules.Refuse("no-change", "the loss of %v is already accepted", s)
		}
	}
	all := slices.Concat(r.Lost, spans)
	slices.SortFunc(all, func(a, b Span) int { return cmp.Compare(a.First, b.First) })
	r.Lost = nil
	for _, s := range all {
		if last := len(r.Lost) - 1; last >= 0 && s.First <= r.Lost[last].End {
			r.Lost[last].End = max(r.Lost[last].End, s.End)
		} else {
			r.Lost = append(r.Lost, s)
		}
	}
	if len(r.Lost) > MaxLostSpans {
		return rules.NotNow("too-many-ranges", "there would be %d lost ranges, and the limit is %d; name one that spans several", len(r.Lost), MaxLostSpans)
	}
	return nil
}

// checkPast refuses a loss that reaches a proposal's own position, which would excuse entries yet to be written.
func checkPast(spans []Span, position uint64) error {
	if s, ok := find(spans, func(s Span) bool { return s.End > position }); ok {
		return rules.NotNow("not-history", "%v cannot be lost, as the ledger has only %d entries", s, position)
	}
	return nil
}
