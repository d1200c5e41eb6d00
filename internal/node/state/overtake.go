package state

import (
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/rules"
	"tidewater.example/tidewater/trade"
)

// A request may be judged many times, since answers get lost, and no copy knows of the others. Two rules keep its
// writes on one subject in order all the same:
//
//  1. A write is not saved while an earlier one is "not now", since another copy may find that one valid. So wherever a
//     write is saved, those before it are settled for good, and a client may send the rest of a request again as it is.
//  2. A write is not saved if a later one may be saved already. That stops a stray copy of a write which its client has
//     ended, to go on with the later one.
//
// Either way the write is cut short, with all that follow but the repeats. The client sends them again without
// the writes that have had their answer.

var errOutOfOrder = rules.NotNow("busy", "the write could be saved out of order with another of its request")

// sequence is what the leader knows of the order of one request's writes.
type sequence struct {
	m        *Machine
	s        *signed
	open     map[uint64]bool   // the subjects of the writes that have been "not now"
	last     map[uint64]int    // by subject, the last write that is used up, unless it is the request's first on it
	versions map[uint64]uint64 // of documents, so that no row is read twice
}

// beginSequence looks up only the writes that follow another on the same subject.
func (m *Machine) beginSequence(s *signed) sequence {
	q := sequence{m: m, s: s}
	if len(s.writes) < 2 {
		return q
	}
	first := make(map[uint64]int, len(s.writes))
	for i := range s.writes {
		follows := false
		q.subjects(i, func(subject uint64) {
			if at, seen := first[subject]; !seen {
				first[subject] = i
			} else if at < i {
				follows = true
			}
		})
		if !follows || !q.usedUp(i) {
			continue
		}
		if q.last == nil {
			q.last = map[uint64]int{}
		}
		q.subjects(i, func(subject uint64) { q.last[subject] = i })
	}
	return q
}

// subjects visits a hash of each row that a write names. All governance has one subject.
func (q *sequence) subjects(index int, visit func(subject uint64)) {
	switch w := &q.s.writes[index]; {
	case w.malformed != nil:
	case w.Op >= entry.FirstGovernanceOp:
		visit(0)
	default:
		trade.Keys(q.m.subjectRoom[:0], w.Write, func(key []byte) { visit(q.m.log.hash(key)) })
	}
}

// usedUp tells, without running the rules, whether an entry has taken a write's reference or version.
func (q *sequence) usedUp(index int) bool {
	m, w := q.m, &q.s.writes[index]
	defer m.txn.discard()
	switch {
	case w.malformed != nil:
		return false
	case w.Ref != "":
		return m.txn.Get(m.referenceKey(q.s.member, w.Ref)) != nil
	case trade.KindOf(w.Op) == 0:
		return false
	}
	key := trade.Key(trade.KindOf(w.Op), w.Document)
	version, known := q.versions[m.log.hash(key)]
	if !known {
		if row := m.txn.Get(key); row != nil {
			history, _ := trade.DecodeHistory(trade.KindOf(w.Op), row) // The rules stop at a row that is malformed.
			version = history.Version
		}
		if q.versions == nil {
			q.versions = map[uint64]uint64{}
		}
		q.versions[m.log.hash(key)] = version
	}
	return w.Version < version
}

// leaveOpen notes that a write is denied, but not for good.
func (q *sequence) leaveOpen(index int) {
	if q.open == nil {
		q.open = map[uint64]bool{}
	}
	q.subjects(index, func(subject uint64) { q.open[subject] = true })
}

// forbids tells whether either rule keeps a write from being saved.
func (q *sequence) forbids(index int) (found bool) {
	if q.open != nil || q.last != nil {
		q.subjects(index, func(subject uint64) { found = found || q.open[subject] || q.last[subject] > index })
	}
	return found
}
