package state

import (
	"testing"
	"time"

	"tidewater.example/tidewater/trade"
)

// The next leader's clock may be behind this one's, and so may allow the issue.
func TestCreditIsRefusedAsExpiredOnlyOnceTheLedgerHasPassedItsExpiry(t *testing.T) {
	c := newChain(t, nil)
	issue := trade.IssueCredit("bank1/LC", trade.CreditParties{Beneficiary: trade.Party{Member: "shipper1"}}, trade.CreditTerms{Expiry: c.now.Add(time.Second)})
	c.now = c.now.Add(2 * time.Second)
	for _, final := range []bool{false, true} {
		if denial := c.submit("bank1", issue)[0].Denial; denial == nil || denial.Rule != trade.RulePastExpiry || denial.Final != final {
			t.Fatalf("got %+v, want final: %v", denial, final)
		}
		c.root(false)
	}
}
