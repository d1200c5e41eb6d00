package client_test

import (
	"testing"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/trade"
)

func TestAnOfferIsReadAsLapsedOnlyOnceAnEntryIsDatedPastIt(t *testing.T) {
	r, ctx := startRig(t), patiently(t)
	carrier, holder, auditor := r.open("shipper1"), r.open("bank1"), r.open("auditor1")
	last := func(page *client.ListPage, err error) bool {
		r.check(err)
		return page.Items[len(page.Items)-1].Lapsed
	}
	for _, way := range []struct {
		number   string
		isLapsed func(id string) bool
	}{
		{"1-SHOWN", func(id string) bool { return must(auditor.Bill(ctx, client.Read{}, id)).Lapsed }},
		{"2-HELD", func(string) bool { return last(holder.List(ctx, client.Read{}, client.ListQuery{List: trade.Held})) }},
		{"3-ISSUED", func(string) bool { return last(carrier.Issued(ctx, client.Read{}, client.ListQuery{})) }},
	} {
		id := r.issue(carrier, way.number, "bank1").Event.Document
		until := must(holder.Offer(ctx, id, trade.OfferTerms{To: trade.Party{Member: "bank2"}}, client.LapsingAfter(200*time.Millisecond))).OfferUntil()
		for !way.isLapsed(id) {
			time.Sleep(20 * time.Millisecond)
		}
		if dated := must(auditor.Get(ctx, client.Read{})).Time; dated <= until {
			t.Errorf("%s is read as lapsed, though the ledger is at %v and its offer lasts until %v", id, dated, until)
		}
	}
}
