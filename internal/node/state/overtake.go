package state

import (
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/rules"
	"tidewater.example/tidewater/trade"
)

// A request is sent again when its answer is lost. A write of it that was denied the first time may be valid now, and
// would be saved behind a later one on its key. Only the client knows whether this is such a copy. So the leader does
// not save that write, names the repeats among those that follow, and lets the client send the others again.

var errOvertaken = rules.NotNow("busy", "a later write of the request may be saved already")

// repeats is what the leader knows of the writes of one request whose reference or version is used up.
type repeats struct {
	m        *Machine
	s        *signed
	last     map[uint64]int    // by subject, the last of them that is not the request's first write on it
	versions map[uint64]uint64 // of documents, so that no row is read twice
}

// findRepeats looks up only the writes that follow another on the same subject.
func (m *Machine) findRepeats(s *signed) repeats {
	r := repeats{m: m, s: s}
	if len(s.writes) < 2 {
		return r
	}
	first := make(map[uint64]int, len(s.writes))
	for i := range s.writes {
		follows := false
		r.subjects(i, func(subject uint64) {
			if at, seen := first[subject]; !seen {
				first[subject] = i
			} else if at < i {
				follows = true
			}
		})
		if !follows || !r.usedUp(i) {
			continue
		}
		if r.last == nil {
			r.last = map[uint64]int{}
		}
		r.subjects(i, func(subject uint64) { r.last[subject] = i })
	}
	return r
}

// subjects visits a hash of each row that a write names. All governance has one subject.
func (r *repeats) subjects(index int, visit func(subject uint64)) {
	switch w := &r.s.writes[index]; {
	case w.malformed != nil:
	case w.Op >= entry.FirstGovernanceOp:
		visit(0)
	default:
		trade.Keys(r.m.subjectRoom[:0], w.Write, func(key []byte) { visit(r.m.log.hash(key)) })
	}
}

// usedUp tells, without running the rules, whether an entry has taken a write's reference or version.
func (r *repeats) usedUp(index int) bool {
	m, w := r.m, &r.s.writes[index]
	defer m.txn.discard()
	switch {
	case w.malformed != nil:
		return false
	case w.Ref != "":
		return m.txn.Get(m.referenceKey(r.s.member, w.Ref)) != nil
	case trade.KindOf(w.Op) == 0:
		return false
	}
	key := trade.Key(trade.KindOf(w.Op), w.Document)
	version, known := r.versions[m.log.hash(key)]
	if !known {
		if row := m.txn.Get(key); row != nil {
			history, _ := trade.DecodeHistory(trade.KindOf(w.Op), row) // The rules stop at a row that is malformed.
			version = history.Version
		}
		if r.versions == nil {
			r.versions = map[uint64]uint64{}
		}
		r.versions[m.log.hash(key)] = version
	}
	return w.Version < version
}

// overtaken tells whether a later write of the request, on a subject of this one, may be saved already.
func (r *repeats) overtaken(index int) (found bool) {
	if r.last != nil {
		r.subjects(index, func(subject uint64) { found = found || r.last[subject] > index })
	}
	return found
}
