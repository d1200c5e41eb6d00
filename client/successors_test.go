package client_test

import (
	"fmt"
	"slices"
	"testing"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/trade"
)

func TestTheListsOfALeaverAndItsSuccessorAreWhole(t *testing.T) {
	r, ctx := startRig(t), patiently(t)
	leaver, successor := r.open("shipper3"), r.open("shipper4")
	file := func(c *client.Client, id string) {
		_, err := c.Do(ctx, client.Action{Event: trade.Event{Op: trade.OpTransfer, Document: id, Holder: trade.Party{Member: "bank1"}}, ForApproval: true})
		if client.ResultOf(err) != client.NotNow {
			t.Fatalf("the filing gives %v", err)
		}
	}
	var left []string
	for i := range 3 {
		left = append(left, r.issue(leaver, fmt.Sprint("L", i), "shipper3").Event.Document)
		file(leaver, left[i])
	}
	own := r.issue(successor, "OWN", "shipper4").Event.Document
	file(successor, own)
	wantIssued := func(c *client.Client, want ...string) {
		t.Helper()
		var got []string
		for query, more := (client.ListQuery{Limit: 2}), true; more; {
			page, err := c.Issued(ctx, client.Read{}, query)
			if err != nil {
				t.Error(err)
				return
			}
			for _, item := range page.Items {
				got = append(got, item.ID)
			}
			query.After, more = page.Next, page.Next != ""
		}
		if !slices.Equal(got, want) {
			t.Errorf("%s lists %v as issued", c.Profile().Name, got)
		}
	}

	r.pass(governance.Action{Members: governance.MemberChange{Remove: []string{"shipper3"}}})
	wantIssued(leaver, left...)
	r.pass(governance.Action{Members: governance.MemberChange{Succeed: []governance.Succession{{Leaver: "shipper3", Successor: "shipper4"}}}})
	wantIssued(successor, append(left, own)...)
	if page := must(successor.Instructions(ctx, client.Read{}, client.ListQuery{Limit: 2})); len(page.Items) != 1 || page.Next != "" {
		t.Errorf("the first page of the successor's one instruction is %+v", page)
	}
}
