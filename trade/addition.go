package trade

import (
	"slices"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
)

// Version 6 lets five older events say more, so that a receipt shows their effect. They keep their ops, and so their names, routes
// and controls. The form without the addition stays valid wherever it has the effect that it always had.

// additionMark comes before the addition, which comes before Event.For.
const additionMark = 4

const additions = mayAddOutcome | mayAddPayees | mayAddBills | mayAddLabel

func (e *Event) appendAddition(b []byte, f fields) []byte {
	switch {
	case f&mayAddOutcome != 0 && e.Outcome != 0:
		return append(b, additionMark, byte(e.Outcome))
	case f&mayAddPayees != 0 && len(e.Payees) > 0:
		return appendPayees(append(b, additionMark), e.Payees)
	case f&mayAddBills != 0 && (len(e.Bills) > 0 || e.WithoutBills):
		return appendBills(append(b, additionMark), inOrder(e.Bills))
	case f&mayAddLabel != 0 && !e.Label.IsZero():
		return e.Label.append(append(b, additionMark))
	}
	return b
}

func (e *Event) readAddition(r *entry.Reader, f fields) {
	switch {
	case f&mayAddOutcome != 0:
		if e.Outcome = BillState(r.Byte()); !slices.Contains([]BillState{Accomplished, Void, OnPaper}, e.Outcome) {
			r.Failf("no acceptance has the outcome %d", e.Outcome)
		}
	case f&mayAddPayees != 0:
		if len(e.Bills) == 0 {
			r.Failf("it names payees, but no bills")
		}
		e.Payees = readPayees(r, len(e.Bills))
	case f&mayAddLabel != 0:
		e.Label = readLabel(r)
	default:
		e.Bills = readBills(r)
		e.WithoutBills = len(e.Bills) == 0
	}
}

func appendPayees(b []byte, payees []string) []byte {
	for _, payee := range payees {
		b = entry.AppendBytes(b, payee)
	}
	return b
}

func readPayees(r *entry.Reader, count int) (payees []string) {
	for range count {
		payee := r.Text(MaxCustomerLength)
		failOn(r, checkCustomer(payee))
		payees = append(payees, payee)
	}
	return payees
}

// Feature returns what the rules must have for the event in this form, apart from its For and its Approval.
func (e *Event) Feature() governance.Feature {
	switch f := ops[e.Op].fields; {
	case e.NamesSealed(), IsSealed(e.Claim.Credit), slices.ContainsFunc(e.Issued, func(b IssuedBill) bool { return len(b.Payees) > 0 }):
		return governance.Sealing
	case f&mayAddOutcome != 0 && e.Outcome != 0:
		return governance.StatedOutcomes
	case f&mayAddPayees != 0 && len(e.Payees) > 0, f&mayAddBills != 0 && (len(e.Bills) > 0 || e.WithoutBills || e.ToConfirmer):
		return governance.Reimbursement
	case e.Claim.State == Replaced:
		return governance.Replacement
	}
	return ops[e.Op].since.feature
}
