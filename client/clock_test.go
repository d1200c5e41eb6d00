package client_test

import (
	"strings"
	"testing"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/trade"
)

func TestACreditExpiresOnAQuietLedger(t *testing.T) {
	r, ctx := startRig(t), t.Context()
	bank, parties := r.open("bank1"), trade.CreditParties{Beneficiary: trade.Party{Member: "shipper1"}}
	must(bank.IssueCredit(ctx, "LONG", parties, client.Terms{File: file("long"), Expiry: trade.MaxExpiry}))
	var expiry entry.Time
	for life := time.Second; ; life *= 2 { // a slow machine may miss the expiry
		expiry = entry.TimeOf(time.Now().Add(life))
		_, err := bank.IssueCredit(ctx, "SHORT", parties, client.Terms{File: file("short"), Expiry: expiry})
		if err == nil {
			break
		} else if client.ResultOf(err) != client.Refused {
			t.Fatal(err)
		}
	}
	for waiting := patiently(t); !must(bank.Credit(ctx, client.Read{}, "bank1/SHORT")).Expired; time.Sleep(20 * time.Millisecond) {
		if waiting.Err() != nil {
			t.Fatalf("the credit is not marked, long after %v", expiry)
		}
	}
	if now := entry.TimeOf(time.Now()); now < expiry.Add(-100*time.Millisecond) {
		t.Errorf("it is marked at %v, before %v", now, expiry)
	}
	time.Sleep(time.Second) // another client's view of the clock may be a little behind
	for _, read := range []client.Read{{}, {Stale: true}, {Stale: true, Node: r.lagging}} {
		read.MinPosition = bank.Position()
		if !must(r.open("bank1").Credit(ctx, read, "bank1/SHORT")).Expired || must(bank.Credit(ctx, read, "bank1/LONG")).Expired {
			t.Errorf("%+v: a credit is marked wrongly", read)
		}
		for _, item := range must(bank.List(ctx, read, client.ListQuery{List: trade.Held})).Items {
			if want := item.ID == "bank1/SHORT"; item.Expired != want || strings.Contains(item.Summary, "expired") != want {
				t.Errorf("%+v: %+v", read, item)
			}
		}
	}
}
