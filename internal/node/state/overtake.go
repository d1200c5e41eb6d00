package state

import (
	"hash/maphash"
	"maps"
	"strings"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/rules"
	"tidewater.example/tidewater/trade"
)

// A request may be judged many times, since answers get lost, and no copy knows of the others. Three rules keep its
// writes in order all the same:
//
//  1. A write is not saved while an earlier one is "not now", since another copy may find that one valid. So wherever a
//     write is saved, those before it are settled for good, and a client may send the rest of a request again as it is.
//  2. A copy that may be a stray saves no write if a later one may be saved already. Its client may have ended the
//     first, to go on with the second.
//  3. A write is not saved if a fence of the same key, with a later expiry, has saved a write on one of its subjects. Its
//     client may have ended it before it made the other. If it has not, it signs the write again with a later expiry.
//
// In each case the write is cut short, with all that follow but the repeats and those that are "not now". The client sends
// them again without the writes that have had their answer.
//
// Rule 2 cannot tell a stray from a request that only holds a repeat, and costs that one a second commit. So it applies
// only if a fence has saved the later write (see protocol.IsFence). Unless the client has said that it sets fences, it also applies
// to all writes that share a subject, which is the strict rule.
//
// Rule 3 applies only if the client has said that it renews expiries. Any other would be stopped again with each copy.

var errOutOfOrder = rules.NotNow("busy", "the write could be saved out of order with another of its request")

// fences knows which writes and subjects have been in a fence, and so up to which expiry a request that holds one may be a stray. A fence
// that is rolled back stays, which costs only time.
type fences struct {
	unseen   entry.Time // covers the fences that were saved before the machine was opened
	byMember map[string]*fenced
}

// fenced is what one member's fences have held.
type fenced struct {
	latest    entry.Time            // of their expiries
	forgotten entry.Time            // covers the writes for which byWrite has had no room
	byWrite   map[uint64]entry.Time // see claimOf and subjectOf

	latestOnSubject, forgottenOnSubject entry.Time // the same two for the fences to which rule 3 applies
}

// maxFenced bounds what is kept for one member, at about 1 MB.
const maxFenced = 48 << 10

var claimSeed = maphash.MakeSeed()

// claimOf hashes what a write uses up.
func claimOf(w *write) uint64 {
	return maphash.Comparable(claimSeed, struct {
		document, ref string
		version       uint64
	}{w.Document, w.Ref, w.Version})
}

// subjectOf hashes a subject as one key's. All the copies of one client's write are under the same key.
func subjectOf(s *signed, subject uint64) uint64 {
	return maphash.Comparable(claimSeed, [2]uint64{uint64(s.key), subject})
}

func fencesFrom(opened entry.Time) fences {
	return fences{unseen: opened.Add(protocol.RequestLifetime), byMember: map[string]*fenced{}}
}

// noteFence takes a request that has just made entries.
func (m *Machine) noteFence(s *signed) {
	if !protocol.IsFence(s.expiry) {
		return
	}
	own := m.fences.byMember[s.member]
	if own == nil {
		own = &fenced{byWrite: map[uint64]entry.Time{}}
		m.fences.byMember[strings.Clone(s.member)] = own
	}
	if len(own.byWrite) >= maxFenced {
		if own.forget(s.date); len(own.byWrite) >= maxFenced/2 {
			own.forget(own.latest)
		}
	}
	// No request of the SDK could outlive a fence that expires much later than its own do. That one has its mark by chance.
	holdsSubjects := s.expiry <= m.tip.time.Add(2*protocol.RequestLifetime)
	if own.latest = max(own.latest, s.expiry); holdsSubjects {
		own.latestOnSubject = max(own.latestOnSubject, s.expiry)
	}
	hold := func(hash uint64) { own.byWrite[hash] = max(own.byWrite[hash], s.expiry) }
	for i := range s.writes {
		if hold(claimOf(&s.writes[i])); holdsSubjects {
			m.subjects(&s.writes[i], func(subject uint64) { hold(subjectOf(s, subject)) })
		}
	}
}

// forget drops the writes of the fences up to an expiry.
func (f *fenced) forget(until entry.Time) {
	f.forgotten, f.forgottenOnSubject = max(f.forgotten, until), max(f.forgottenOnSubject, min(until, f.latestOnSubject))
	maps.DeleteFunc(f.byWrite, func(_ uint64, expiry entry.Time) bool { return expiry <= until })
}

// lastPassed returns the last of a request's writes that a fence may have saved ahead of it, or 0.
func (q *sequence) lastPassed() int {
	s, own := q.s, q.m.fences.byMember[q.s.member]
	all := s.expiry <= q.m.fences.unseen || own != nil && s.expiry <= own.forgotten
	if !all && (own == nil || s.expiry > own.latest) {
		return 0
	}
	for i := len(s.writes) - 1; i > 0; i-- {
		if (all || s.expiry <= own.byWrite[claimOf(&s.writes[i])]) && q.usedUp(i) {
			return i
		}
	}
	return 0
}

// sequence is what rules 2 and 3 know of one request's writes.
type sequence struct {
	m        *Machine
	s        *signed
	outlived bool              // a fence may expire later than the request, whose client renews expiries
	lastUsed int               // see lastPassed
	last     map[uint64]int    // by subject, the last write that is used up, unless it is the request's first on it; for a client that sets no fences
	versions map[uint64]uint64 // of documents, so that no row is read twice
}

func (m *Machine) beginSequence(r *Request) sequence {
	s := r.signed
	q, own := sequence{m: m, s: s}, m.fences.byMember[s.member]
	q.outlived = r.Renews && (s.expiry < m.fences.unseen || own != nil && s.expiry < own.latestOnSubject)
	if len(s.writes) > 1 {
		if q.lastUsed = q.lastPassed(); !r.Fences {
			q.findLastBySubject()
		}
	}
	return q
}

// findLastBySubject looks up only the writes that follow another on the same subject.
func (q *sequence) findLastBySubject() {
	first := make(map[uint64]int, len(q.s.writes))
	for i := range q.s.writes {
		follows := false
		q.m.subjects(&q.s.writes[i], func(subject uint64) {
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
		q.m.subjects(&q.s.writes[i], func(subject uint64) { q.last[subject] = i })
	}
}

// subjects visits a hash of each row that a write names. All governance has one subject.
func (m *Machine) subjects(w *write, visit func(subject uint64)) {
	switch {
	case w.malformed != nil:
	case w.Op >= entry.FirstGovernanceOp:
		visit(0)
	default:
		trade.Keys(m.subjectRoom[:0], w.Write, func(key []byte) { visit(m.log.hash(key)) })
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

// mayBePassed tells whether rule 2 or 3 keeps a write from being saved.
func (q *sequence) mayBePassed(index int) bool {
	found := q.lastUsed > index
	if !found && q.last != nil {
		q.m.subjects(&q.s.writes[index], func(subject uint64) { found = found || q.last[subject] > index })
	}
	return found || q.outlived && q.isFencedOff(&q.s.writes[index])
}

// isFencedOff is rule 3.
func (q *sequence) isFencedOff(w *write) (found bool) {
	s, own := q.s, q.m.fences.byMember[q.s.member]
	if s.expiry < q.m.fences.unseen || s.expiry < own.forgottenOnSubject {
		return q.m.hasBeenWritten(w)
	}
	q.m.subjects(w, func(subject uint64) { found = found || s.expiry < own.byWrite[subjectOf(s, subject)] })
	return found
}

// hasBeenWritten tells whether any entry has changed one of a write's subjects.
func (m *Machine) hasBeenWritten(w *write) (found bool) {
	if w.malformed != nil || w.Op >= entry.FirstGovernanceOp {
		return true
	}
	defer m.txn.discard()
	trade.Keys(nil, w.Write, func(key []byte) { found = found || m.txn.Get(key) != nil })
	return found
}

// isOpen tells whether a rule has denied the write, but not for good.
func (o *Outcome) isOpen() bool {
	return o.Denial != nil && !o.Denial.Final && o.Denial != CutShort && o.Denial != errOutOfOrder
}
