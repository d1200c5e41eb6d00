package state

import (
	"testing"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/trade"
)

// The next leader's clock may be behind this one's, and so may allow the issue.
func TestCreditIsRefusedAsExpiredOnlyOnceTheLedgerHasPassedItsExpiry(t *testing.T) {
	c := newChain(t, nil)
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
	c, buyer := newChain(t, nil), trade.Party{Member: "bank2"}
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
