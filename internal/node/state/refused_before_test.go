package state

import (
	"testing"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/governance/governancetest"
	"tidewater.example/tidewater/trade"
)

func TestAPresentationThat040MayHaveRefusedNeedsAMark(t *testing.T) {
	for founded, unmarked := range map[int]string{4: "not now apply-version", 5: "saved"} {
		c := newChainOf(t, nil, governancetest.NewWith(1, 12, 3, func(c *governance.Charter) { c.ApplyVersion = founded }))
		pass := func(action governance.Action) {
			for _, step := range c.people.Pass(c.Roster(), action) {
				c.save(step.Member, step.Write)
			}
		}
		c.save("bank1", trade.IssueCredit("bank1/C", trade.CreditParties{Beneficiary: trade.Party{Member: "bank5", Customer: "acme"}}, trade.CreditTerms{Expiry: never, Cap: trade.Whole}))
		c.save("shipper1", trade.IssueBill("shipper1/OLD", 0, trade.BillTerms{Holder: trade.Party{Member: "bank5", Customer: "acme"}}))
		pass(governance.Action{Members: governance.MemberChange{Remove: []string{"bank5"}, Succeed: []governance.Succession{{Leaver: "bank5", Successor: "bank3"}}}})
		pass(governancetest.RaiseVersion)
		for _, id := range []string{"shipper1/A", "shipper1/B"} {
			c.save("shipper1", trade.IssueBill(id, 0, trade.BillTerms{Holder: trade.Party{Member: "bank3", Customer: "acme"}}))
		}
		present := func(bill, ref string) entry.Write {
			bills := []trade.BillVersion{{ID: "shipper1/" + bill, Version: 1}}
			return trade.Event{Op: trade.OpPresent, Document: "bank1/C", Ref: ref, For: "bank5", Drawing: bill, Share: 1, Bills: bills}.Write()
		}
		got := "saved"
		if denial := c.submit("bank3", present("A", "p"))[0].Denial; denial != nil && !denial.Final {
			got = "not now " + denial.Rule
		} else if denial != nil {
			got = denial.Reason
		}
		if got != unmarked {
			t.Errorf("on a ledger founded under version %d, the presentation is %s", founded, got)
		}
		c.save("bank3", present("B", trade.OwnBillPrefix+"p"), present("OLD", "inherited"))
	}
}
