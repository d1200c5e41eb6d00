package scenario

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/trade"
)

// Two clients of a member race to make each event of many sealed trades, while the leader dies. The second has a book of its own, and the seller takes a new seed halfway.
func TestSealedTradesOutliveTheirLeaders(t *testing.T) {
	const trades = 40
	d := newSealedDesk(t, "shipper1", "bank1", "bank2", "bank3")
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
	defer cancel()
	clients := map[string][]*client.Client{}
	for _, member := range []string{"shipper1", "bank1", "bank2"} {
		clients[member] = []*client.Client{d.client(member), d.racingClients(member)[1]}
	}
	story := func(n int) (members []string, actions []client.Action, told []string) {
		bill, credit, seller := fmt.Sprint("shipper1/PLANTED-B", n), fmt.Sprint("bank1/PLANTED-C", n), party(fmt.Sprint("bank2:PLANTED-", n))
		add := func(member string, a client.Action, words string, args ...any) {
			members, actions, told = append(members, member), append(actions, a), append(told, fmt.Sprintf(words, args...))
		}
		add("shipper1", client.Action{Event: trade.Event{Op: trade.OpIssueBill, Document: fmt.Sprint("PLANTED-B", n), Holder: seller}, File: someFile, Blank: true, HasVersion: true},
			"issue bill %s to %v: to order, blank", bill, seller)
		add("bank1", client.Action{Event: trade.Event{Op: trade.OpIssueCredit, Document: fmt.Sprint("PLANTED-C", n), CreditParties: trade.CreditParties{Beneficiary: seller}, Expiry: trade.MaxExpiry}, File: someFile},
			"issue credit %s in favour of %v, with a cap of 100%% and expiry %v", credit, seller, trade.MaxExpiry)
		add("bank2", client.Action{Event: trade.Event{Op: trade.OpPresent, Document: credit, Ref: "PLANTED", Drawing: "PLANTED", Share: trade.Whole, Bills: []trade.BillVersion{{ID: bill}}}},
			"present drawing PLANTED of credit %s for 100%%, with bill %s", credit, bill)
		add("bank1", client.Action{Event: trade.Event{Op: trade.OpHonour, Document: credit, Ref: "PLANTED-H", Drawing: "PLANTED"}}, "honour drawing PLANTED of credit %s, with bill %s", credit, bill)
		add("bank1", client.Action{Event: trade.Event{Op: trade.OpTransfer, Document: bill, Version: 3, Holder: party("bank3:PLANTED-BUYER")}, HasVersion: true}, "transfer bill %s to bank3:PLANTED-BUYER", bill)
		return members, actions, told
	}
	var mu sync.Mutex
	saved := map[uint64]string{} // what the callers were told, by position
	for step, moment := range []time.Duration{0, 20 * time.Millisecond, 3 * time.Millisecond, 50 * time.Millisecond, 10 * time.Millisecond} {
		if step == 2 {
			d.script("bank2 0 member seal --new-seed")
		}
		d.killLeaderDuring(moment, 2*trades, func(racer int) {
			members, actions, told := story(racer / 2)
			done, err := settleSealed(ctx, clients[members[step]][racer%2], actions[step])
			mu.Lock()
			defer mu.Unlock()
			if err != nil || done.Event.Describe() != told[step] || done.Unreadable {
				t.Errorf("%s: got %+v, %v", told[step], done, err)
			} else {
				saved[done.Position] = told[step]
			}
		})
		d.equal("the entries that the callers were given", len(saved), (step+1)*trades)
	}
	for query, read := (client.Query{Member: "bank1"}), 0; read < 4*trades; { // bank1 is no party to a bill's issue
		span := must(d.racingClients("bank1")[0].Entries(ctx, query))
		for event, err := range span.Events() {
			if want, isTrade := saved[must(event, err).Position]; isTrade || event.Kind != "governance" {
				d.equal("the feed's event", event.Description, want)
				read++
			}
		}
		query.From = span.Next
	}
	held := must(d.client("bank3").List(ctx, client.Read{}, client.ListQuery{List: trade.Held})).Items
	if len(held) != trades || slices.ContainsFunc(held, func(item client.Item) bool {
		return item.Unreadable || item.Bill.Holder != party("bank3:PLANTED-BUYER") || len(item.Bill.Paid) != 1
	}) {
		t.Errorf("the buyer holds %+v", held)
	}
	for _, node := range d.Nodes() {
		d.equal("a planted text is on the disk of "+node, d.holds(d.NodeDir(node), planted), false)
	}
}

// settleSealed repeats an action while its answer is "not now" or "unknown".
func settleSealed(ctx context.Context, c *client.Client, action client.Action) (*client.Done, error) {
	for {
		done, err := c.Do(ctx, action)
		failure, failed := errors.AsType[*client.ActionError](err)
		if result := client.ResultOf(err); !failed || result == client.Refused || result == client.WrongCall || ctx.Err() != nil {
			return done, err
		}
		action = failure.Again
		time.Sleep(10 * time.Millisecond)
	}
}
