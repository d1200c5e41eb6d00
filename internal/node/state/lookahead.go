package state

import (
	"errors"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/rules"
)

// A request stops at a valid write that follows a "not now". Were nothing more said of it, each further "not now" would
// cost it another round trip. So the leader tries the rest out, and tells those too. The client's next request is then saved whole.

var errOnlyTried = errors.New("the writes were only tried")

// lookAhead answers those of a request's writes that were cut short, and would be "not now" in their turn. One that no rule denies
// until an earlier write is saved stays cut short. The tip must end a unit.
func (m *Machine) lookAhead(leader Leader, turn *Turn, r *Request, now entry.Time) {
	s, foreseen := r.signed, m.tryRest(turn, r, now)
	// A failure is the node's own, and leaves the writes cut short.
	_ = m.atomically(s, func() error {
		key, denial := m.authenticate(s)
		if denial != nil {
			return denial
		}
		for i := range foreseen {
			if foreseen[i] == nil || turn.isOver() {
				continue
			}
			present := m.buildWrite(leader, turn, r, &key, &s.writes[i], now, true)
			if turn.step(0); present.isOpen() && present.Denial.Rule == foreseen[i].Rule {
				r.outcomes[i] = present
			}
		}
		return nil
	})
}

// tryRest runs the writes that were cut short, and undoes them. It returns the denial of each that was "not now".
func (m *Machine) tryRest(turn *Turn, r *Request, now entry.Time) []*rules.Denial {
	s, denials := r.signed, make([]*rules.Denial, len(r.outcomes))
	_ = m.atomically(s, func() error {
		key, denial := m.authenticate(s)
		if denial != nil {
			return denial
		}
		for i := 0; i < len(s.writes) && !turn.isOver() && !s.writes[i].unrecalled; i++ {
			if r.outcomes[i].Denial != CutShort || s.writes[i].malformed != nil {
				continue
			}
			before := m.tip.bytes
			err := m.applyWrite(s, &key, &s.writes[i], now, func(*governance.Roster) error { return nil })
			turn.step(m.tip.bytes - before)
			if denial, denied := errors.AsType[*rules.Denial](err); denied && !denial.Final {
				denials[i] = denial
			}
		}
		return errOnlyTried
	})
	return denials
}
