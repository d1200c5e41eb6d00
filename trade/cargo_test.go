package trade_test

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/lab/effort"
	"tidewater.example/tidewater/trade"
)

// port plays random trades under the newest version, and follows each cargo through all its bills by itself.
type port struct {
	*world
	*rand.Rand
	t       *testing.T
	bills   []string
	numbers int
	paidTo  map[string][]trade.Party // by bill, also for those that it descends from
	before  map[string]trade.Claim   // each bill before its last change
	refused []attempt
	reached map[string]int
}

var (
	portCredits = []string{"bank1/A", "bank1/B", "bank3/C"}
	portParties = []string{"shipper2", "shipper2", "shipper2", "bank1", "bank2", "bank2:a", "bank3"}
)

func anyOf[T any](p *port, choices ...T) T { return choices[p.IntN(len(choices))] }

func (p *port) newNumber() string {
	p.numbers++
	return fmt.Sprint("shipper1/", p.numbers)
}

func (p *port) someBill() trade.Bill { return p.bill(anyOf(p, p.bills[max(0, len(p.bills)-6):]...)) }

func (p *port) drawings() (all []trade.Drawing) {
	for _, key := range slices.Sorted(maps.Keys(p.rows)) {
		if kind, credit, number := trade.SplitKey([]byte(key)); kind == trade.KindDrawing {
			all = append(all, p.drawing(credit, number))
		}
	}
	return all
}

func (p *port) drawEvent() (who string, e trade.Event) {
	if len(p.bills) == 0 || p.IntN(40) == 0 {
		return "shipper1", trade.Event{Op: trade.OpIssueBill, Document: p.newNumber(), Holder: party(anyOf(p, portParties...))}
	}
	b := p.someBill()
	if b.Credit != "" || b.State == trade.Active && p.IntN(5) == 0 {
		return p.drawOfDrawing(&b)
	}
	who, e = b.Holder.Member, trade.Event{Document: b.ID, Version: b.Version, Holder: party(anyOf(p, portParties...)), ForAmendment: p.IntN(8) > 0, Surrenderer: b.Holder.Member}
	e.Endorsee = anyOf(p, nobody, nobody, nobody, e.Holder, e.Holder, party(anyOf(p, portParties...)))
	if e.Op = anyOf(p, trade.OpTransfer, trade.OpTransfer, trade.OpEndorse, trade.OpPledge, trade.OpRelease, trade.OpSurrender, trade.OpReturn); b.State != trade.Active || p.IntN(20) == 0 {
		who, e.Op = "shipper1", anyOf(p, trade.OpAcceptSurrender, trade.OpRejectSurrender, trade.OpIssueBill, trade.OpReplace, trade.OpReplace)
	}
	switch e.Op {
	case trade.OpReturn:
		e.Holder, e.Endorsee = anyOf(p, b.ReturnTo.Holder, p.before[b.ID].Holder), p.before[b.ID].Endorsee
	case trade.OpAcceptSurrender:
		e.Outcome = anyOf(p, 0, trade.Void, trade.Accomplished)
	case trade.OpReplace:
		if other := p.someBill(); other.ID != b.ID && other.State != trade.Active {
			e.Bills = []trade.BillVersion{{ID: other.ID, Version: other.Version}}
		}
		for i := range 1 + p.IntN(2) {
			e.Issued = append(e.Issued, trade.IssuedBill{ID: p.newNumber(), Commitment: trade.Commitment{byte(i)}, Holder: anyOf(p, b.Holder, b.Holder, e.Holder)})
		}
	}
	return who, e
}

func (p *port) drawOfDrawing(b *trade.Bill) (who string, e trade.Event) {
	e = trade.Event{Document: b.Credit, Drawing: b.Drawing, Ref: fmt.Sprint(p.Uint64()), Share: 1, Bills: []trade.BillVersion{{ID: b.ID, Version: b.Version}}}
	if b.Credit == "" {
		all := p.drawings()
		if len(all) == 0 || p.IntN(4) > 0 {
			e.Op, e.Document, e.Drawing = trade.OpPresent, anyOf(p, portCredits...), e.Ref
			return b.Holder.Member, e
		}
		d := anyOf(p, all...)
		e.Document, e.Drawing, e.Bills = d.Credit, d.Number, d.ForwardedBills()
	}
	e.Op = anyOf(p, trade.OpHonour, trade.OpHonour, trade.OpReimburse, trade.OpReimburse, trade.OpKeep, trade.OpKeep, trade.OpDispute, trade.OpSettle, trade.OpWithdraw)
	if p.drawing(e.Document, e.Drawing).KeptBy != "" {
		e.Op = trade.OpReimburse
	}
	e.ToConfirmer = p.IntN(4) == 0
	if p.IntN(8) > 0 {
		e.Payees = slices.Repeat([]string{p.credit(e.Document).Beneficiary.Customer}, len(e.Bills))
	}
	if p.IntN(6) == 0 && e.Op != trade.OpHonour {
		e.Bills, e.WithoutBills = nil, p.IntN(2) == 0
	} else if len(e.Bills) > 0 && p.IntN(6) == 0 {
		e.Bills[0].Version += p.Uint64N(3)
	}
	return anyOf(p, "bank1", "bank2", "bank2", "bank3", b.Holder.Member), e
}

func (p *port) step() {
	if p.IntN(10) == 0 {
		p.time += entry.Time(trade.KeepTime.Milliseconds())
	}
	if leaver, _ := p.roster.Member(anyOf(p, "bank1", "bank2")); p.IntN(1500) == 0 {
		p.succeed(leaver.Name, anyOf(p, "bank3", "bank4"))
	}
	who, e := p.drawEvent()
	if actor := p.roster.Actor(who); actor != who {
		who, e.For = actor, who
	}
	write, old := e.Write(), maps.Clone(p.rows)
	if err := p.apply(who, write); err != nil {
		if p.reached[outcome(err)]++; strings.HasPrefix(outcome(err), "refused") {
			p.refused = append(p.refused, attempt{who, write})
		}
		return
	}
	e = must(trade.ParseEvent(write))
	p.reached[trade.EventName(e.Op)]++
	var named []string
	trade.Keys(nil, write, func(key []byte) { named = append(named, string(key)) })
	for key := range p.changes {
		if key[0] == byte(trade.KindBill) {
			p.law(slices.Contains(named, key) && e.Touches(trade.KindBill, key[1:]), "a bill changes that the write does not name", e)
			was, _ := trade.DecodeBill(key[1:], old[key])
			p.judgeBill(cmp.Or(e.For, who), e, was, p.bill(key[1:]))
		}
	}
	p.judgeDrawings(cmp.Or(e.For, who), e)
	for _, a := range p.refused[max(0, len(p.refused)-40):] {
		p.law(p.try(a.who, a.write) != nil, "a refusal is lifted of: "+trade.Describe(a.write), e)
	}
}

func (p *port) law(holds bool, violation string, e trade.Event) {
	if !holds {
		p.t.Fatalf("%s, by: %s", violation, trade.Describe(e.Write()))
	}
}

func (p *port) judgeBill(who string, e trade.Event, was, is trade.Bill) {
	if was.Version == 0 {
		p.bills = append(p.bills, is.ID)
		for _, old := range e.Replaced() {
			p.paidTo[is.ID] = append(p.paidTo[is.ID], p.paidTo[old.ID]...)
			p.law(p.bill(old.ID).State == trade.Replaced && p.bill(old.ID).Holder == is.Holder, "an old bill lives on, or its cargo changes hands", e)
		}
	}
	p.law(was.State != trade.Replaced && was.State != trade.Accomplished, "an ended bill changes", e)
	p.law(was.Credit == "" || was.Credit == e.Document && was.Drawing == e.Drawing, "a lock does not hold", e)
	p.law(is.State != trade.Replaced || was.State == trade.SurrenderedForAmendment || was.State == trade.Void, "a bill is replaced unasked", e)
	switch last := p.before[is.ID]; e.Op {
	case trade.OpHonour:
		beneficiary := p.credit(e.Document).Beneficiary
		p.law(!slices.Contains(p.paidTo[is.ID], beneficiary), "a cargo pays its beneficiary twice", e)
		p.law(is.Credit != "" || who == trade.Issuer(e.Document), "a bill is free before the issuer has paid", e)
		p.paidTo[is.ID] = append(p.paidTo[is.ID], beneficiary)
	case trade.OpKeep:
		d := p.drawing(e.Document, e.Drawing)
		mayKeep := slices.Contains(d.DisputedBy, trade.Issuer(d.Credit)) || p.time > d.KeepAfter || p.roster.Actor(who) == p.roster.Actor(trade.Issuer(d.Credit))
		p.law(mayKeep && was.Holder.Member == who && is.Holder == was.Holder && is.Credit == "", "a bill is kept from the issuer", e)
	case trade.OpReturn:
		restores := last.State == trade.Active && last.Holder.Member != who && is.Holder == last.Holder && is.Endorsee == last.Endorsee && is.Named == last.Named
		voids := last.State != trade.Active && is.State == trade.Void && len(p.paidTo[is.ID]) == 0
		p.law(was.Holder.Member == who && last.Credit == "" && (restores || voids), "a return does more than undo a gift", e)
		p.law(was.Endorsee.IsZero() || was.Endorsee.Member == who || is.Endorsee == was.Endorsee, "a return ends another member's title", e)
	}
	p.before[is.ID] = was.Claim()
}

func (p *port) judgeDrawings(who string, e trade.Event) {
	locks := map[string]string{}
	for _, d := range p.drawings() {
		if e.Op == trade.OpReimburse && e.Drawing == d.Number && d.Payer != trade.Issuer(d.Credit) {
			p.law(e.ToConfirmer == (len(d.ReimbursedBy) > 1), "the bank that honoured is repaid twice, or the confirmer for nothing", e)
		}
		for _, named := range d.Bills {
			b := p.bill(named.ID)
			if d.Live() || d.HeldBy != "" {
				p.law(locks[b.ID] == "" && (d.Live() || b.Holder.Member == d.HeldBy && slices.Contains(d.ForwardedBills(), trade.BillVersion{ID: b.ID, Version: b.Version})), "a drawing loses its bill", e)
				locks[b.ID] = d.Number
			}
			if e.Op == trade.OpReimburse && e.Drawing == d.Number && who == trade.Issuer(d.Credit) {
				p.law(e.WithoutBills && d.KeptBy != "" || b.Holder == party(who) && b.Credit == "", "the issuer pays for a bill that it does not get", e)
			}
		}
	}
	for _, id := range p.bills {
		p.law(p.bill(id).Drawing == locks[id], "a bill's lock disagrees with the drawings", e)
	}
}

func TestNoCargoIsPaidForTwiceOrLostToItsBank(t *testing.T) {
	reached := map[string]int{}
	for seed := range effort.Seeds(uint64(40)) {
		p := &port{world: newWorld(), Rand: rand.New(rand.NewPCG(seed, 6)), t: t, paidTo: map[string][]trade.Party{}, before: map[string]trade.Claim{}, reached: reached}
		p.setMember("bank4", false)
		terms := trade.CreditTerms{Expiry: trade.MaxExpiry, Cap: trade.Whole}
		p.play(t, line{saved, "bank1", trade.IssueCredit(portCredits[0], confirmed, terms)}, line{saved, "bank3", trade.Confirm(portCredits[0], 1)},
			line{saved, "bank1", trade.IssueCredit(portCredits[1], trade.CreditParties{Beneficiary: party("bank2:a"), Nominated: "bank3"}, terms)},
			line{saved, "bank3", trade.IssueCredit(portCredits[2], trade.CreditParties{Beneficiary: party("shipper2"), Nominated: "bank2"}, terms)})
		for range 2000 {
			p.step()
		}
	}
	for _, want := range []string{"bill.replace", "bill.return", "credit.keep", "credit.reimburse", "refused already-paid", "refused bills-kept", "refused owes-confirmer", "refused not-returnable", "not now not-disputed"} {
		if reached[want] == 0 {
			t.Errorf("no sequence reached %q: %v", want, reached)
		}
	}
}
