package scenario

import (
	"testing"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/document"
	"tidewater.example/tidewater/trade"
)

func TestEveryEventThroughSDK(t *testing.T) {
	const bill, credit = "shipper1/b", "bank1/c"
	d, ctx := newDesk(t), t.Context()
	issuer, bank, carrier, seller := d.client("bank1"), d.client("bank2"), d.client("shipper1"), d.client("shipper2")
	file := must(document.Parse([]byte("terms")))
	saved := func(want string) func(*client.Done, error) {
		return func(done *client.Done, err error) {
			t.Helper()
			d.equal(want, err, nil)
			event := must(client.Entry{Bytes: done.Receipt().Entry}.Event())
			d.equal("the saved event", event.Description, want)
		}
	}
	const terms = ", with a cap of 100% and expiry "
	saved("issue credit bank1/C in favour of shipper2" + terms + "9999-12-31T23:59:59.999Z; its nominated bank is bank2; its confirming bank is bank2")(issuer.IssueCredit(ctx, "c", trade.CreditParties{Beneficiary: party("shipper2"), Nominated: "bank2", Confirming: "bank2"}, client.Terms{File: file, Expiry: trade.MaxExpiry}))
	saved("advise credit bank1/C")(bank.Advise(ctx, credit))
	saved("propose to amend credit bank1/C" + terms + "9999-12-31T23:59:59.999Z")(issuer.Amend(ctx, credit, client.Terms{File: file}))
	saved("accept the pending amendment or cancellation of credit bank1/C")(seller.AcceptAmendment(ctx, credit, client.AtVersion(3)))
	saved("confirm credit bank1/C")(bank.Confirm(ctx, credit, client.AtVersion(4)))
	saved("propose to cancel credit bank1/C")(issuer.CancelCredit(ctx, credit))
	saved("reject the pending amendment or cancellation of credit bank1/C")(bank.RejectAmendment(ctx, credit))
	saved("issue bill shipper1/B to shipper1: to order, blank")(carrier.IssueBill(ctx, client.NewBill{File: file, Number: "b", Blank: true, Holder: party("shipper1")}))
	saved("transfer bill shipper1/B to shipper2")(carrier.Transfer(ctx, bill, party("shipper2")))
	saved("endorse bill shipper1/B to bank1 by name")(seller.Endorse(ctx, bill, trade.Endorsement{Endorsee: party("bank1"), Named: true}))
	saved("present drawing 1 of credit bank1/C for 50%, with bill shipper1/B")(seller.Present(ctx, credit, client.Presentation{Drawing: "1", Share: trade.Whole / 2, Bills: []string{bill}}))
	saved("refuse drawing 1 of credit bank1/C")(bank.RefuseDrawing(ctx, credit, "1", file))
	saved("withdraw drawing 1 of credit bank1/C, with bill shipper1/B")(seller.WithdrawDrawing(ctx, credit, "1"))
	saved("present drawing 2 of credit bank1/C for 100%, with bill shipper1/B")(seller.Present(ctx, credit, client.Presentation{Drawing: "2", Share: trade.Whole, Bills: []string{bill}}))
	saved("honour drawing 2 of credit bank1/C, with bill shipper1/B")(bank.Honour(ctx, credit, ""))
	saved("settle drawing 2 of credit bank1/C")(bank.SettleDrawing(ctx, credit, "2", client.WithRef("payment-1")))
	saved("dispute drawing 2 of credit bank1/C")(issuer.Dispute(ctx, credit, "2", nil))
	saved("keep and unlock the bills of drawing 2 of credit bank1/C, with bill shipper1/B")(bank.Keep(ctx, credit, ""))
	saved("reimburse drawing 2 of credit bank1/C, without its bills, which have been kept")(issuer.Reimburse(ctx, credit, "2", client.WithoutBills()))
	saved("pledge bill shipper1/B")(bank.Pledge(ctx, bill))
	saved("release bill shipper1/B, and transfer it to bank1")(bank.Release(ctx, bill, party("bank1")))
	saved("surrender bill shipper1/B for amendment")(issuer.Surrender(ctx, bill, true))
	saved("reject the surrender of bill shipper1/B by bank1")(carrier.RejectSurrender(ctx, bill))
	saved("surrender bill shipper1/B for delivery")(issuer.Surrender(ctx, bill, false))
	saved("accept the surrender of bill shipper1/B by bank1, which makes it accomplished")(carrier.AcceptSurrender(ctx, bill))
	must(carrier.IssueBill(ctx, client.NewBill{File: file, Number: "wrong", Blank: true, Holder: party("bank2")}))
	saved("return bill shipper1/WRONG to its carrier, which makes it void")(bank.Return(ctx, "shipper1/wrong"))
	saved("replace bill shipper1/WRONG with bill shipper1/RIGHT (to order, blank), issued to shipper1")(carrier.Replace(ctx, []string{"shipper1/wrong"}, []client.NewBill{{File: file, Number: "right", Blank: true}}))
	saved("add a note to bill shipper1/B")(issuer.NoteBill(ctx, bill, file))
	saved("propose to amend credit bank1/C" + terms + "1970-01-01T00:00:00.001Z")(issuer.Amend(ctx, credit, client.Terms{File: file, Expiry: 1}))
	saved("accept the pending amendment or cancellation of credit bank1/C")(seller.AcceptAmendment(ctx, credit, client.AtVersion(8)))
	saved("accept the pending amendment or cancellation of credit bank1/C")(bank.AcceptAmendment(ctx, credit))
	saved("close credit bank1/C")(issuer.CloseCredit(ctx, credit))
	saved("add a note to credit bank1/C")(seller.NoteCredit(ctx, credit, file))
	saved(`put record "k" (1 bytes), as one that any member may write`)(seller.PutRecord(ctx, "k", []byte("a"), client.Shared()))
	saved(`put record "k" (2 bytes)`)(bank.PutRecord(ctx, "k", []byte("bc"), client.AtVersion(1)))
}
