package client

import (
	"context"
	"slices"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/sealing"
	"tidewater.example/tidewater/trade"
)

// Voters cannot compare the customers of two documents if one is sealed, nor tell a token from garbage. So a client checks those
// things before its member parts with money.

// checkedOps are the events that rest on what a sealed document says.
var checkedOps = []entry.Op{trade.OpTake, trade.OpPledge, trade.OpPresent, trade.OpHonour, trade.OpReimburse}

// checkedState is what an event would meet. A bill that is past the version which the event names is left out, since the rules answer for that.
type checkedState struct {
	roster *governance.Roster
	credit *trade.Credit
	bills  []trade.Bill
	// These are read only if a bill has been paid for to the same member before.
	payers     map[string]trade.Credit
	successors map[string]bool // the bills that a replacement has issued
}

func (k *actionKeys) stateFor(ctx context.Context, e *trade.Event) (state checkedState, err error) {
	if !slices.Contains(checkedOps, e.Op) {
		return state, nil
	}
	named, keys := e.Bills, [][]byte{trade.CreditKey(e.Document)}
	if trade.KindOf(e.Op) == trade.KindBill {
		named, keys = []trade.BillVersion{{ID: e.Document, Version: e.Version}}, nil
	}
	for _, b := range named {
		keys = append(keys, trade.BillKey(b.ID))
	}
	rows, err := k.Get(ctx, Read{}, keys...)
	if err != nil {
		return state, err
	}
	values := rows.Values
	if trade.KindOf(e.Op) == trade.KindCredit {
		if values[0] == nil {
			return state, notYet(notFound(trade.KindCredit, e.Document, rows.Position))
		}
		c, err := trade.DecodeCredit(e.Document, values[0])
		if err != nil {
			return state, badRow(err)
		}
		if state.credit, values = &c, values[1:]; len(named) > 0 {
			if state.roster, err = k.sealer.roster(ctx, Read{}); err != nil {
				return state, err
			}
		}
	}
	for i, value := range values {
		if value == nil {
			return state, notYet(notFound(trade.KindBill, named[i].ID, rows.Position))
		}
		switch b, err := trade.DecodeBill(named[i].ID, value); {
		case err != nil:
			return state, badRow(err)
		case b.Version < named[i].Version: // That version cannot be checked, and may come while the write travels.
			early := errorf(NotNow, trade.RuleFutureVersion, "the write builds on version %d: %s", named[i].Version, b.Summary())
			early.Position = rows.Position
			return state, early
		case b.Version == named[i].Version:
			state.bills = append(state.bills, b)
		}
	}
	return state, k.readEarlierPayments(ctx, &state)
}

// isRival tells whether a payment is to the beneficiary's member, under another credit.
func (state *checkedState) isRival(p trade.Payment) bool {
	c := state.credit
	return c != nil && p.Credit != c.ID && state.roster.Heir(p.Beneficiary.Member) == state.roster.Heir(c.Beneficiary.Member)
}

// readEarlierPayments finds what could show a payee to be false. Voters cannot check those that a carrier restates in a replacement.
func (k *actionKeys) readEarlierPayments(ctx context.Context, state *checkedState) error {
	state.payers, state.successors = map[string]trade.Credit{}, map[string]bool{}
	for _, b := range state.bills {
		if !slices.ContainsFunc(b.Paid, state.isRival) {
			continue
		}
		first, err := k.timeline().stretch(ctx, Read{}, sealing.Name{Kind: trade.KindBill, ID: b.ID}, &b.History, 0, 1)
		if err != nil {
			return err
		}
		state.successors[b.ID] = trade.IsSealed(b.ID) && first[0].Op != trade.OpIssueBill
		for _, p := range b.Paid {
			if _, read := state.payers[p.Credit]; read || !state.isRival(p) {
				continue
			}
			if c, err := k.Credit(ctx, Read{}, p.Credit); err == nil {
				state.payers[p.Credit] = c.Credit
			} else if unlessDenied(err) != nil {
				return err
			}
		}
	}
	return nil
}

// checkNoTwins keeps the member from paying or lending against a bill whose number it knows under another id too.
func (k *actionKeys) checkNoTwins(ctx context.Context, e *trade.Event, state checkedState, documents map[sealing.Name]*sealing.Document) error {
	if k.overruled || e.Op == trade.OpPresent || e.Op == trade.OpReimburse { // Those come before the choice to pay, and after it.
		return nil
	}
	for _, b := range state.bills {
		number := sealing.Name{Kind: trade.KindBill, ID: b.ID}
		if d := documents[number]; d != nil {
			number.ID = d.ClearID()
		} else if state.roster == nil || state.roster.SealingOf(trade.Issuer(b.ID)).NumberKey == nil {
			continue
		}
		if err := k.sealer.checkNoTwin(ctx, Read{}, number, b.ID); err != nil {
			return err
		}
	}
	return nil
}

func unreadable(kind trade.Kind, id, what string) error {
	return errorf(NotNow, RuleUnreadable, "this profile cannot read %s %v %s: ask a party to grant its key, or say that the write is to go ahead even if it is unreadable", what, kind, id)
}

// vet returns why an event should not be sent. An objection that cannot be overruled comes first.
func (k *actionKeys) vet(view sealing.View, e *trade.Event, state checkedState) (unread error) {
	note := func(err error) {
		if unread == nil && e.Op != trade.OpPresent { // The bank that pays has the last word.
			unread = err
		}
	}
	if e.Approval != nil {
		if _, readable := view.Event(*e); !readable {
			unread = unreadable(trade.KindOf(e.Op), e.Document, "the write that was filed on")
		}
	}
	var credit trade.Credit
	knowsPayee := false
	if state.credit != nil {
		if credit, knowsPayee = view.Credit(*state.credit); !knowsPayee {
			note(unreadable(trade.KindCredit, credit.ID, "all of"))
		}
	}
	for _, saved := range state.bills {
		b, readable := view.Bill(saved)
		if !readable {
			note(unreadable(trade.KindBill, b.ID, "all of"))
		}
		if !knowsPayee || trade.IsSealed(b.ID) {
			continue
		}
		payee := credit.Beneficiary
		if err := sealing.Customer.Check(payee.Customer); err != nil && payee.Customer != "" && e.Op == trade.OpPresent && trade.IsSealed(saved.ID) {
			return errorf(WrongCall, trade.RuleMalformed, "credit %s could never pay for the sealed bill %s, since %v", credit.ID, b.ID, err)
		}
		if e.Op != trade.OpReimburse && b.Holder.Customer != "" && b.Holder.Customer != payee.Customer && (readable || !sealing.IsStandIn(b.Holder.Customer)) {
			return errorf(WrongCall, trade.RuleNotHolder, "a presented bill must be held by the beneficiary, %v, or by its bank in the bank's own name: %s", payee, b.Summary())
		}
		for i, p := range b.Paid {
			payer, proved := state.payers[saved.Paid[i].Credit]
			if proved {
				payer, proved = view.Credit(payer)
			}
			switch {
			case saved.Paid[i].Credit == state.credit.ID && e.Op == trade.OpReimburse && p.Beneficiary != payee:
				note(unreadable(trade.KindBill, b.ID, "the beneficiary, "+payee.String()+", as the payee that the honour has recorded in"))
			case !state.isRival(saved.Paid[i]):
			case p.Beneficiary.Customer == payee.Customer, proved && payer.Beneficiary.Customer == payee.Customer:
				return errorf(WrongCall, trade.RuleAlreadyPaid, "a bill is paid for once under a credit and once to a beneficiary, and credit %s has paid %v for this one: %s", p.Credit, payee, b.Summary())
			case !proved && p.Beneficiary.Customer != "" && payee.Customer != "" && (sealing.IsStandIn(p.Beneficiary.Customer) || state.successors[saved.ID]):
				note(unreadable(trade.KindCredit, p.Credit, "whom, at "+p.Beneficiary.Member+", bill "+b.ID+" has been paid to by"))
			}
		}
		if at := slices.IndexFunc(e.Bills, func(named trade.BillVersion) bool { return named.ID == saved.ID }); e.Op == trade.OpHonour && at < len(e.Payees) {
			if opened, _ := view.Bill(trade.Bill{ID: saved.ID, Holder: trade.Party{Customer: e.Payees[at]}}); opened.Holder.Customer != payee.Customer {
				note(unreadable(trade.KindBill, b.ID, "the beneficiary, "+payee.String()+", as the payee that this honour would record in"))
			}
		}
	}
	return unread
}
