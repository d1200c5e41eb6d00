package state

import (
	"math"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/rules"
	"tidewater.example/tidewater/trade"
)

// A request may be judged many times, since answers get lost, and no copy knows of the others. Three rules keep its
// writes in order all the same:
//
//  1. A write is not saved while an earlier one is "not now", since another copy may find that one valid. So wherever a
//     write is saved, those before it are settled for good, and a client may send the rest of a request again as it is.
//  2. A write is not saved if a later request of its client may have saved one that comes behind it here. The client may have
//     ended the first, to go on with the second.
//  3. A write is not saved if a later request of its client has saved a write on one of its subjects.
//
// In each case the write is cut short, with all that follow but the repeats and those that are "not now". The client sends
// them again without the writes that have had their answer.
//
// The marks of guards show what later requests have done; see guards.go. A request without a serial gets only the strict rule:
// a write is not saved if one behind it on the same subject is saved already.

var errOutOfOrder = rules.NotNow("busy", "the write could be saved out of order with another of its request")

// sequence is what rules 2 and 3 know of one request's writes.
type sequence struct {
	m        *Machine
	s        *signed
	suspect  bool              // it has a serial, and may be a stray
	lastUsed int               // the last write that a later request may have saved, or 0
	last     map[uint64]int    // for the strict rule: by subject, the last write that is used up, unless it is the request's first on it
	versions map[uint64]uint64 // of documents, so that no row is read twice

	outlived bool // a fence may expire later than the request
	outdated bool // its client counts on fences, which have ended
}

func (m *Machine) beginSequence(r *Request) sequence {
	q := sequence{m: m, s: r.signed}
	if r.Serial.Number > 0 {
		if q.suspect = m.mayBeStray(q.s); q.suspect {
			q.lastUsed = m.lastMarked(q.s)
		}
		return q
	}
	if q.beginFenced(r.Fences); !r.Fences && len(q.s.writes) > 1 {
		q.findLastBySubject()
	}
	return q
}

// findLastBySubject looks up only the writes that follow another on the same subject.
func (q *sequence) findLastBySubject() {
	first := make(map[uint64]int, len(q.s.writes))
	for i := range q.s.writes {
		follows := false
		q.m.subjectHashes(&q.s.writes[i], func(subject uint64) {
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
		q.m.subjectHashes(&q.s.writes[i], func(subject uint64) { q.last[subject] = i })
	}
}

// subjects visits the key of each row that a write names, and first its document's. All governance has one subject, which is empty.
// Guards leave their marks by this, so it must not change for any write that a released version allows.
func (w *write) subjects(room []byte, visit func(subject []byte)) {
	switch {
	case w.malformed != nil:
	case w.Op >= entry.FirstGovernanceOp:
		visit(nil)
	default:
		trade.Keys(room, w.Write, visit)
	}
}

func (m *Machine) subjectHashes(w *write, visit func(subject uint64)) {
	w.subjects(m.subjectRoom[:0], func(subject []byte) { visit(m.log.hash(subject)) })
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

// mayBePassed tells whether rule 2 or 3 keeps a write from being saved.
func (q *sequence) mayBePassed(index int) bool {
	w, found := &q.s.writes[index], q.lastUsed > index || q.outdated
	if !found && q.last != nil {
		q.m.subjectHashes(w, func(subject uint64) { found = found || q.last[subject] > index })
	}
	return found || q.suspect && q.m.isMarked(q.s, w, math.MaxInt) || q.outlived && q.isFencedOff(w)
}

// isOpen tells whether a rule has denied the write, but not for good.
func (o *Outcome) isOpen() bool {
	return o.Denial != nil && !o.Denial.Final && o.Denial != CutShort && o.Denial != errOutOfOrder
}
