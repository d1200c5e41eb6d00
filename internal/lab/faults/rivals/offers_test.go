package rivals

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/receipt"
	"tidewater.example/tidewater/trade"
)

// An offer of bank1's to bank2, as it stands when a race begins.
type offer struct {
	bill                  string
	version               uint64
	until                 entry.Time
	againstPayment, taken bool
}

// allows is the table of docs/trade.md, for the event that comes next.
func (o offer) allows(op entry.Op, at entry.Time) bool {
	lapsed := at > o.until
	switch op {
	case trade.OpTake:
		return !lapsed && !o.taken
	case trade.OpPaid, trade.OpUnwind:
		return !lapsed && o.taken
	case trade.OpDecline:
		return lapsed || !o.taken
	case trade.OpRetract:
		return lapsed || !o.againstPayment
	}
	return lapsed
}

var buyer = trade.Party{Member: "bank2"}

func (r *rig) offer(bill string, lasts time.Duration, againstPayment, take bool) offer {
	done := must(r.as("bank1").Offer(r.ctx, bill, trade.OfferTerms{To: buyer, AgainstPayment: againstPayment}, client.LapsingAfter(lasts)))
	o := offer{bill: bill, version: 2, until: done.Time.Add(lasts), againstPayment: againstPayment}
	if take {
		taker := racer{client: r.as("bank2"), action: at(2, trade.Event{Op: trade.OpTake, Document: bill})}
		if taker.run(r.ctx); taker.done != nil { // on a slow machine it may have lapsed already
			o.version, o.taken = 3, true
		}
	}
	return o
}

// rivalsOf returns the events that either side might send next. If the offer lapses soon, they come around that moment.
// Unless all are wanted, it may leave out those by which a side backs out.
func (r *rig) rivalsOf(o offer, lapses, all bool) (racers []*racer) {
	add := func(member string, e trade.Event) *racer {
		e.Document = o.bill
		a := &racer{bill: o.bill, client: r.as(member), action: at(o.version, e), insists: lapses}
		if racers = append(racers, a); lapses {
			a.notBefore = o.until.UTC().Add(time.Duration(r.random.IntN(24)-16) * time.Millisecond)
		}
		return a
	}
	add("bank2", trade.Event{Op: trade.OpTake})
	add("bank1", trade.Event{Op: trade.OpPaid, Holder: buyer})
	if all || r.random.IntN(2) == 0 { // Otherwise only the lapse can beat the take or the word of payment.
		add("bank2", trade.Event{Op: trade.OpDecline})
		add("bank2", trade.Event{Op: trade.OpUnwind})
		add("bank1", trade.Event{Op: trade.OpRetract})
	}
	for _, op := range []entry.Op{trade.OpPledge, trade.OpSurrender, trade.OpSurrenderForPaper} {
		add("bank1", trade.Event{Op: op})
	}
	add("bank1", trade.Event{Op: trade.OpTransfer, Holder: trade.Party{Member: "bank3"}})
	add("bank1", trade.Event{Op: trade.OpOffer, Offer: trade.OfferTerms{To: trade.Party{Member: "bank3"}}})
	add("bank1", trade.Event{}).action = client.Action{Event: trade.Event{
		Op: trade.OpPresent, Document: "bank3/L", Ref: o.bill, Share: 1, Bills: []trade.BillVersion{{ID: o.bill, Version: o.version}},
	}}
	return racers
}

func TestOffersAgainstTheirRivals(t *testing.T) { newRig(t).raceOffers() }

// Version 5 is the last under which a lapse refuses a write for good.
func TestOffersAgainstTheirRivalsUnderVersion5(t *testing.T) { newRigOf(t, 5).raceOffers() }

func (r *rig) raceOffers() {
	must(r.as("bank3").Write(r.ctx, trade.IssueCredit("bank3/L", trade.CreditParties{Beneficiary: trade.Party{Member: "bank1"}}, trade.CreditTerms{Expiry: trade.MaxExpiry, Cap: trade.Whole})))
	winners := map[string]int{}
	for _, moment := range moments {
		var offers []offer
		var racers []*racer
		// Some outlast the race, some lapse under the next leader, and some while there is none.
		for _, lasts := range []time.Duration{time.Hour, time.Hour, 900 * time.Millisecond, 700 * time.Millisecond, 150 * time.Millisecond, 60 * time.Millisecond} {
			for kind := range 3 {
				o := r.offer(r.issue(), lasts, kind > 0, kind > 1)
				offers, racers = append(offers, o), append(racers, r.rivalsOf(o, lasts < time.Hour, false)...)
			}
		}
		r.race(moment, racers)
		for _, o := range offers {
			won := r.checkOffer(o, racers)
			winners[fmt.Sprint(won.Name, map[bool]string{true: " after the lapse"}[won.Time > o.until])]++
		}
		for _, a := range racers {
			if !a.lapsedAt.IsZero() {
				winners["losers told of a lapse"]++
			}
		}
	}
	r.Log(winners)
	r.raceForbidden()
	r.audit()
}

// raceForbidden sends only what each kind of offer forbids, so that no lawful rival can win first and hide a wrong rule.
func (r *rig) raceForbidden() {
	var racers []*racer
	for kind := range 3 {
		o := r.offer(r.issue(), time.Hour, kind > 0, kind > 1)
		racers = append(racers, slices.DeleteFunc(r.rivalsOf(o, false, true), func(a *racer) bool { return o.allows(a.action.Op, o.until) })...)
	}
	r.race(moments[1], racers)
	for _, a := range racers {
		if a.done != nil {
			r.Errorf("its offer forbids it, but this is saved: %s", trade.Describe(a.done.Event.Write()))
		}
	}
}

// checkLapsed requires that an event which the offer allows is called too late only after the lapse, by the clock that all share.
// It may be refused for that only once ledger time has passed the lapse, and not where a vote can take that time back.
func (r *rig) checkLapsed(o offer, a *racer) {
	if a.bill != o.bill || !o.allows(a.action.Op, o.until) {
		return
	}
	if !a.lapsedAt.IsZero() && !a.lapsedAt.After(o.until.UTC()) {
		r.Errorf("at %v, %s of %s was told of a lapse at %v", a.lapsedAt, trade.OpName(a.action.Op), o.bill, o.until)
	}
	if a.done != nil || a.denial.Rule != trade.RuleLapsed {
		return
	}
	auditor := r.as("auditor1")
	if a.denial.Result == client.Refused && auditor.Genesis().Roster().Has(governance.VotersClocks) {
		r.Errorf("%s of %s is refused for good: %v", trade.OpName(a.action.Op), o.bill, a.denial)
	}
	if then := must(receipt.Verify(must(auditor.Receipt(r.ctx, a.denial.Position)), auditor.Genesis().ID())).Time; then <= o.until {
		r.Errorf("at %v, %s of %s got: %v", then, trade.OpName(a.action.Op), o.bill, a.denial)
	}
}

// checkOffer requires that exactly one rival has won, that the offer allowed it at its ledger time, and that only it was told so.
func (r *rig) checkOffer(o offer, racers []*racer) (won client.Event) {
	events := r.history(trade.KindBill, o.bill)
	if won = events[len(events)-1]; uint64(len(events)) != o.version+1 || !o.allows(won.Write.Op, won.Time) {
		r.Fatalf("after the offer %+v there are %d events, and the last is at %v: %s", o, len(events), won.Time, won.Description)
	}
	r.checkSaved(racers, o.bill, events)
	for _, a := range racers {
		r.checkLapsed(o, a)
		if a.bill == o.bill && (a.done != nil) != (a.action.Op == won.Write.Op) {
			r.Errorf("%s of %s got %v, where this has won: %s", trade.OpName(a.action.Op), o.bill, a.denial, won.Description)
		}
	}
	bill := must(r.as("auditor1").Bill(r.ctx, client.Read{}, o.bill))
	if passes := won.Write.Op == trade.OpPaid || won.Write.Op == trade.OpTake && !o.againstPayment; passes != (bill.Holder == buyer) {
		r.Errorf("after %q, %s", won.Description, bill.Summary())
	}
	if stands := won.Write.Op == trade.OpUnwind || won.Write.Op == trade.OpTake && o.againstPayment; stands != (bill.Offer.To == buyer && bill.Offer.Taken) {
		r.Errorf("after %q, %s", won.Description, bill.Summary())
	}
	return won
}
