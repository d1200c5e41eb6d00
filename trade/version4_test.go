package trade_test

import (
	"testing"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/rules"
	"tidewater.example/tidewater/trade"
)

// lead is apply as a leader does it.
func (w *world) lead(member string, write entry.Write) error {
	w.changes = map[string][]byte{}
	if err := trade.ApplyAsLeader(w, rules.Context{Position: w.position, Time: w.time, Member: member, Key: w.key}, w.roster, write); err != nil {
		return err
	}
	return w.apply(member, write)
}

// The laws are stated by what a write does to the rows, and not by its name. Version 5 keeps them by itself,
// and version 4 with its leader's objections.
func TestLawsOfDualControl(t *testing.T) {
	for version, save := range map[int]func(*world, string, entry.Write) error{4: (*world).lead, governance.StrictControls.Version(): (*world).apply} {
		approvals := map[entry.Op]int{}
		for seed := range uint64(10) {
			d := newDesk(seed, version)
			for range 5000 {
				a := d.next()
				e, err := trade.ParseEvent(a.write)
				if err != nil {
					continue
				}
				check := d.lawsFor(t, a.who, e)
				if save(d.world, a.who, a.write) != nil || trade.KindOf(e.Op) == trade.KindInstruction {
					continue
				}
				if check(); e.Approval != nil {
					approvals[e.Op]++
				}
			}
		}
		if want := map[int]int{4: 18, 5: 19}[version]; len(approvals) != want || (approvals[trade.OpPresent] > 0) != (version > 4) {
			t.Errorf("version %d has approved %d kinds of event, and not %d: %v", version, len(approvals), want, approvals)
		}
	}
}

// lawsFor notes the state before an event, and returns the check for after it has been saved.
func (d *desk) lawsFor(t *testing.T, who string, e trade.Event) func() {
	id := e.Document
	if len(e.Bills) > 0 {
		id = e.Bills[0].ID
	}
	bill := func() trade.Bill {
		b, _ := trade.DecodeBill(id, d.rows[string(trade.BillKey(id))])
		return b
	}
	filed, before := d.instruction(who, e.FiledBody()), bill()
	return func() {
		ended, after, what := d.instruction(who, e.FiledBody()), bill(), trade.Describe(e.Write())
		member, _ := d.roster.Member(who)
		guarded := member.Controls != nil && member.Controls.NeedsApproval.Has("bill.transfer") && before.Holder.Member == who && before.State == trade.Active
		parted := after.Holder != before.Holder || after.Endorsee != before.Endorsee || after.State != before.State ||
			before.Credit == "" && after.Credit != "" || before.Offer.IsZero() && !after.Offer.IsZero()
		switch {
		case e.Approval != nil && (filed.State != trade.InstructionWaiting || ended.State != trade.InstructionApproved):
			t.Fatalf("%s is saved, and its own instruction has gone from %v to %v", what, filed.State, ended.State)
		case e.Approval == nil && filed.Version > 0:
			t.Fatalf("one key has saved the write of %s", filed.Summary())
		case e.Approval == nil && guarded && parted:
			t.Fatalf("under a demand for %v, one key has saved: %s", member.Controls.NeedsApproval, what)
		}
	}
}

func TestWhoApprovesTheTitleAndTheGoods(t *testing.T) {
	surrender := trade.Surrender(controlledBill, 1, false)
	for _, c := range []struct {
		demanded       []string
		approves, want string
	}{
		{[]string{"bill.transfer"}, "bill.transfer", "saved"},
		{[]string{"bill.transfer"}, "bill.surrender", "saved"},
		{[]string{"bill.transfer"}, "bill.endorse", "not now not-permitted"},
		{[]string{"bill.transfer", "bill.surrender"}, "bill.surrender", "saved"},
		{[]string{"bill.transfer", "bill.surrender"}, "bill.transfer", "not now not-permitted"},
	} {
		w := controlled(t, c.demanded...)
		w.setVersion(governance.StrictControls.Version())
		w.editKey(checker, func(k *governance.Key) { k.Limits = &governance.Limits{Approves: governance.Events{c.approves}} })
		w.signs(t, clerk, "not now needs-approval", surrender)
		w.signs(t, clerk, "saved", filed(surrender, 0))
		w.signs(t, checker, c.want, approved(surrender, clerk, checker, 1))
	}
}

func TestPresentationFiledUnderVersion4IsApprovedUnderVersion5(t *testing.T) {
	w := controlled(t, "bill.transfer")
	w.want(t, "saved", "bank2", trade.IssueCredit("bank2/L", trade.CreditParties{Beneficiary: party("bank1")}, trade.CreditTerms{Expiry: trade.MaxExpiry, Cap: trade.Whole}))
	present := trade.Present("bank2/L", "p", trade.Presentation{Drawing: "1", Share: 1, Bills: []trade.BillVersion{{ID: controlledBill, Version: 1}}})
	w.signs(t, anyKey, "saved", filed(present, 0))
	w.signs(t, checker, "not now apply-version", approved(present, anyKey, checker, 1))
	w.setVersion(governance.StrictControls.Version())
	w.signs(t, checker, "saved", approved(present, anyKey, checker, 1))
}

// A client may repeat a call with its bill as that now is, and not look for an earlier filing.
func TestACancelledCallStaysSoOnceItsBillHasChanged(t *testing.T) {
	present := func(w *world, ref string) entry.Write {
		bills := []trade.BillVersion{{ID: controlledBill, Version: w.bill(controlledBill).Version}}
		return trade.Present("bank2/L", ref, trade.Presentation{Drawing: "1", Share: 1, Bills: bills})
	}
	certify := func(w *world, ref string) entry.Write {
		bill := w.bill(controlledBill)
		return trade.Event{Op: trade.OpCertify, Document: controlledBill, Ref: ref, Claim: bill.Claim()}.Write()
	}
	cancelled := func(call func(*world, string) entry.Write) *world {
		w := controlled(t)
		w.setVersion(governance.StrictControls.Version())
		w.want(t, "saved", "bank2", trade.IssueCredit("bank2/L", trade.CreditParties{Beneficiary: party("bank1")}, trade.CreditTerms{Expiry: trade.MaxExpiry, Cap: trade.Whole}))
		first := call(w, "p")
		w.signs(t, anyKey, "saved", filed(first, 0))
		w.signs(t, anyKey, "saved", trade.CancelInstruction(trade.InstructionID("bank1", first.Body()), 1))
		w.signs(t, anyKey, "saved", trade.Transfer(controlledBill, 1, party("bank1")))
		return w
	}
	for _, call := range []func(*world, string) entry.Write{present, certify} {
		w := cancelled(call)
		w.signs(t, anyKey, "not now needs-approval", call(w, "p"))
		w.signs(t, anyKey, "saved", call(w, "new"))
	}
}
