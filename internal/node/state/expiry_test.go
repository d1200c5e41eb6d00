package state

import (
	"testing"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/governance/governancetest"
	"tidewater.example/tidewater/trade"
)

// chainOfVersion5 has the last rules under which a missed deadline of trade refuses a write for good.
func chainOfVersion5(t *testing.T) *chain {
	return newChainOf(t, nil, governancetest.NewWith(1, 12, 4, func(c *governance.Charter) { c.ApplyVersion = 5 }))
}

// The next leader's clock may be behind this one's, and so may allow the issue.
func TestCreditIsRefusedAsExpiredOnlyOnceTheLedgerHasPassedItsExpiry(t *testing.T) {
	c := chainOfVersion5(t)
	issue := trade.IssueCredit("bank1/LC", trade.CreditParties{Beneficiary: trade.Party{Member: "shipper1"}}, trade.CreditTerms{Expiry: c.now.Add(time.Second)})
	c.refusesOnlyAfterARoot("bank1", issue, trade.RulePastExpiry)
}

func (c *chain) refusesOnlyAfterARoot(member string, late entry.Write, rule string) {
	c.now = c.now.Add(2 * time.Second)
	for _, final := range []bool{false, true} {
		if denial := c.submit(member, late)[0].Denial; denial == nil || denial.Rule != rule || denial.Final != final {
			c.t.Fatalf("got %+v, want final: %v", denial, final)
		}
		c.root(false)
	}
}

func TestOfferIsRefusedAsLapsedOnlyOnceTheLedgerHasPassedItsLapse(t *testing.T) {
	c, buyer := chainOfVersion5(t), trade.Party{Member: "bank2"}
	c.submit("shipper1", trade.IssueBill("shipper1/B", 0, trade.BillTerms{Holder: trade.Party{Member: "shipper1"}}),
		trade.Event{Op: trade.OpOffer, Document: "shipper1/B", Version: 1, Offer: trade.OfferTerms{To: buyer}, LapseMillis: 1000}.Write())
	c.refusesOnlyAfterARoot("bank2", trade.Event{Op: trade.OpTake, Document: "shipper1/B", Version: 2, Holder: buyer}.Write(), trade.RuleLapsed)
}

func TestARefusalNamesNoLapseThatOnlyTheLeadersClockHasPassed(t *testing.T) {
	c, buyer := newChain(t, nil), trade.Party{Member: "bank2"}
	c.submit("shipper1", trade.IssueBill("shipper1/B", 0, trade.BillTerms{Holder: trade.Party{Member: "shipper1"}}),
		trade.Event{Op: trade.OpOffer, Document: "shipper1/B", Version: 1, Offer: trade.OfferTerms{To: buyer, AgainstPayment: true}, LapseMillis: 1000}.Write())
	c.now = c.now.Add(2 * time.Second)
	paidUntaken := trade.Event{Op: trade.OpPaid, Document: "shipper1/B", Version: 2, Holder: buyer}.Write()
	if denial := c.submit("shipper1", paidUntaken)[0].Denial; denial == nil || denial.Rule != trade.RuleWrongState || !denial.Final {
		t.Fatalf("got %+v", denial)
	}
}

// lateWrites returns writes by their members, whose deadlines are within two weeks.
func (c *chain) lateWrites(name string) map[string]entry.Write {
	bill, buyer := "shipper1/"+name, trade.Party{Member: "bank2"}
	c.save("shipper1", trade.IssueBill(bill, 0, trade.BillTerms{Holder: trade.Party{Member: "shipper1"}}),
		trade.Event{Op: trade.OpOffer, Document: bill, Version: 1, Offer: trade.OfferTerms{To: buyer}, LapseMillis: uint64(time.Hour.Milliseconds())}.Write())
	action := governancetest.RaiseVersion
	if c.Roster().Has(governance.VotersClocks) {
		action = governance.Action{ResetTime: true}
	}
	steps := c.people.Pass(c.Roster(), action)
	c.save(steps[0].Member, steps[0].Write)
	return map[string]entry.Write{
		steps[len(steps)-1].Member: steps[len(steps)-1].Write,
		"bank2":                    trade.Event{Op: trade.OpTake, Document: bill, Version: 2, Holder: buyer}.Write(),
		"bank1":                    trade.IssueCredit("bank1/"+name, trade.CreditParties{Beneficiary: buyer}, trade.CreditTerms{Expiry: c.now.Add(time.Hour)}),
	}
}

// refusedOf submits three writes that are too late, and returns those that are refused for good.
func (c *chain) refusedOf(late map[string]entry.Write) map[string]entry.Write {
	refused := map[string]entry.Write{}
	for member, w := range late {
		if denial := c.submit(member, w)[0].Denial; denial == nil || len(late) != 3 {
			c.t.Fatalf("op %d, one of %d, is saved too late", w.Op, len(late))
		} else if denial.Final {
			refused[member] = w
		}
	}
	return refused
}

func TestAVoteThatTakesTimeBackUndoesNoRefusal(t *testing.T) {
	const leap = 400 * 24 * time.Hour
	for name, story := range map[string]struct {
		prepare func(t *testing.T) (c *chain, refused map[string]entry.Write)
		refused int
	}{
		"a leap under version 6": {func(t *testing.T) (*chain, map[string]entry.Write) {
			c := newChain(t, nil)
			late := c.lateWrites("A")
			c.root(false)
			c.setClocks(false, leap)
			c.root(false)
			return c, c.refusedOf(late)
		}, 1},
		"a leap under version 5": {func(t *testing.T) (*chain, map[string]entry.Write) {
			c := chainOfVersion5(t)
			late := c.lateWrites("A")
			c.now = c.now.Add(leap)
			c.root(false)
			refused := c.refusedOf(late)
			c.pass(governancetest.RaiseVersion)
			c.setClocks(false, leap)
			return c, refused
		}, 3},
		"a leap between the vote and its clock entry": {func(t *testing.T) (*chain, map[string]entry.Write) {
			c := newChain(t, nil)
			c.root(false)
			c.pass(governance.Action{ResetTime: true})
			late := c.lateWrites("A")
			c.now = c.now.Add(leap)
			c.root(false)
			return c, c.refusedOf(late)
		}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			c, refused := story.prepare(t)
			c.pass(governance.Action{ResetTime: true})
			c.setClocks(false, 0)
			c.now = c.Time()
			for member, w := range refused {
				if denial := c.submit(member, w)[0].Denial; denial == nil || !denial.Final {
					t.Errorf("op %d was refused, and now meets %v", w.Op, denial)
				}
			}
			if len(refused) != story.refused {
				t.Errorf("%d writes were refused, and not %d", len(refused), story.refused)
			}
		})
	}
}
