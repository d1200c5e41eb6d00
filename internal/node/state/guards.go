package state

import (
	"crypto/sha256"
	"encoding/binary"
	"strings"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/rules"
)

// A client may give a write up while a copy of its request is under way. That stray copy must not be saved behind the client's
// later writes on the same subjects. So the client numbers its requests, and makes the later ones guards. Each write of a guard
// leaves the guard's number on its subjects, in the same entry, so every future leader finds it and can stop the lower numbers.
//
// There are two kinds of row, and each holds one number that only rises:
//
//	a mark       for a member's key, a client and a subject: the highest number of a guard that has saved a write there
//	a horizon    for a member's key: the latest expiry of a copy that any of its guards is to stop
//
// No two clients share a mark, so none can stop another, and no guard is ever turned away. A request that expires after its key's
// horizon is no stray, which spares nearly all requests the search for marks. journal/decisions/guards.md has the options.

// Settled returns the committed protocol.Settled if requests may have extras, and otherwise 0. A client forgets its strays by that
// time, since dates can fall back. Any goroutine may call it.
func (m *Machine) Settled() entry.Time {
	if at := m.committed.Load(); at.roster != nil && at.roster.Has(governance.Guards) {
		return protocol.Settled(at.clocks.Resets, at.time)
	}
	return 0
}

var errUnnumbered = rules.NotNow("unnumbered", "a vote has taken ledger time back, so requests must be numbered: use a client of 0.6.0 or later")

// checkResets denies a request that may have been sent before a vote last took ledger time back. Its client may have seen it expire.
func (m *Machine) checkResets(s *signed) *rules.Denial {
	switch number := s.extras.Serial.Number; {
	case number > 0 && s.extras.Clock != 0 && s.extras.Resets < m.tip.clocks.Resets:
		return CutShort // unlike a draft, it can be signed anew
	case number >= protocol.NumberBase(m.tip.clocks.Resets):
		return nil
	case number == 0:
		return errUnnumbered
	default:
		return CutShort // a client that still waits numbers it anew
	}
}

// signer names a member's key.
type signer struct {
	member string
	key    uint32
}

func (s *signed) appendHorizonKey(b []byte) []byte {
	return entry.AppendUint(entry.AppendBytes(append(b, rules.GuardPrefix), s.member), uint64(s.key))
}

const (
	subjectHashBytes = 16 // a collision would cost one client a round trip
	markKeyRoom      = 64 + entry.MaxNameLength
)

func (s *signed) appendMarkKey(b, subject []byte) []byte {
	hash := sha256.Sum256(subject)
	return append(append(s.appendHorizonKey(b), s.extras.Serial.Client[:]...), hash[:subjectHashBytes]...)
}

// wantMarks has the rows read ahead that a guard's write will raise.
func (w *workspace) wantMarks(s *signed, write *write) {
	var room [markKeyRoom]byte
	write.subjects(w.scratch[:0], func(subject []byte) { w.want(s.appendMarkKey(room[:0], subject)) })
}

// leaveMarks follows each write that has been applied.
func (m *Machine) leaveMarks(s *signed, w *write) {
	if !s.extras.IsGuard() {
		return
	}
	w.subjects(m.subjectRoom[:0], func(subject []byte) {
		m.raise(s.appendMarkKey(m.txn.lend(markKeyRoom), subject), s.extras.Serial.Number)
	})
	m.raise(s.appendHorizonKey(m.txn.lend(markKeyRoom)), uint64(s.extras.GuardUntil))
	m.tip.bytes += m.txn.accept()
	delete(m.horizons, signer{s.member, s.key})
}

func (m *Machine) raise(key []byte, number uint64) {
	if m.numberAt(key) < number {
		m.txn.Put(key, entry.AppendUint(m.txn.lend(binary.MaxVarintLen64), number))
	}
}

// numberAt returns 0 if there is no such row.
func (m *Machine) numberAt(key []byte) uint64 {
	number, _ := binary.Uvarint(m.txn.Get(key))
	return number
}

// mayBeStray tells whether any guard of a request's key is meant for a copy that expires as late as this one. After a rollback
// the remembered horizon may be too late, which costs only a search.
func (m *Machine) mayBeStray(s *signed) bool {
	horizon, known := m.horizons[signer{s.member, s.key}]
	if !known {
		horizon = entry.Time(m.numberAt(s.appendHorizonKey(m.txn.lend(markKeyRoom))))
		m.txn.discard()
		m.horizons[signer{strings.Clone(s.member), s.key}] = horizon
	}
	return s.expiry <= horizon
}

// isMarked tells whether a later guard of a request's client has saved a write on any of the first so many subjects of w.
func (m *Machine) isMarked(s *signed, w *write, subjects int) (found bool) {
	defer m.txn.discard()
	w.subjects(m.subjectRoom[:0], func(subject []byte) {
		if subjects--; !found && subjects >= 0 {
			found = m.numberAt(s.appendMarkKey(m.txn.lend(markKeyRoom), subject)) > s.extras.Serial.Number
		}
	})
	return found
}

// lastMarked returns the last of a request's writes whose document has a later guard's mark, or 0. That guard may have saved this
// very write. Its other subjects would then have the mark too, so they need no search, and there can be 100,000 in a request.
func (m *Machine) lastMarked(s *signed) int {
	for i := len(s.writes) - 1; i > 0; i-- {
		if m.isMarked(s, &s.writes[i], 1) {
			return i
		}
	}
	return 0
}
