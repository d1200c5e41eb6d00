package state

import (
	"errors"
	"slices"

	"tidewater.example/tidewater/entry"
)

// A request stops at a valid write that follows a "not now". Were nothing more said of it, each further "not now" would
// cost it another round trip. So the leader tries the rest out, and tells those too. The client's next request is then saved whole.

// triedPerChanged is how many bytes that a trial changes cost as much as one that is saved. No follower sees them, and no store.
const triedPerChanged = 8

var errOnlyTried = errors.New("the writes were only tried")

// lookAhead answers those of a request's writes that were cut short, and would be "not now" in their turn. One that no rule denies
// until an earlier write is saved stays cut short. The tip must end a unit.
func (m *Machine) lookAhead(leader Leader, turn *Turn, r *Request, now entry.Time) {
	s, foreseen := r.signed, m.tryRest(leader, turn, r, now)
	// A failure is the node's own, and leaves the writes cut short.
	_ = m.atomically(s, func() error {
		key, denial := m.authenticate(s)
		if denial != nil {
			return denial
		}
		for i := range foreseen {
			if m.outcomes[i].Denial != CutShort || !foreseen[i].isOpen() || turn.isOver() {
				continue
			}
			present := m.buildWrite(leader, turn, r, &key, &s.writes[i], now, true)
			if turn.step(0); present.isOpen() && present.Denial.Rule == foreseen[i].Denial.Rule {
				m.outcomes[i] = present
			}
		}
		return nil
	})
}

// tryRest judges the writes that were cut short just as a request of them would be, and undoes all that. It returns the
// outcomes that it came to. It leaves half of the turn's rest, in which those can be told.
func (m *Machine) tryRest(leader Leader, turn *Turn, r *Request, now entry.Time) []Outcome {
	s, halfway := r.signed, turn.halfway()
	defer func(outcomes []Outcome, all paces) { m.outcomes, m.paces = outcomes, all }(m.outcomes, m.paces)
	m.outcomes, m.paces = slices.Clone(m.outcomes), paces{s.member: m.paces[s.member]}
	_ = m.atomically(s, func() error {
		key, denial := m.authenticate(s)
		if denial != nil {
			return denial
		}
		for i := 0; i < len(s.writes) && !turn.isPast(halfway) && !s.writes[i].unrecalled; i++ {
			if before := m.tip.bytes; m.outcomes[i].Denial == CutShort {
				m.outcomes[i] = m.buildWrite(leader, turn, r, &key, &s.writes[i], now, false)
				turn.step((m.tip.bytes - before) / triedPerChanged)
			}
		}
		return errOnlyTried
	})
	return m.outcomes
}
