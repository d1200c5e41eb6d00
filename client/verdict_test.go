package client_test

import (
	"errors"
	"sync/atomic"
	"testing"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/document"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/trade"
)

func again(t *testing.T, err error) client.Action {
	t.Helper()
	failed, ok := errors.AsType[*client.ActionError](err)
	if !ok {
		t.Fatalf("the action did not fail: %v", err)
	}
	return failed.Again
}

// void has a bill's holder surrender it for amendment, and its carrier accept that.
func (r *rig) void(id, holder string) {
	must(r.open(holder).Surrender(r.t.Context(), id, true))
	must(r.open("shipper1").AcceptSurrender(r.t.Context(), id))
}

func TestAPresentationIsNeverCalledTimelyForWantOfARead(t *testing.T) {
	r, ctx := startRig(t), t.Context()
	bank := r.open("bank1")
	must(bank.IssueCredit(ctx, "L", trade.CreditParties{Beneficiary: trade.Party{Member: "shipper1"}}, client.Terms{File: file("terms"), Expiry: trade.MaxExpiry}))
	must(bank.Amend(ctx, "bank1/L", client.Terms{File: file("new terms"), Expiry: 1}))
	must(r.open("shipper1").AcceptAmendment(ctx, "bank1/L"))
	var failing atomic.Bool
	failing.Store(true)
	seller := r.through("shipper1", func(frame []byte) {
		if protocol.Kind(frame[0]) == protocol.KindGet && failing.Load() {
			frame[0] = 0x7f
		}
	})
	_, err := seller.Present(ctx, "bank1/L", client.Presentation{Share: trade.Whole})
	wantError(t, err, client.Unknown, client.RuleNoAnswer, true)
	failing.Store(false)
	if done := must(seller.Do(ctx, again(t, err))); !done.Late || !done.Duplicate {
		t.Errorf("the repeat gives %+v", done)
	}
}

func TestAVoidDocumentStaysVoidWhoeverWouldHoldIt(t *testing.T) {
	r, ctx := startRig(t), t.Context()
	carrier, buyer := r.open("shipper1"), trade.Party{Member: "bank2"}
	r.issue(carrier, "A", "bank1")
	must(r.open("bank1").Transfer(ctx, "shipper1/A", buyer))
	r.void("shipper1/A", "bank2")
	old := client.NewBill{File: file("A"), Number: "A", Blank: true, Holder: buyer}
	_, err := carrier.IssueBill(ctx, old)
	wantError(t, err, client.WrongCall, client.RuleVoid, false)

	asked := must(carrier.IssueBill(ctx, old, client.AtVersion(4)))
	if rerun := must(carrier.IssueBill(ctx, old)); asked.Duplicate || rerun.Position != asked.Position {
		t.Errorf("with its version: %+v; and then without: %+v", asked, rerun)
	}
}

func TestTheRepeatOfAReissueThatReadNoCurrentStateIsSavedOnce(t *testing.T) {
	r, ctx := startRig(t), t.Context()
	carrier := r.open("shipper1")
	r.leaveBehind()
	for number, amended := range map[string]*document.Document{
		"A": file("amended"),
		"B": file(`{"issueTo": {"partyName": "Ebb"}, "document": {"transportDocumentReference": "B", "isToOrder": true}}`),
	} {
		r.issue(carrier, number, "bank1")
		r.void("shipper1/"+number, "bank1")
		cutOff := r.openAs(trusting(r.profile("shipper1"), r.lagging), client.Options{Ephemeral: true, Dial: only(r.lagging), NoDetours: true})
		_, err := cutOff.IssueBill(briefly(t), client.NewBill{File: amended, Number: number, Blank: true, Holder: trade.Party{Member: "bank1"}})
		repeat := again(t, err)
		first, err := carrier.Do(ctx, repeat)
		if err != nil {
			t.Errorf("the repeat for %s: %v", number, err)
			continue
		}
		r.void("shipper1/"+number, "bank1")
		if second, err := carrier.Do(ctx, repeat); err != nil || second.Position != first.Position || !second.Void {
			t.Errorf("once %s is void again, the repeat gives %+v, %v", number, second, err)
		}
	}
}

func TestACallThatNamesNoDrawingKeepsItsAnswerAsDrawingsAreAdded(t *testing.T) {
	r, ctx := startRig(t), t.Context()
	bank, seller := r.open("bank1"), r.open("shipper1")
	must(bank.IssueCredit(ctx, "L", trade.CreditParties{Beneficiary: trade.Party{Member: "shipper1"}}, client.Terms{File: file("terms"), Expiry: trade.MaxExpiry}))
	must(seller.Present(ctx, "bank1/L", client.Presentation{Drawing: "1", Share: trade.Whole / 2}))
	must(seller.WithdrawDrawing(ctx, "bank1/L", "1"))
	_, before := bank.Honour(ctx, "bank1/L", "", client.WithRef("pay"))
	must(seller.Present(ctx, "bank1/L", client.Presentation{Drawing: "2", Share: trade.Whole / 2}))
	if _, after := bank.Honour(ctx, "bank1/L", "", client.WithRef("pay")); after == nil || client.ResultOf(before) != client.ResultOf(after) {
		t.Errorf("first %v; then %v", before, after)
	}
	if _, err := bank.Do(ctx, again(t, before)); client.ResultOf(err) != client.Refused {
		t.Errorf("with its drawing named: %v", err)
	}
}
