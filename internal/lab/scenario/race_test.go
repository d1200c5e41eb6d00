package scenario

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/document"
	"tidewater.example/tidewater/internal/lab/localnet/localnettest"
	"tidewater.example/tidewater/trade"
)

var someFile = must(document.Parse([]byte("a document")))

func (d *desk) killLeaderDuring(moment time.Duration, racers int, race func(racer int)) {
	localnettest.KillLeaderDuring(d.T, d.Network, d.leader(), moment, racers, race)
}

// racingClients returns separate sessions of a member, which read from different nodes and sign each write alone.
func (d *desk) racingClients(member string) (clients []*client.Client) {
	for i := range 6 {
		c := must(client.Open(d.Profile(member), client.Options{Node: d.Nodes()[i%3], MaxBatch: 1, Ephemeral: true}))
		d.Cleanup(func() { _ = c.Close() })
		clients = append(clients, c)
	}
	return clients
}

// settle repeats an action until the ledger's rules have answered it.
func settle(ctx context.Context, c *client.Client, action client.Action) (*client.Done, *client.Error) {
	for {
		done, err := c.Do(ctx, action)
		failure, failed := errors.AsType[*client.ActionError](err)
		cause, _ := errors.AsType[*client.Error](err)
		if !failed || cause.Result == client.Refused || cause.Rule == trade.RuleOverCap && !cause.MayBeSaved || ctx.Err() != nil {
			return done, cause
		}
		action = failure.Again
	}
}

func TestOneOfHundredRacersWinsAcrossFailover(t *testing.T) {
	d := newDesk(t)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	carrier, racers := d.client("shipper1"), d.racingClients("bank2")
	must(d.client("bank1").IssueCredit(ctx, "L", trade.CreditParties{Beneficiary: party("bank2")}, client.Terms{File: someFile, Expiry: trade.MaxExpiry}))
	for round, moment := range []time.Duration{0, time.Millisecond, 3 * time.Millisecond, 10 * time.Millisecond} {
		id := must(carrier.IssueBill(ctx, client.NewBill{File: someFile, Number: fmt.Sprint(round), Blank: true, Holder: party("bank2")})).Event.Document
		var winners sync.Map // by position, since every pledge is the same write, and each gets its receipt
		d.killLeaderDuring(moment, 100, func(racer int) {
			action := client.Action{HasVersion: true, Event: trade.Event{Op: trade.OpPledge, Document: id, Version: 1}}
			switch (racer + round) % 3 {
			case 1:
				action.Op, action.Holder = trade.OpTransfer, party(fmt.Sprint("bank3:", racer))
			case 2:
				action = client.Action{Event: trade.Event{Op: trade.OpPresent, Document: "bank1/L", Share: 1, Bills: []trade.BillVersion{{ID: id, Version: 1}}}}
			}
			switch done, err := settle(ctx, racers[racer%len(racers)], action); {
			case err == nil:
				if first, loaded := winners.LoadOrStore(done.Position, done.Event); loaded && (first.(trade.Event).Op != trade.OpPledge || action.Op != trade.OpPledge) {
					t.Errorf("racer %d was given the position of %+v", racer, first)
				}
			case err.Rule != trade.RuleConflict:
				t.Errorf("racer %d lost with %v", racer, err)
			}
		})
		events := must(carrier.History(ctx, client.Read{}, trade.KindBill, id, 0, 0)).Events
		var won []uint64
		for position, event := range winners.Range {
			won = append(won, position.(uint64))
			d.equal("the winning write", events[len(events)-1].Write, event.(trade.Event).Write())
		}
		d.equal("events and winners", []any{len(events), won}, []any{2, []uint64{events[len(events)-1].Position}})
	}
}

func TestRacingHonoursNeverPassCap(t *testing.T) {
	d := newDesk(t)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	issuer, beneficiary := d.client("bank1"), d.client("shipper2")
	must(issuer.IssueCredit(ctx, "L", trade.CreditParties{Beneficiary: party("shipper2"), Nominated: "bank2"}, client.Terms{File: someFile, Expiry: trade.MaxExpiry}))
	for drawing := range 50 {
		must(beneficiary.Present(ctx, "bank1/L", client.Presentation{Drawing: fmt.Sprint(drawing), Share: must(document.ShareOf("1", "7"))}))
	}
	banks := [][]*client.Client{d.racingClients("bank1"), d.racingClients("bank2")}
	var honoured atomic.Int64
	d.killLeaderDuring(3*time.Millisecond, 100, func(racer int) {
		action := client.Action{Event: trade.Event{Op: trade.OpHonour, Document: "bank1/L", Drawing: fmt.Sprint(racer / 2)}}
		if _, err := settle(ctx, banks[racer%2][racer/2%6], action); err == nil {
			honoured.Add(1)
		} else if err.Rule != trade.RuleOverCap && err.Rule != trade.RuleWrongState {
			t.Errorf("racer %d lost with %v", racer, err)
		}
	})
	credit := must(issuer.Credit(ctx, client.Read{}, "bank1/L"))
	d.equal("honoured and drawn", []any{honoured.Load(), credit.Drawn, credit.Events}, []any{7, trade.Whole / 7 * 7, 58})

	// The history spans several pages of the state, and is read in pages of another size.
	var positions []uint64
	for skip := uint64(0); ; {
		page := must(issuer.History(ctx, client.Read{}, trade.KindCredit, "bank1/L", skip, 11))
		for _, event := range page.Events {
			if len(positions) > 0 && event.Position <= positions[len(positions)-1] {
				t.Fatalf("position %d follows %v", event.Position, positions)
			}
			positions = append(positions, event.Position)
		}
		if skip = page.Next; skip == 0 {
			break
		}
	}
	d.equal("events in the history", len(positions), 58)
}
