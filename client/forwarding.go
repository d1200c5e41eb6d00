package client

import (
	"bytes"
	"context"
	"slices"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/trade"
)

// WithoutBills reimburses a drawing whose bills another bank has kept. Without it, such a reimbursement is refused.
func WithoutBills() Option { return func(a *Action) { a.WithoutBills = true } }

// ToConfirmer says that the issuer repays the confirmer, which has reimbursed first. Without it, such a reimbursement is refused.
func ToConfirmer() Option { return func(a *Action) { a.ToConfirmer = true } }

// Keep unlocks the bills of a drawing that this bank has paid for, once the issuer has disputed it, or has not reimbursed it within trade.KeepTime.
func (c *Client) Keep(ctx context.Context, credit, drawing string, options ...Option) (*Done, error) {
	return c.doToDrawing(ctx, trade.OpKeep, credit, drawing, nil, options)
}

// fillBillsOf names the bills that an event of a drawing moves. credit is the row of the drawing's credit.
func (s actionSaver) fillBillsOf(ctx context.Context, e *trade.Event, d *trade.Drawing, credit []byte, isNew bool) error {
	var mayBeSaved bool
	switch e.Op {
	case trade.OpWithdraw:
		e.Bills = d.Bills
	case trade.OpHonour:
		c, err := trade.DecodeCredit(e.Document, credit)
		if err != nil {
			return badRow(err)
		}
		if e.Payees, err = s.keys.payees(ctx, &c, d.Bills); err != nil {
			return err
		}
		e.Bills, mayBeSaved = d.Bills, d.Payer == s.actor(e)
	case trade.OpReimburse:
		if mayBeSaved = slices.Contains(d.ReimbursedBy, s.actor(e)); !e.WithoutBills {
			e.Bills = d.ForwardedBills()
		}
	case trade.OpKeep:
		e.Bills, mayBeSaved = d.ForwardedBills(), d.KeptBy == s.actor(e)
	}
	if !isNew && !mayBeSaved && d.KeepAfter != 0 && (e.Op == trade.OpReimburse || e.Op == trade.OpKeep) {
		return s.checkEarlierForwardings(ctx, *e, d)
	}
	if isNew || !mayBeSaved || len(d.Bills) == 0 {
		return s.fitVersion(ctx, e)
	}
	// A repeat must be the same write, though the bills have moved on.
	first, err := s.ledger.SavedUnder(ctx, e.Ref)
	if first != nil && first.Details.Op == e.Op && first.Details.Document == e.Document && first.Details.Drawing == e.Drawing && !e.WithoutBills {
		e.Bills, e.Payees = first.Details.Bills, first.Details.Payees
		return nil
	} else if err != nil && !isLost(err) {
		return err
	}
	return s.fitVersion(ctx, e)
}

// fillAndSend saves an event that is completed from the state. What it took from there may change while the write travels, as when a
// confirmer reimburses just before the issuer. The denial of those bytes then says nothing of the action, so it is filled again.
func (s actionSaver) fillAndSend(ctx context.Context, a *Action, done *Done, isNew bool) (denial error) {
	asked, e := done.Event, &done.Event
	for denied := []byte(nil); ; denied, isNew = e.FiledBody(), false {
		*e, e.Version, e.Drawing = asked, a.Version, a.Drawing
		if err := notYet(s.fill(ctx, a, done, isNew)); err != nil {
			return err
		} else if denied != nil && bytes.Equal(denied, e.FiledBody()) {
			return denial
		}
		if done.Saved, denial = s.send(ctx, a, e); denial == nil || !mayBeOutdated(e.Op, denial) {
			return denial
		}
	}
}

func mayBeOutdated(op entry.Op, denial error) bool {
	return slices.Contains([]entry.Op{trade.OpHonour, trade.OpReimburse, trade.OpKeep, trade.OpAcceptSurrender}, op) &&
		(hasRule(denial, trade.RuleConflict) || hasRule(denial, trade.RuleWrongBills) || hasRule(denial, trade.RuleApplyVersion))
}
