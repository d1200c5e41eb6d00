package state

import (
	"hash/maphash"
	"maps"
	"strings"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/rules"
	"tidewater.example/tidewater/trade"
)

// Before version 6 a request has no serial, and fences stand in for guards (see protocol.IsFence). Rule 2 of overtake.go then applies
// if a fence has saved the later write. Rule 3 applies if a fence of the same key, with a later expiry, has saved a write on the
// subject. That may be another client's fence, so rule 3 binds only a client that has promised to sign again with a later expiry.

// errFencesHaveEnded keeps the vote for version 6 from freeing the stray copies that fences have held back.
var errFencesHaveEnded = rules.NotNow(protocol.RuleOtherFormat,
	"the members have voted in version %d of the rules, under which a client of release 0.5.0 cannot keep its writes in order: upgrade it", governance.Guards.Version())

// beginFenced sets up rules 2 and 3 for a request without a serial.
func (q *sequence) beginFenced(promised bool) {
	m, s := q.m, q.s
	if m.tip.roster.Has(governance.Guards) {
		q.outdated = promised
		return
	}
	own := m.fences.byMember[s.member]
	q.outlived = promised && (s.expiry < m.fences.unseen || own != nil && s.expiry < own.latestOnSubject)
	q.lastUsed = q.lastPassed()
}

// explainOutdated tells an outdated request's client why its writes were cut short. Its repeats keep their receipts.
func (q *sequence) explainOutdated(outcomes []Outcome) {
	for i := 0; q.outdated && i < len(outcomes); i++ {
		if outcomes[i].Denial == CutShort {
			outcomes[i].Denial = errFencesHaveEnded
		}
	}
}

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
	if !protocol.IsFence(s.expiry) || m.tip.roster.Has(governance.Guards) {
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
			m.subjectHashes(&s.writes[i], func(subject uint64) { hold(subjectOf(s, subject)) })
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

// isFencedOff is rule 3.
func (q *sequence) isFencedOff(w *write) (found bool) {
	s, own := q.s, q.m.fences.byMember[q.s.member]
	if s.expiry < q.m.fences.unseen || s.expiry < own.forgottenOnSubject {
		return q.m.hasBeenWritten(w)
	}
	q.m.subjectHashes(w, func(subject uint64) { found = found || s.expiry < own.byWrite[subjectOf(s, subject)] })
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
