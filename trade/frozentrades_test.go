package trade_test

import (
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/rules"
	"tidewater.example/tidewater/trade"
)

// market draws the trades of a port, and adds every other event, sealed documents, filings and clocks that disagree. It judges nothing.
type market struct {
	*port
	credits []string
}

// playTrades writes what becomes of 60,000 writes, and the rows that they leave. Every event must be saved in both forms.
func playTrades(t *testing.T, out io.Writer, version int) {
	reached := map[string]bool{}
	for seed := range uint64(60) {
		m := &market{port: &port{world: newWorld(), Rand: rand.New(rand.NewPCG(seed, 6)), before: map[string]trade.Claim{}}}
		m.setVersion(version)
		m.setMember("bank4", false)
		for step := range uint64(1000) {
			m.govern(step == seed%4*300)
			who, write := m.draw()
			err := m.judge(who, write)
			if fmt.Fprintln(out, outcome(err)); err == nil {
				fmt.Fprintf(out, "%x\n", m.changes)
				reached[fmt.Sprint(write.Op, trade.IsSealed(write.Document))] = true
			}
		}
	}
	for op := trade.OpIssueBill; op <= trade.OpKeep; op++ {
		for _, sealed := range []bool{false, true} {
			if trade.KindOf(op) != 0 && !reached[fmt.Sprint(op, sealed)] {
				t.Errorf("%s is never saved (sealed: %v)", trade.EventName(op), sealed)
			}
		}
	}
}

func (m *market) govern(seal bool) {
	if m.time += entry.Time(m.IntN(20)); m.IntN(60) == 0 {
		m.time += 14 * 24 * 3600 * 1000
	}
	if seal {
		m.publishNumberKey("shipper1", 1)
		m.publishNumberKey("bank1", 1)
	}
	if m.IntN(1500) == 0 {
		m.put(governance.Member{Name: anyOf(m.port, "bank2", "bank3"), Left: true, Successor: anyOf(m.port, "", "bank4")})
	}
}

// number mostly gives a new id the form that its issuer must use.
func (m *market) number(issuer string) (string, trade.Label) {
	if m.numbers++; m.roster.SealsNumbers(issuer) == (m.IntN(20) == 0) {
		return fmt.Sprint(issuer, "/", m.numbers), trade.Label{}
	}
	letters := strings.Map(func(digit rune) rune { return digit - '0' + 'A' }, fmt.Sprintf("%020d", m.numbers))
	return issuer + "/" + trade.SealedMark + letters, labelUnder(byte(1 + m.IntN(20)/19))
}

func (m *market) draw() (who string, write entry.Write) {
	var e trade.Event
	switch kind := m.IntN(8); {
	case len(m.credits) == 0 || kind == 0:
		who, e = m.drawOfCredit()
	case len(m.bills) > 0 && kind == 1:
		who, e = m.drawOfOffer()
	default:
		who, e = m.drawEvent()
	}
	switch b := m.rows[string(trade.BillKey(e.Document))]; {
	case e.Op == trade.OpIssueBill && b == nil:
		e.Document, e.Label = m.number(who)
	case e.Op == trade.OpPresent:
		e.Document = m.someCredit()
	case e.Op == trade.OpSettle && m.IntN(2) == 0:
		e.Op = trade.OpRefuse
	}
	for i := range e.Issued {
		issued := &e.Issued[i]
		issued.ID, issued.Label = m.number(who)
		for _, paid := range m.bill(e.Document).Paid {
			if trade.IsSealed(issued.ID) != (m.IntN(10) == 0) {
				issued.Payees = append(issued.Payees, paid.Beneficiary.Customer)
			}
		}
	}
	if actor := m.roster.Actor(who); actor != who && actor != "" {
		who, e.For = actor, who
	}
	if m.IntN(30) == 0 {
		return who, trade.FileInstruction(who, 0, e.Write())
	}
	if e.NamesSealed() && m.IntN(2) == 0 {
		e.Envelope = []byte("grants")
	}
	return who, e.Write()
}

func (m *market) drawOfCredit() (who string, e trade.Event) {
	e = trade.Event{Op: trade.OpIssueCredit, Expiry: m.time + anyOf[entry.Time](m.port, 0, 500, 3e9), Cap: anyOf(m.port, 2, trade.Whole), Commitment: trade.Commitment{1}}
	if len(m.credits) == 0 || m.IntN(12) == 0 {
		e.Document, e.Label = m.number("bank1")
		e.CreditParties = trade.CreditParties{Beneficiary: party(anyOf(m.port, "shipper2", "shipper2", "bank2:a")), Nominated: "bank2", Confirming: anyOf(m.port, "", "bank3")}
		return "bank1", e
	}
	c := m.credit(m.someCredit())
	e.Op = anyOf(m.port, trade.OpAdvise, trade.OpConfirm, trade.OpConfirm, trade.OpAmend, trade.OpCancel, trade.OpAcceptAmendment, trade.OpRejectAmendment, trade.OpClose, trade.OpNoteCredit)
	if e.Document, e.Version = c.ID, c.Version; !trade.NamesVersion(e.Op) {
		e.Version, e.Ref = 0, fmt.Sprint(m.position)
	}
	return anyOf(m.port, "bank1", "bank2", "bank3", c.Beneficiary.Member), e
}

func (m *market) someCredit() string { return anyOf(m.port, m.credits[max(0, len(m.credits)-3):]...) }

func (m *market) drawOfOffer() (who string, e trade.Event) {
	b := m.someBill()
	to := party(anyOf(m.port, portParties...))
	who, e = b.Holder.Member, trade.Event{Document: b.ID, Version: b.Version, Commitment: trade.Commitment{2}, Claim: b.Claim()}
	e.Offer, e.LapseMillis = trade.OfferTerms{To: to, AgainstPayment: m.IntN(3) > 0, Endorse: m.IntN(2) == 0}, anyOf[uint64](m.port, 200, 3e9)
	if e.Op = anyOf(m.port, trade.OpOffer, trade.OpOffer, trade.OpOffer, trade.OpNoteBill, trade.OpCertify, trade.OpSurrenderForPaper); !b.Offer.IsZero() {
		who, e.Op = anyOf(m.port, who, b.Offer.To.Member), anyOf(m.port, trade.OpTake, trade.OpTake, trade.OpDecline, trade.OpRetract, trade.OpPaid, trade.OpUnwind)
		if e.Op == trade.OpPaid || !b.Offer.AgainstPayment {
			e.Holder = b.Offer.To
		}
	}
	if !trade.NamesVersion(e.Op) {
		e.Version, e.Ref = 0, fmt.Sprint(m.position)
	}
	return who, e
}

// judge applies a write, now and then under clocks that disagree, and keeps track of the documents.
func (m *market) judge(who string, write entry.Write) error {
	c := rules.Context{Position: m.position, Time: m.time, Member: who}
	if m.IntN(4) == 0 {
		c.Doubt = rules.Doubt{Behind: anyOf[entry.Time](m.port, 0, 500, 2e9), Ahead: anyOf[entry.Time](m.port, 0, 500, 2e9), Unborne: m.IntN(3) == 0}
	}
	m.changes, m.reads = map[string][]byte{}, nil
	if err := trade.Apply(m.world, c, m.roster, write); err != nil {
		return err
	}
	for _, key := range slices.Sorted(maps.Keys(m.changes)) {
		switch id, isNew := key[1:], m.rows[key] == nil; trade.Kind(key[0]) {
		case trade.KindBill:
			if isNew {
				m.bills = append(m.bills, id)
			} else {
				m.before[id] = new(m.bill(id)).Claim()
			}
		case trade.KindCredit:
			if isNew {
				m.credits = append(m.credits, id)
			}
		}
	}
	maps.Copy(m.rows, m.changes)
	m.position++
	return nil
}
