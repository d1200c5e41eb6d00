package state

import (
	"fmt"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/rules"
)

// Clocks returns what the last clock entry has said.
func (m *Machine) Clocks() *governance.Clocks { return m.tip.clocks }

// LatestDate returns a time after which no entry up to the tip is dated.
func (m *Machine) LatestDate() entry.Time { return m.tip.clocks.LatestDate(m.tip.time) }

func loadClocks(s store) (*governance.Clocks, error) {
	row, err := s.get(governance.ClocksKey)
	if err != nil {
		return nil, err
	}
	clocks, err := governance.DecodeClocks(row)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return clocks, nil
}

// applyClocks applies a clock entry, and notes its effects in the next tip.
func (m *Machine) applyClocks(data []byte, next *point) error {
	e, err := entry.ParseClocks(data)
	if err != nil {
		return err
	}
	last := m.tip.clocks
	if !last.InLog() && !m.genesis.Roster().Has(governance.VotersClocks) {
		last = &governance.Clocks{Floor: m.tip.time} // earlier versions have refused writes for good by this time
	}
	next.clocks, next.time, err = governance.ApplyClocks(&m.txn, m.tip.roster, last, m.tip.size, m.tip.term, m.tip.time, e)
	return err
}

// checkDate holds the date of writes, or the ledger time of a root entry, to the voters' clocks in the log.
func (m *Machine) checkDate(u *Unit) error {
	switch earliest, latest := m.tip.clocks.Dates(m.tip.time); {
	case u.Kind != entry.KindWrite && u.Kind != entry.KindRoot:
	case u.Time < m.tip.time:
		return fmt.Errorf("ledger time runs backward, from %v to %v", m.tip.time, u.Time)
	case u.Time > latest || u.Time < earliest && u.Kind == entry.KindWrite:
		return fmt.Errorf("it is dated %v, and the voters' clocks in the log allow only %v to %v", u.Time, earliest, latest)
	}
	return nil
}

// doubt is that of a write at the tip, of a date.
func (m *Machine) doubt(s *signed, date entry.Time) rules.Doubt {
	d := m.tip.clocks.Doubt(m.tip.time, date, s.extras.Clock)
	d.Told = max(0, s.high.Add(-governance.ClockGrace)-date-d.Ahead)
	d.Ahead += d.Told
	return d
}

// contextAt returns what the rules know of a write at the tip, of a date.
func (m *Machine) contextAt(s *signed, date entry.Time) rules.Context {
	c := s.contextAt(m.id, m.tip.size, date)
	c.Doubt = m.doubt(s, date)
	return c
}

// awaitsMembers tells whether the members' clocks may yet decide a write's deadline. Either only a hold of ledger time keeps
// it from having passed, or only the leader's word keeps it from being open.
func (m *Machine) awaitsMembers(s *signed, date entry.Time, denial *rules.Denial) bool {
	if denial.Rule != rules.RuleClocksDisagree || denial.Deadline == 0 {
		return false
	}
	unheld, logged := new(governance.Clocks).Doubt(m.tip.time, date, s.extras.Clock), m.tip.clocks.Doubt(m.tip.time, date, s.extras.Clock)
	return unheld.Passed(date, denial.Deadline) || date+logged.Ahead <= denial.Deadline
}
