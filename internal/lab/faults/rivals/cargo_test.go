package rivals

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/document"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/trade"
)

// The credit is bank2's, in favour of bank1. bank3 is nominated, and bank4 has confirmed.
const cargoCredit = "bank2/CARGO"

// A contest is a bill in some state, and the calls that race for it.
type contest struct {
	bill   string
	before int // how many events it has had
	racers map[string]*racer
}

// outcome is who has won a contest, in the ledger's order, and what the bill is then.
type outcome struct{ winners, bill string }

func (r *rig) do(member string, e trade.Event) {
	must(r.as(member).Do(r.ctx, client.Action{Event: e}))
}

func (r *rig) contest(bill string) *contest {
	return &contest{bill, len(r.history(trade.KindBill, bill)), map[string]*racer{}}
}

// add enters a call under its member and event. One of a drawing names only its reference, so the client finds the bills.
func (c *contest) add(r *rig, member string, version uint64, e trade.Event) *racer {
	action := at(version, e)
	if action.Document = c.bill; trade.KindOf(e.Op) == trade.KindCredit {
		action = client.Action{Event: trade.Event{Op: e.Op, Document: cargoCredit, Drawing: c.bill, Ref: c.bill + trade.OpName(e.Op)}}
	}
	a := &racer{bill: c.bill, client: r.as(member), action: action}
	name := member + " " + trade.OpName(e.Op)
	if c.racers[name] != nil {
		name += " too"
	}
	c.racers[name] = a
	return a
}

func (r *rig) honoured(payer string) string {
	bill := r.issue()
	r.do("bank1", trade.Event{Op: trade.OpPresent, Document: cargoCredit, Drawing: bill, Share: 1, Bills: []trade.BillVersion{{ID: bill}}})
	r.do(payer, trade.Event{Op: trade.OpHonour, Document: cargoCredit, Drawing: bill})
	return bill
}

func (r *rig) raceForForwardedBill(disputed bool) (*contest, []outcome) {
	c := r.contest(r.honoured("bank3"))
	c.add(r, "bank2", 0, trade.Event{Op: trade.OpReimburse})
	c.add(r, "bank4", 0, trade.Event{Op: trade.OpReimburse})
	c.add(r, "bank3", 0, trade.Event{Op: trade.OpKeep})
	c.add(r, "bank4", 0, trade.Event{Op: trade.OpKeep})
	c.add(r, "bank3", 3, trade.Event{Op: trade.OpTransfer, Holder: trade.Party{Member: "bank5"}})
	lawful := []outcome{{"bank2 reimburse", "bank2 active"}, {"bank4 reimburse, bank2 reimburse", "bank2 active"}}
	if disputed {
		r.do("bank2", trade.Event{Op: trade.OpDispute, Document: cargoCredit, Drawing: c.bill})
		lawful = append(lawful, outcome{"bank3 keep", "bank3 active"}, outcome{"bank4 reimburse, bank4 keep", "bank4 active"})
	}
	return c, lawful
}

func (r *rig) raceForSurrenderedBill() (*contest, []outcome) {
	bill := r.honoured("bank2")
	r.do("bank2", trade.Event{Op: trade.OpTransfer, Document: bill, Holder: trade.Party{Member: "bank1"}})
	r.do("bank1", trade.Event{Op: trade.OpSurrender, Document: bill, ForAmendment: true})
	c := r.contest(bill)
	for _, parts := range [][]string{{"A", "B"}, {"A", "C"}} {
		action := &c.add(r, "shipper1", 5, trade.Event{Op: trade.OpReplace}).action
		action.File = must(document.Together(must(document.Parse([]byte(parts[0]))), must(document.Parse([]byte(parts[1])))))
		for _, part := range parts {
			action.NewBills = append(action.NewBills, client.NewBill{Number: strings.TrimPrefix(bill, "shipper1/") + part, Blank: true})
		}
	}
	c.add(r, "shipper1", 5, trade.Event{Op: trade.OpRejectSurrender})
	c.add(r, "shipper1", 5, trade.Event{Op: trade.OpAcceptSurrender}).action.KeepsNumber = true
	return c, []outcome{
		{"shipper1 replace", "bank1 replaced A B"}, {"shipper1 replace too", "bank1 replaced A C"}, {"shipper1 reject", "bank1 active"}, {"shipper1 accept", "bank1 void"},
	}
}

func (r *rig) raceForGift(transferred bool) (*contest, []outcome) {
	bill, holder, version, returned := r.issue(), "bank1", uint64(1), "shipper1 void"
	if transferred {
		r.do("bank1", trade.Event{Op: trade.OpTransfer, Document: bill, Holder: trade.Party{Member: "bank2"}})
		holder, version, returned = "bank2", 2, "bank1 active"
	}
	c := r.contest(bill)
	c.add(r, holder, version, trade.Event{Op: trade.OpReturn})
	c.add(r, "bank3", version, trade.Event{Op: trade.OpReturn})
	// Like a return, an offer reads its bill first, so either can win.
	c.add(r, holder, version, trade.Event{Op: trade.OpOffer, Offer: trade.OfferTerms{To: trade.Party{Member: "bank5"}}})
	return c, []outcome{{holder + " return", returned}, {holder + " offer", holder + " active"}}
}

// Reimbursements race a keep, replacements race each other and the carrier's answers, and a return races an offer.
func TestCargoAgainstItsRivals(t *testing.T) {
	r := newRig(t)
	parties := trade.CreditParties{Beneficiary: trade.Party{Member: "bank1"}, Nominated: "bank3", Confirming: "bank4"}
	must(r.as("bank2").Write(r.ctx, trade.IssueCredit(cargoCredit, parties, trade.CreditTerms{Expiry: trade.MaxExpiry, Cap: trade.Whole})))
	must(r.as("bank4").Confirm(r.ctx, cargoCredit))
	seen := map[outcome]int{}
	for _, moment := range moments {
		lawful := map[*contest][]outcome{}
		var racers []*racer
		enter := func(c *contest, outcomes []outcome) {
			lawful[c] = outcomes
			for _, name := range slices.Sorted(maps.Keys(c.racers)) {
				racers = append(racers, c.racers[name])
			}
		}
		for i := range 6 {
			enter(r.raceForForwardedBill(i > 0))
			enter(r.raceForSurrenderedBill())
			enter(r.raceForGift(i%2 == 0))
		}
		for _, a := range racers { // Otherwise the member whose client is quickest would win every contest.
			a.notBefore = time.Now().Add(time.Duration(r.random.IntN(40)) * time.Millisecond)
		}
		r.race(moment, racers)
		for c, outcomes := range lawful {
			r.repayConfirmer(c.racers["bank2 reimburse"])
			got := r.outcomeOf(c)
			if seen[got]++; !slices.Contains(outcomes, got) {
				t.Errorf("%s ends with %q, and the rules allow only %q", c.bill, got, outcomes)
			}
		}
	}
	t.Log(seen)
	r.audit()
}

// repayConfirmer has an issuer that the confirmer has overtaken do as its refusal says.
func (r *rig) repayConfirmer(issuer *racer) {
	if issuer != nil && issuer.done == nil && issuer.denial.Rule == trade.RuleOwesConfirmer {
		issuer.action.ToConfirmer = true
		issuer.run(r.ctx)
	}
}

// outcomeOf also requires that the racers with receipts, and they alone, have made the events since the race began.
func (r *rig) outcomeOf(c *contest) outcome {
	var events []client.Event
	if _, ofDrawing := c.racers["bank3 keep"]; !ofDrawing {
		events = r.history(trade.KindBill, c.bill)[c.before:]
	} else {
		events = slices.DeleteFunc(r.history(trade.KindCredit, cargoCredit), func(e client.Event) bool {
			return !strings.EqualFold(e.Details.Drawing, c.bill) || !slices.Contains([]entry.Op{trade.OpReimburse, trade.OpKeep}, e.Write.Op)
		})
	}
	var winners []string
	for _, e := range events {
		winner := "nobody's " + e.Description
		for name, a := range c.racers {
			if a.done != nil && a.done.Position == e.Position && slices.Equal(a.done.Event.Write().Body(), e.Write.Body()) {
				winner = name
			}
		}
		winners = append(winners, winner)
	}
	for name, a := range c.racers {
		if a.done != nil && !slices.Contains(winners, name) {
			winners = append(winners, name+", which is in no history")
		}
	}
	bill := must(r.as("auditor1").Bill(r.ctx, client.Read{}, c.bill))
	return outcome{strings.Join(winners, ", "), fmt.Sprint(bill.Holder, " ", bill.State, bill.Credit, r.partsOf(c.bill))}
}

// partsOf names the parts of a bill that exist, and requires that the credit pays for none of them again.
func (r *rig) partsOf(bill string) (parts string) {
	for _, part := range []string{"A", "B", "C"} {
		if must(r.as("auditor1").Get(r.ctx, client.Read{}, trade.BillKey(bill+part))).Values[0] == nil {
			continue
		}
		again := racer{client: r.as("bank1"), action: client.Action{Event: trade.Event{
			Op: trade.OpPresent, Document: cargoCredit, Ref: bill + part, Share: 1, Bills: []trade.BillVersion{{ID: bill + part, Version: 1}},
		}}}
		if again.run(r.ctx); again.done != nil || again.denial.Rule != trade.RuleAlreadyPaid {
			r.Errorf("bill %s is a part of a paid one, and its presentation got %v", bill+part, again.denial)
		}
		parts += " " + part
	}
	return parts
}
