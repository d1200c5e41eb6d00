package state

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"strings"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/rules"
	"tidewater.example/tidewater/trade"
)

// Outcome is what became of one write of a request. With neither Earlier nor Denial it has a new
// entry at Position.
type Outcome struct {
	Position uint64
	// Earlier says that the entry at Position has used the write's version or reference. It is a
	// duplicate or a conflict, which only that entry can tell.
	Earlier bool
	Present string // with Earlier: the document's present state in words, if known
	Denial  *rules.Denial
}

func badSignature(s *signed) *rules.Denial {
	return rules.Refuse("bad-signature", "the request is not signed by key %d of %s for this ledger", s.key, s.member)
}

var errExtrasTooEarly = rules.NotNow(protocol.RuleOtherFormat, "a request with a clock or a serial needs version %d of the rules, which the members have not voted in", governance.Guards.Version())

// authenticate returns the key that signed a request, or at least what authorize reads of it.
func (m *Machine) authenticate(s *signed) (governance.Key, *rules.Denial) {
	if s.extras.HasExtras() && !m.tip.roster.Has(governance.Guards) {
		return governance.Key{}, errExtrasTooEarly
	}
	if s.byWriter && s.space.roster == m.tip.roster {
		return governance.Key{}, nil
	}
	key, known := m.tip.roster.Key(s.member, s.key)
	if !known {
		return key, rules.NotNow("unknown-key", "the ledger knows no key %d of a member %s", s.key, s.member)
	}
	if !s.verify(key.Public) {
		return key, badSignature(s)
	}
	return key, nil
}

const ruleExpired = "expired"

// authorize returns why a key may not sign a write at this time, or nil.
func (m *Machine) authorize(s *signed, key governance.Key, w *write, now entry.Time) *rules.Denial {
	switch {
	case key.Revoked:
		return rules.Refuse("revoked-key", "key %d of %s has been revoked", s.key, s.member)
	case now > s.expiry:
		// It is final only once the ledger itself has passed the expiry: the next leader's clock may be behind this one's.
		denial := rules.Refuse(ruleExpired, "the request expired at %v, and the date is %v", s.expiry, now)
		denial.Final = m.tip.time > s.expiry
		return denial
	case s.extras.Resets < m.tip.clocks.Resets && m.tip.clocks.Peak > s.expiry:
		return rules.Refuse(ruleExpired, "the request expired at %v, before a vote took ledger time back, and a new one must be signed with \"resets\": %d", s.expiry, m.tip.clocks.Resets)
	case w.Op >= entry.FirstGovernanceOp && !key.Governance:
		return rules.Refuse("wrong-key", "this write needs the governance key of %s, and key %d is a writer key", s.member, s.key)
	case w.Op < entry.FirstGovernanceOp && key.Governance:
		return rules.Refuse("wrong-key", "this write needs a writer key of %s, and key %d is its governance key", s.member, s.key)
	}
	return nil
}

// applyWrite applies one authenticated write at the tip, or returns why not and changes nothing.
// It keeps key up to date, since a request may revoke the key that signed it.
// decline is the leader's last word on a write that the rules allow. It is nil if the write is an entry already.
func (m *Machine) applyWrite(s *signed, key *governance.Key, w *write, now entry.Time, decline func(after *governance.Roster, ofRules *rules.Denial) error) error {
	// A duplicate is recognised for ever, whatever has happened to its key. Only the rules can tell
	// that a version has been used, but a reference needs none of them.
	denial := m.authorize(s, *key, w, now)
	if denial != nil && w.Ref != "" {
		return m.earlierOr(denial, s.member, w.Ref)
	}
	if denial == nil && m.sketchHolds(s, w, now) {
		err := w.sketch.Err
		if err == nil && decline != nil {
			err = decline(m.tip.roster, w.sketch.Objection)
		}
		if err == nil {
			m.noteFiler(s.member, &w.Write)
			m.advance(now, m.placeSketch(s, w), w.sketch.Concerned)
		}
		return err
	}
	roster, err := m.runRules(m.contextAt(s, now), w)
	if denial != nil && !errors.As(err, new(rules.Earlier)) {
		err = denial
	}
	if err == nil && decline != nil {
		err = decline(roster, m.objection)
	}
	if err != nil {
		m.txn.discard()
		return err
	}
	if roster != m.tip.roster {
		m.noteSwitch(roster)
		var listed bool
		// The roster forgets only revoked keys. Before version 3 of apply, such a key passed for a writer key in the
		// rest of its request, and entries of that kind must still replay.
		if *key, listed = roster.Key(s.member, s.key); !listed {
			key.Revoked = decline != nil || roster.Has(governance.PromptRevocation)
		}
	}
	m.tip.roster = roster
	m.noteFiler(s.member, &w.Write)
	m.advance(now, m.txn.accept(), m.concerned)
	return nil
}

// advance moves the tip past a write whose changes take this many bytes of the log.
func (m *Machine) advance(now entry.Time, changed int64, concerned rules.MemberSet) {
	m.concerns.note(m.tip.size, concerned)
	m.tip.size, m.tip.time, m.tip.sum, m.tip.snapshot = m.tip.size+1, m.tip.clocks.TimeAfter(m.tip.time, now), nil, false
	m.tip.bytes += changed
	if !m.inline {
		m.digest.offer()
	}
}

// earlierOr returns rules.Earlier if a reference has been used.
func (m *Machine) earlierOr(otherwise error, member, ref string) error {
	defer m.txn.discard()
	if row := m.txn.Get(m.referenceKey(member, ref)); row != nil {
		return earlierAt(row)
	}
	return otherwise
}

func (m *Machine) referenceKey(member, ref string) []byte {
	return rules.AppendReferenceKey(m.txn.lend(2+len(member)+len(ref)), member, ref)
}

func earlierAt(referenceRow []byte) error {
	position, _ := binary.Uvarint(referenceRow)
	return rules.Earlier{Position: position}
}

// runRules judges a write in order, against the rows at the tip, and leaves its changes in the txn.
func (m *Machine) runRules(c rules.Context, w *write) (*governance.Roster, error) {
	t := &m.txn
	m.judgedInOrder++
	m.sketcher.Reset()
	var sketch rules.Sketch
	sketchWrite(&sketch, &m.sketcher, t, &c, m.tip.roster, &w.Write)
	m.concerned, m.objection = sketch.Concerned, sketch.Objection
	if t.fill(sketch.Changes, c.Position); sketch.Err != nil || w.Op < entry.FirstGovernanceOp {
		return m.tip.roster, sketch.Err
	}
	if w.Ref == "" {
		return nil, rules.Refuse("malformed", "a governance write must name a reference")
	}
	// The roster may keep any part of the write, whose bytes may be used again.
	kept := w.Write
	c.Member, kept.Document, kept.Ref, kept.Payload = strings.Clone(c.Member), strings.Clone(w.Document), strings.Clone(w.Ref), bytes.Clone(w.Payload)
	return governance.Apply(keepingTxn{t}, c, m.tip.roster, kept)
}

// IsNew tells whether the write made an entry.
func (o *Outcome) IsNew() bool { return !o.Earlier && o.Denial == nil }

func (m *Machine) buildWrite(leader Leader, turn *Turn, r *Request, key *governance.Key, w *write, now entry.Time, outOfOrder bool) Outcome {
	s := r.signed
	if w.malformed != nil {
		return Outcome{Denial: rules.Refuse("malformed", "%v", w.malformed)}
	}
	authorized := m.authorize(s, *key, w, now) == nil
	paced := authorized && m.tip.roster.LeavesPaceToLeader(w.Op)
	if paced && m.paces.usedUp(s.member, leader.Elapsed()) {
		return outcomeOf(m.earlierOr(governance.TooManyChanges(s.member), s.member, w.Ref))
	}
	var objection error
	if authorized && trade.Version1CouldHarm(m.tip.roster, w.Write) && m.beganUnderVersion1() && leader.Entries() != nil {
		objection = m.checkVersion1Faults(leader.Entries(), turn, r, w)
	}
	if objection == nil && w.Op == trade.OpPresent && !m.genesis.Roster().Has(governance.StrictControls) {
		objection = trade.CheckOnceRefused(&m.txn, w.Write)
		m.txn.discard()
	}
	if objection == nil && authorized && !outOfOrder { // Such a write is not saved in any case, and a dry run has no view to read.
		objection = m.checkOldFilings(turn, s.member, &w.Write)
	}
	err := m.applyWrite(s, key, w, now, func(after *governance.Roster, ofRules *rules.Denial) error {
		switch {
		case ofRules != nil && objection == nil:
			objection = ofRules
		case w.Op == governance.OpVote && after != m.tip.roster:
			objection = cmp.Or(m.tip.roster.CheckDecided(&m.txn, w.Document), leader.CheckVote(after))
		case w.Op == governance.OpPropose:
			objection = m.tip.roster.CheckProposed(&m.txn, w.Document)
		}
		if objection == nil && outOfOrder {
			return errOutOfOrder
		}
		return objection
	})
	if err == nil {
		m.noteOldFiling(s.member, &w.Write)
		if m.leaveMarks(s, w); paced {
			m.paces.count(s.member, leader.Elapsed())
		}
		return Outcome{Position: m.tip.size - 1}
	}
	outcome := outcomeOf(err)
	denial := outcome.Denial
	if denial == nil {
		return outcome
	}
	if m.awaitsMembers(s, now, denial) && leader.AskTime(denial.Deadline, s.extras.Clock) {
		return Outcome{Denial: errOutOfOrder} // it goes again, and so does the rest of its request
	}
	lateVote := authorized && (w.Op == governance.OpVote || w.Op == governance.OpWithdraw) && denial.Final
	if lateVote || denial.Rule == trade.RulePastExpiry || denial.Rule == trade.RuleLapsed {
		if atTip := m.lateAtTip(s, w, denial.Rule); atTip != nil {
			outcome.Denial = atTip
		} else {
			denial.Final = false
			leader.AskRoot() // or on an idle ledger its own time would stay before the deadline
		}
	} else if denial.Rule == ruleExpired && !denial.Final {
		leader.AskRoot() // which proves the time to a client whose own clock is slow
	}
	return outcome
}

// lateAtTip returns the rules' denial of a write at the ledger's own time, if that is final or by a given rule. A proposal, credit or
// offer that has run out only by this leader's clock may be open by the next one's, and so may any while a reset of time waits.
func (m *Machine) lateAtTip(s *signed, w *write, rule string) *rules.Denial {
	if m.tip.clocks.Resets != m.tip.roster.TimeResets {
		return nil
	}
	defer m.txn.discard()
	_, err := m.runRules(m.contextAt(s, m.tip.time), w)
	if denial, denied := errors.AsType[*rules.Denial](err); denied && (denial.Final || denial.Rule == rule) {
		return denial
	}
	return nil
}

func outcomeOf(err error) Outcome {
	if earlier, ok := errors.AsType[rules.Earlier](err); ok {
		return Outcome{Position: earlier.Position, Earlier: true, Present: earlier.Present}
	}
	if denial, ok := errors.AsType[*rules.Denial](err); ok {
		return Outcome{Denial: denial}
	}
	return Outcome{Denial: rules.NotNow("busy", "%v", err)}
}

// applyWrites applies the entries that a leader built.
func (m *Machine) applyWrites(u *Unit) error {
	key, denial := m.authenticate(u.signed)
	if denial != nil {
		return denial
	}
	before := m.tip.bytes
	for i := range u.signed.writes {
		if m.tip.bytes-before > m.gatherFrom {
			m.txn.gather()
		}
		if err := m.applyWrite(u.signed, &key, &u.signed.writes[i], u.Time, nil); err != nil {
			return &EntryError{i, fmt.Errorf("the rules do not allow the write: %w", err)}
		}
		m.leaveMarks(u.signed, &u.signed.writes[i])
		m.noteOldFiling(u.signed.member, &u.signed.writes[i].Write)
	}
	m.tip.bytes += m.txn.acceptGathered()
	return nil
}
