package trade_test

import (
	"cmp"
	"slices"
	"strings"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/trade"
)

// twin is the rules again, as plainly as they can be put: one condition for each row of the tables in
// docs/trade.md, with no encoding, no pages, no reasons and no running totals.
type twin struct {
	old        bool // version 1 is in force
	successors map[string]string
	members    map[string]bool // true until it leaves
	bills      map[string]*twinBill
	credits    map[string]*twinCredit
	records    map[string]*twinRecord
	history    map[string][]trade.Mark // by row key
}

type twinBill struct {
	state                    string
	holder, endorsee         trade.Party
	straight, named, pledged bool
	commitment               trade.Commitment
}

type twinCredit struct {
	state              string
	parties            trade.CreditParties
	terms              trade.CreditTerms
	advised, confirmed bool
	pending            *trade.Event
	accepted           []string
	drawings           map[string]*twinDrawing
}

type twinDrawing struct {
	state, presenter, payer string
	late, waived            bool
	share                   trade.Share
	bills, refusers         []string
	reimbursers, disputers  []string
	oldHonour               bool // honoured under version 1, so its bills do not count as paid for
	touched                 bool // by an event under version 2
}

type twinRecord struct {
	creator, value string
	shared         bool
}

func (m *twin) version(key []byte) uint64 {
	if marks := m.history[string(key)]; len(marks) > 0 {
		return marks[len(marks)-1].Version
	}
	return 0
}

func (m *twin) mark(key []byte, position, versions uint64) {
	m.history[string(key)] = append(m.history[string(key)], trade.Mark{Position: position, Version: m.version(key) + versions})
}

func (m *twin) lock(bill string) (credit, drawing string) {
	for id, c := range m.credits {
		for number, d := range c.drawings {
			if d.live() && slices.Contains(d.bills, bill) {
				return id, number
			}
		}
	}
	return "", ""
}

func (m *twin) locked(bill string) bool {
	credit, _ := m.lock(bill)
	return credit != ""
}

// one reports whether two members count as one party.
func (m *twin) one(a, b string) bool {
	return a == b || m.successors[a] != "" && m.one(m.successors[a], b) || m.successors[b] != "" && m.one(a, m.successors[b])
}

func (m *twin) paid(bill string, to trade.Party) bool {
	for _, c := range m.credits {
		for _, d := range c.drawings {
			if p := c.parties.Beneficiary; d.payer != "" && !d.oldHonour && slices.Contains(d.bills, bill) && p.Customer == to.Customer && m.one(p.Member, to.Member) {
				return true
			}
		}
	}
	return false
}

// claim is what is true of a bill.
func (m *twin) claim(id string) trade.Claim {
	b := m.bills[id]
	if b == nil {
		return trade.Claim{}
	}
	claim := trade.Claim{
		Version: m.version(trade.BillKey(id)), State: 1, Holder: b.holder, Endorsee: b.endorsee,
		Straight: b.straight, Named: b.named, Pledged: b.pledged, Commitment: b.commitment,
	}
	for claim.State.String() != b.state {
		claim.State++
	}
	claim.Credit, claim.Drawing = m.lock(id)
	return claim
}

func (d *twinDrawing) live() bool { return d.state == "presented" || d.state == "refused" }

func (c *twinCredit) totals() (drawn trade.Share, open uint64) {
	for _, d := range c.drawings {
		if d.payer != "" {
			drawn += d.share
		}
		if d.live() || d.state == "honoured" && !d.touched {
			open++
		}
	}
	return drawn, open
}

func (c *twinCredit) confirmer() string {
	if c.confirmed {
		return cmp.Or(c.parties.Confirming, c.parties.Nominated)
	}
	return ""
}

func keyOf(e trade.Event) []byte { return append([]byte{byte(trade.KindOf(e.Op))}, e.Document...) }

// apply reports whether the event is saved.
func (m *twin) apply(who string, e trade.Event, position uint64, now entry.Time) bool {
	among := func(events string) bool { return slices.Contains(strings.Fields(events), trade.OpName(e.Op)) }
	if m.old && among("certify reimburse dispute") || e.For == "" && m.successors[who] != "" || e.For != "" && m.successors[e.For] != who {
		return false
	}
	who = cmp.Or(e.For, who)
	staying, known := m.members[who]
	takesOn := among("pledge note advise confirm amend put certify") || among("issue") && e.Version == 0 || m.old && among("issue present honour")
	if !known || !staying && takesOn || e.Ref == "" && e.Version != m.version(keyOf(e)) {
		return false
	}
	for _, name := range []string{e.Holder.Member, e.Endorsee.Member, e.Beneficiary.Member, e.Nominated, e.Advising, e.Confirming} {
		b := m.bills[e.Document]
		has := !m.old && trade.KindOf(e.Op) == trade.KindBill && b != nil && (name == b.holder.Member || name == b.endorsee.Member)
		if name != "" && !m.members[name] && !has {
			return false
		}
	}
	if e.Op == trade.OpCertify {
		return e.Claim == m.claim(e.Document)
	}
	var saved bool
	switch trade.KindOf(e.Op) {
	case trade.KindBill:
		saved = m.applyToBill(who, e)
	case trade.KindCredit:
		saved = m.applyToCredit(who, e, now)
	default:
		r := cmp.Or(m.records[e.Document], &twinRecord{creator: who, shared: e.Shared})
		if saved = r.shared || r.creator == who && !e.Shared; saved {
			r.value, m.records[e.Document] = string(e.Value), r
		}
	}
	if !saved {
		return false
	}
	if e.Ref == "" || e.Op == trade.OpPutRecord {
		m.mark(keyOf(e), position, 1)
	} else {
		m.mark(keyOf(e), position, 0)
	}
	for _, bill := range e.Bills {
		m.mark(trade.BillKey(bill.ID), position, 1)
	}
	return true
}

func (m *twin) applyToBill(who string, e trade.Event) bool {
	b, carrier := m.bills[e.Document], strings.HasPrefix(e.Document, who+"/")
	entitled := b != nil && (b.endorsee == trade.Party{} || b.endorsee == b.holder)
	if e.Op == trade.OpIssueBill && carrier && strings.HasPrefix(who, "shipper") && (b == nil || b.state == "void" && (m.old || !entitled || e.Holder == b.holder)) {
		m.bills[e.Document] = &twinBill{state: "active", holder: e.Holder, endorsee: e.Endorsee, straight: e.Straight, commitment: e.Commitment}
		return true
	}
	if b == nil {
		return false
	}
	holds := b.state == "active" && b.holder.Member == who && !m.locked(e.Document)
	decides := carrier && strings.HasPrefix(b.state, "surrendered") && e.Surrenderer == b.holder.Member
	switch op := e.Op; {
	case op == trade.OpTransfer && holds && !b.pledged:
		b.holder = e.Holder
	case op == trade.OpEndorse && holds && entitled && !b.straight && !b.named && (!b.pledged || e.Holder.IsZero()):
		b.endorsee, b.named, b.holder = e.Endorsee, e.Named, cmp.Or(e.Holder, b.holder)
	case op == trade.OpPledge && holds && !b.pledged && strings.HasPrefix(who, "bank"):
		b.pledged = true
	case op == trade.OpRelease && holds && b.pledged:
		b.pledged, b.holder = false, cmp.Or(e.Holder, b.holder)
	case op == trade.OpSurrender && holds && !b.pledged && e.ForAmendment && (entitled || m.old):
		b.state = "surrendered-for-amendment"
	case op == trade.OpSurrender && holds && !b.pledged && entitled:
		b.state = "surrendered-for-delivery"
	case op == trade.OpAcceptSurrender && decides:
		b.state = map[string]string{"surrendered-for-amendment": "void", "surrendered-for-delivery": "accomplished"}[b.state]
	case op == trade.OpRejectSurrender && decides:
		b.state = "active"
	case op == trade.OpNoteBill && (carrier || who == b.holder.Member || who == b.endorsee.Member || strings.HasPrefix(who, "insurer")):
	default:
		return false
	}
	return true
}

func (m *twin) applyToCredit(who string, e trade.Event, now entry.Time) bool {
	c, issuer := m.credits[e.Document], strings.HasPrefix(e.Document, who+"/")
	notBank := func(name string) bool { return name != "" && !strings.HasPrefix(name, "bank") }
	if e.Op == trade.OpIssueCredit && issuer && c == nil && (m.old || now <= e.Expiry) && !slices.ContainsFunc([]string{who, e.Nominated, e.Advising, e.Confirming}, notBank) {
		terms := trade.CreditTerms{Commitment: e.Commitment, Expiry: e.Expiry, Cap: e.Cap}
		m.credits[e.Document] = &twinCredit{state: "open", parties: e.CreditParties, terms: terms, drawings: map[string]*twinDrawing{}}
		return true
	}
	if c == nil {
		return false
	}
	p := c.parties
	if e.Op == trade.OpNoteCredit {
		return issuer || strings.HasPrefix(who, "insurer") || slices.Contains([]string{p.Beneficiary.Member, p.Nominated, p.Advising, p.Confirming}, who)
	}
	drawn, open := c.totals()
	answers := c.pending != nil && (who == p.Beneficiary.Member || who == c.confirmer())
	unanswered := who == p.Beneficiary.Member && !slices.Contains(c.accepted, "beneficiary") || who == c.confirmer() && !slices.Contains(c.accepted, "confirmer")
	switch op := e.Op; {
	case c.state != "open" && (m.old || op != trade.OpSettle && op != trade.OpReimburse && op != trade.OpDispute):
		return false
	case op == trade.OpAdvise && !c.advised && who == cmp.Or(p.Advising, p.Nominated):
		c.advised = true
	case op == trade.OpConfirm && !c.confirmed && (who == p.Confirming || m.old && p.Confirming == "" && who == p.Nominated):
		c.confirmed = true
	case (op == trade.OpAmend && e.Cap >= drawn || op == trade.OpCancel) && issuer && c.pending == nil:
		c.pending, c.accepted = &e, nil
	case op == trade.OpRejectAmendment && answers && (m.old || unanswered):
		c.pending = nil
	case op == trade.OpAcceptAmendment && answers:
		return c.accept(who)
	case op == trade.OpClose && issuer && now > c.terms.Expiry && (m.old || c.pending == nil || now > c.pending.Expiry) && open == 0:
		c.state, c.pending = "closed", nil
	default:
		return m.applyToDrawing(who, e, c, now)
	}
	return true
}

func (c *twinCredit) accept(who string) bool {
	drawn, open := c.totals()
	cancels := c.pending.Op == trade.OpCancel
	// Acceptance is given in a role: a beneficiary that confirms later must accept again as confirmer.
	accepted := slices.Clone(c.accepted)
	for role, member := range map[string]string{"beneficiary": c.parties.Beneficiary.Member, "confirmer": c.confirmer()} {
		if member == who && !slices.Contains(accepted, role) {
			accepted = append(accepted, role)
		}
	}
	all := slices.Contains(accepted, "beneficiary") && (!c.confirmed || slices.Contains(accepted, "confirmer"))
	switch {
	case len(accepted) == len(c.accepted), !cancels && c.pending.Cap < drawn, all && cancels && open > 0:
		return false
	case !all:
		c.accepted = accepted
	case cancels:
		c.state, c.pending = "cancelled", nil
	default:
		c.terms, c.pending = trade.CreditTerms{Commitment: c.pending.Commitment, Expiry: c.pending.Expiry, Cap: c.pending.Cap}, nil
	}
	return true
}
