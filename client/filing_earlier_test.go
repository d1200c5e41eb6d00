package client_test

import (
	"errors"
	"testing"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/governance/governancetest"
	"tidewater.example/tidewater/internal/lab/localnet"
	"tidewater.example/tidewater/internal/lab/localnet/localnettest"
	"tidewater.example/tidewater/trade"
)

// A filing from before version 5 has left no row by which the rules could know the call once its bill has changed.
func TestACallThatWasCancelledBeforeVersion5StaysSo(t *testing.T) {
	t.Parallel()
	const bill = "shipper1/B"
	network := localnettest.Start(t, localnet.Options{Nodes: 3, Apply: governance.StrictControls.Version() - 1})
	ctx, c, self := t.Context(), localnettest.Client(t, network, "shipper1"), trade.Party{Member: "shipper1"}
	must(c.Write(ctx, trade.IssueBill(bill, 0, trade.BillTerms{Holder: self})))
	must(localnettest.Client(t, network, "bank1").Write(ctx, trade.IssueCredit("bank1/L", trade.CreditParties{Beneficiary: self}, trade.CreditTerms{Expiry: trade.MaxExpiry, Cap: trade.Whole})))
	certify := trade.Event{Op: trade.OpCertify, Document: bill, Ref: "c", Claim: must(c.Bill(ctx, client.Read{}, bill)).Claim()}
	present := trade.Event{Op: trade.OpPresent, Document: "bank1/L", Ref: "p", Drawing: "1", Share: 1, Bills: []trade.BillVersion{{ID: bill, Version: 1}}}
	for _, e := range []trade.Event{certify, present} {
		must(c.Write(ctx, trade.FileInstruction("shipper1", 0, e.Write())))
		must(c.Write(ctx, trade.CancelInstruction(trade.InstructionID("shipper1", e.FiledBody()), 1)))
	}
	must(c.Write(ctx, trade.Transfer(bill, 1, self)))
	must(0, network.AwaitApplied(ctx, must(network.Pass(ctx, governancetest.RaiseVersion))))

	certify.Claim, present.Bills[0].Version = trade.Claim{}, 0
	for _, repeat := range []client.Action{{Event: certify}, {Event: present}} {
		_, err := c.Do(ctx, repeat)
		if e, _ := errors.AsType[*client.Error](err); e == nil || e.Rule != client.RuleInstructionCancelled {
			t.Errorf("the repeat under %q gives %v", repeat.Ref, err)
		}
	}
	must(c.Certify(ctx, bill, client.WithRef("new")))

	// A program that builds its own writes does not look for earlier filings.
	certify.Claim, present.Bills[0].Version = must(c.Bill(ctx, client.Read{}, bill)).Claim(), 2
	for _, repeat := range []trade.Event{certify, present} {
		_, err := c.Write(ctx, repeat.Write())
		if e, _ := errors.AsType[*client.Error](err); e == nil || e.Rule != trade.RuleNeedsApproval {
			t.Errorf("the raw repeat under %q gives %v", repeat.Ref, err)
		}
	}
}
