package scenario

import (
	"fmt"
	"testing"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/trade"
)

// bank4 is bought by bank1, and bank5 is expelled and winds its business up by itself.
func TestEveryDocumentOfABoughtBankAndOfAnExpelledOneComesToItsEnd(t *testing.T) {
	d := newDesk(t)
	clients := map[string]*client.Client{}
	for _, name := range []string{"bank1", "bank2", "bank4", "bank5", "shipper1", "shipper2"} {
		clients[name] = d.client(name)
	}
	signers := map[string]string{}
	save := func(name string, w entry.Write) *client.Saved {
		t.Helper()
		if e := must(trade.ParseEvent(w)); signers[name] != "" {
			name, e.For = signers[name], name
			w = e.Write()
		}
		saved, err := clients[name].Write(t.Context(), w)
		d.equal(name+": "+trade.Describe(w), err, nil)
		return saved
	}
	leavers := []string{"bank4", "bank5"}
	ids := func(bank string) (pledged, toOrder, drawn, credit string) {
		n := bank[4:]
		return "shipper1/A" + n, "shipper1/B" + n, "shipper1/C" + n, bank + "/LC"
	}
	var firstPledge uint64
	for _, bank := range leavers {
		pledged, toOrder, drawn, credit := ids(bank)
		save("shipper1", trade.IssueBill(pledged, 0, trade.BillTerms{Holder: party(bank)}))
		if position := save(bank, trade.Pledge(pledged, 1)).Position; firstPledge == 0 {
			firstPledge = position
		}
		save("shipper1", trade.IssueBill(toOrder, 0, trade.BillTerms{Holder: party("shipper2"), Endorsee: party(bank)}))
		save("shipper1", trade.IssueBill(drawn, 0, trade.BillTerms{Holder: party("shipper2")}))
		save(bank, trade.IssueCredit(credit, trade.CreditParties{Beneficiary: party("shipper2"), Nominated: "bank2"}, trade.CreditTerms{Expiry: trade.MaxExpiry, Cap: trade.Whole}))
		save("shipper2", trade.Present(credit, credit+" 1", trade.Presentation{Drawing: "1", Share: trade.Whole / 2, Bills: []trade.BillVersion{{ID: drawn, Version: 1}}}))
		save("shipper2", trade.Present(credit, credit+" 2", trade.Presentation{Drawing: "2", Share: trade.Whole / 2}))
		save("bank2", trade.Honour(credit, credit, "2", nil))
	}
	for _, own := range []string{"shipper1/A1", "shipper1/A9"} {
		save("shipper1", trade.IssueBill(own, 0, trade.BillTerms{Holder: party("bank1")}))
	}
	change := governance.MemberChange{Remove: leavers, Succeed: []governance.Succession{{Leaver: "bank4", Successor: "bank1"}}}
	d.equal("the vote", d.AwaitApplied(t.Context(), must(d.Pass(t.Context(), governance.Action{Members: change}))), nil)
	signers["bank4"] = "bank1"

	list := func(list trade.List, member string, limit int) (items []string) {
		for query := (client.ListQuery{List: list, Member: member, Limit: limit}); ; {
			page := must(clients["bank1"].List(t.Context(), client.Read{}, query))
			for _, item := range page.Items {
				items = append(items, fmt.Sprint(item.ID, item.For))
			}
			if d.equal("a page is within its limit", len(page.Items) <= limit, true); page.Next == "" {
				return items
			}
			query.After = page.Next
		}
	}
	for limit := 1; limit <= 5; limit++ {
		d.equal("what the successor holds", list(trade.Held, "bank1", limit), "[shipper1/A1[] shipper1/A4[bank4] shipper1/A9[] bank4/LC[bank4]]")
	}
	d.equal("what awaits it", list(trade.Awaiting, "bank1", 9), "[bank4/LC[bank4]]")
	feed := must(clients["bank1"].Entries(t.Context(), client.Query{Member: "bank1", From: firstPledge}))
	d.equal("its feed has the leaver's pledge", feed.Entries[0].Position, firstPledge)
	_, err := clients["bank4"].Write(t.Context(), trade.Release("shipper1/A4", 2, trade.Party{}))
	d.equal("a write under the leaver's own key fails", err != nil, true)

	for _, bank := range leavers {
		pledged, toOrder, drawn, credit := ids(bank)
		save(bank, trade.Release(pledged, 2, trade.Party{}))
		save("shipper2", trade.Transfer(toOrder, 1, party(bank)))
		d.write(bank+".json", string(save(bank, trade.Honour(credit, "honour", "1", []trade.BillVersion{{ID: drawn, Version: 2}})).Receipt().Marshal()))
		for id, version := range map[string]uint64{pledged: 3, toOrder: 2, drawn: 3} {
			save(bank, trade.Surrender(id, version, false))
			save("shipper1", trade.AcceptSurrender(id, version+1, bank))
		}
		save(bank, trade.Cancel(credit, 1))
		save("shipper2", trade.AcceptAmendment(credit, 2))
		save(bank, trade.Settle(credit, "settle", "1"))
		save(bank, trade.Reimburse(credit, "reimburse", "2"))
		d.equal("what is left of "+bank, append(list(trade.Held, bank, 9), list(trade.Awaiting, bank, 9)...), "[]")
	}
	d.script(`
		auditor1 0 verify bank4.json => bank1; in the name of bank4, honour drawing 1
		auditor1 0 export --out ledger
		auditor1 0 audit ledger`)
}
