package client

import (
	"context"
	"errors"
	"slices"

	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/trade"
)

// isLost tells whether a read failed for entries whose loss the members have accepted. Asking again will not help.
func isLost(err error) bool {
	e, ok := errors.AsType[*Error](err)
	return ok && e.detail == protocol.DetailAcceptedLoss
}

// survivingIssues returns a bill's issues, and whether that is sure to be all. The members may have accepted the loss of one.
func (r timelineReader) survivingIssues(ctx context.Context, bill *Bill) (issues []Event, whole bool, err error) {
	latest, err := r.eventAt(ctx, trade.KindBill, bill.ID, trade.Mark{Position: bill.IssuedAt}, false)
	if err == nil && latest.issues(bill.ID) && latest.asIssueOf(bill.ID).Write.Version == 0 {
		return []Event{latest.asIssueOf(bill.ID)}, true, nil
	} else if err != nil && !isLost(err) {
		return nil, false, err
	}
	// No issue points to the one before it, so any earlier change may be one.
	marks, err := r.changes(ctx, trade.BillKey(bill.ID), &bill.History)
	if err != nil {
		return nil, false, err
	}
	marks = slices.DeleteFunc(marks, func(m trade.Mark) bool { return m.Position > bill.IssuedAt })
	events, err := r.events(ctx, trade.KindBill, bill.ID, marks, false)
	if err != nil && !isLost(err) {
		return nil, false, err
	}
	for _, e := range events {
		if e.issues(bill.ID) { // which one that is lost does not
			issues = append(issues, e.asIssueOf(bill.ID))
		}
	}
	return issues, err == nil, nil
}
