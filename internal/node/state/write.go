package state

import (
	"encoding/binary"
	"errors"
	"fmt"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/merkle"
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

// authenticate returns the key that signed a request.
func (m *Machine) authenticate(s *signed) (governance.Key, *rules.Denial) {
	key, known := m.tip.roster.Key(s.member, s.key)
	if !known {
		return key, rules.NotNow("unknown-key", "the ledger knows no key %d of a member %s", s.key, s.member)
	}
	if !s.verify(key.Public) {
		return key, badSignature(s)
	}
	return key, nil
}

// authorize returns why a key may not sign a write at this time, or nil.
func (m *Machine) authorize(s *signed, key governance.Key, w *write, now entry.Time) *rules.Denial {
	switch {
	case key.Revoked:
		return rules.Refuse("revoked-key", "key %d of %s has been revoked", s.key, s.member)
	case now > s.expiry:
		// It is final only once the ledger itself has passed the expiry: the next leader's clock may be behind this one's.
		denial := rules.Refuse("expired", "the request expired at %v, and the ledger time is %v", s.expiry, now)
		denial.Final = m.tip.time > s.expiry
		return denial
	case w.Op >= entry.FirstGovernanceOp && !key.Governance:
		return rules.Refuse("wrong-key", "this write needs the governance key of %s, and key %d is a writer key", s.member, s.key)
	case w.Op < entry.FirstGovernanceOp && key.Governance:
		return rules.Refuse("wrong-key", "this write needs a writer key of %s, and key %d is its governance key", s.member, s.key)
	}
	return nil
}

// applyWrite applies one authenticated write at the tip, or returns why not and changes nothing.
// It keeps key up to date, since a request may revoke the key that signed it.
func (m *Machine) applyWrite(s *signed, key *governance.Key, w *write, now entry.Time) error {
	logged := len(m.txn.log)
	m.txn.end, m.txn.fetched = m.tip.size+1, w.fetched
	// A duplicate is recognised for ever, whatever has happened to its key. Only the rules can tell
	// that a version has been used, but a reference needs none of them.
	denial := m.authorize(s, *key, w, now)
	if denial != nil && w.Ref != "" {
		return m.earlierOr(denial, s.member, w.Ref)
	}
	roster, err := m.runRules(rules.Context{Ledger: m.id, Position: m.tip.size, Time: now, Member: s.member}, w.Write)
	if denial != nil && !errors.As(err, new(rules.Earlier)) {
		err = denial
	}
	if err != nil {
		m.txn.undo(logged)
		return err
	}
	if roster != m.tip.roster {
		*key, _ = roster.Key(s.member, s.key)
	}
	m.tip.size, m.tip.time, m.tip.roster, m.tip.sum, m.tip.snapshot = m.tip.size+1, now, roster, nil, false
	if !m.inline {
		m.digest.offer(m.txn.log)
	}
	return nil
}

// earlierOr returns rules.Earlier if a reference has been used. It leaves the row's key in txn.key.
func (m *Machine) earlierOr(otherwise error, member, ref string) error {
	t := &m.txn
	t.key = rules.AppendReferenceKey(t.key[:0], member, ref)
	if row := t.Get(t.key); row != nil {
		position, _ := binary.Uvarint(row)
		return rules.Earlier{Position: position}
	}
	return otherwise
}

func (m *Machine) runRules(c rules.Context, w entry.Write) (*governance.Roster, error) {
	t := &m.txn
	if w.Ref != "" {
		if err := m.earlierOr(nil, c.Member, w.Ref); err != nil {
			return nil, err
		}
		t.Put(t.key, binary.AppendUvarint(nil, c.Position))
	}
	if w.Op < entry.FirstGovernanceOp {
		return m.tip.roster, trade.Apply(t, c, m.tip.roster, w)
	}
	if w.Ref == "" {
		return nil, rules.Refuse("malformed", "a governance write must name a reference")
	}
	return governance.Apply(t, c, m.tip.roster, w)
}

// Build runs a request's writes at the tip, as the leader does, and makes entries of those that the
// rules allow. It returns their unit, already applied, or nil if there are none. Ledger time never
// runs backward, so a now before the tip's time counts as that.
func (m *Machine) Build(r *Request, now entry.Time) (*Unit, []Outcome) {
	outcomes, logged := sliceOf(&r.oneOutcome, len(r.Bodies)), len(m.txn.log)
	now = max(now, m.tip.time)
	saved := 0
	err := m.atomically(func() error {
		key, denial := m.authenticate(&r.signed)
		if denial != nil {
			return denial
		}
		for i := range outcomes {
			if outcomes[i] = m.buildWrite(&r.signed, &key, &r.signed.writes[i], now); outcomes[i].IsNew() {
				saved++
			}
		}
		return nil
	})
	if err != nil {
		for i := range outcomes {
			outcomes[i] = outcomeOf(err)
		}
		return nil, outcomes
	}
	if saved == 0 {
		return nil, outcomes
	}
	m.finishUnit(logged)
	return r.unit(outcomes, saved, now), outcomes
}

// IsNew tells whether the write made an entry.
func (o *Outcome) IsNew() bool { return !o.Earlier && o.Denial == nil }

func (m *Machine) buildWrite(s *signed, key *governance.Key, w *write, now entry.Time) Outcome {
	if w.malformed != nil {
		return Outcome{Denial: rules.Refuse("malformed", "%v", w.malformed)}
	}
	cost := w.deniedCost()
	if cost > 0 && m.authorize(s, *key, w, now) != nil {
		cost = 0 // its rules will not run
	}
	if cost > 0 {
		if denial := m.allowances.check(s, now); denial != nil {
			return outcomeOf(m.earlierOr(denial, s.member, w.Ref))
		}
	}
	err := m.applyWrite(s, key, w, now)
	if err == nil {
		return Outcome{Position: m.tip.size - 1}
	}
	outcome := outcomeOf(err)
	if denial := outcome.Denial; denial != nil && cost > 0 {
		m.allowances.charge(s, cost)
		if denial.Final && (w.Op == governance.OpVote || w.Op == governance.OpWithdraw) {
			denial.Final = m.refusedAtTip(s, w)
		}
	}
	if denial := outcome.Denial; denial != nil && denial.Rule == trade.RulePastExpiry {
		denial.Final = m.refusedAtTip(s, w)
	}
	return outcome
}

// refusedAtTip tells whether the rules refuse a write at the ledger's own time. A proposal or a credit that
// has run out only by this leader's clock may be open by the next one's.
func (m *Machine) refusedAtTip(s *signed, w *write) bool {
	defer m.txn.undo(len(m.txn.log))
	_, err := m.runRules(rules.Context{Ledger: m.id, Position: m.tip.size, Time: m.tip.time, Member: s.member}, w.Write)
	denial, denied := errors.AsType[*rules.Denial](err)
	return denied && denial.Final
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

// maxPlainHeader bounds a header without its member's name and its seal, and maxSeal a seal without
// its omitted writes, each of which takes up to maxOmitted.
const (
	maxPlainHeader = 2 + binary.MaxVarintLen64 + 1 + 2
	maxSeal        = binary.MaxVarintLen32 + binary.MaxVarintLen64 + 64 + 2
	maxOmitted     = 2 + 32
)

// unit makes the entries of a request's saved writes, in one allocation.
func (r *Request) unit(outcomes []Outcome, saved int, now entry.Time) *Unit {
	header := entry.Header{Time: now, Member: r.Member, Sealed: true}
	header.Seal = entry.Seal{Entries: saved, Key: r.Key, Expiry: r.Expiry, Signature: r.Signature}
	size := maxSeal
	for i := range outcomes {
		if outcomes[i].IsNew() {
			size += maxPlainHeader + len(r.Member) + len(r.Bodies[i])
		} else {
			size += maxOmitted
			header.Seal.Omitted = append(header.Seal.Omitted, entry.Omitted{Index: i, Hash: r.hashes[i]})
		}
	}
	u := &r.built
	u.Entries, u.Leaves, u.Kind, u.Time = sliceOf(&r.oneEntry, saved)[:0], sliceOf(&r.oneLeaf, saved)[:0], entry.KindWrite, now
	buffer := make([]byte, 0, size)
	for i := range outcomes {
		if !outcomes[i].IsNew() {
			continue
		}
		start := len(buffer)
		buffer, header.Sealed = append(header.Append(buffer), r.Bodies[i]...), false
		e := buffer[start:len(buffer):len(buffer)]
		if len(e) > entry.MaxSize {
			panic(fmt.Sprintf("a request within the limits made an entry of %d bytes", len(e)))
		}
		u.Entries, u.Leaves = append(u.Entries, e), append(u.Leaves, merkle.LeafHash(e))
	}
	return u
}

// applyWrites applies the entries that a leader built.
func (m *Machine) applyWrites(u *Unit) error {
	if u.signed == nil {
		panic("the unit did not come from PrepareEntries")
	}
	key, denial := m.authenticate(u.signed)
	if denial != nil {
		return denial
	}
	for i := range u.signed.writes {
		if err := m.applyWrite(u.signed, &key, &u.signed.writes[i], u.Time); err != nil {
			return &EntryError{i, fmt.Errorf("the rules do not allow the write: %w", err)}
		}
	}
	return nil
}
