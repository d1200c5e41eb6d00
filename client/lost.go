package client

import (
	"context"
	"errors"

	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/trade"
)

// isLost tells whether a read failed for entries whose loss the members have accepted. Asking again will not help.
func isLost(err error) bool {
	e, ok := errors.AsType[*Error](err)
	return ok && e.detail == protocol.DetailAcceptedLoss
}

// survivingEvents returns a bill's events, but for its notes and those whose loss the members have accepted.
func (c *Client) survivingEvents(ctx context.Context, bill *Bill) (events []Event, whole bool, err error) {
	marks, err := c.changes(ctx, trade.BillKey(bill.ID), &bill.History)
	if err != nil {
		return nil, false, err
	}
	all, err := c.events(ctx, trade.KindBill, bill.ID, marks, false)
	if !isLost(err) {
		return all, true, err
	}
	for _, e := range all {
		if e.Receipt != nil {
			events = append(events, e)
		}
	}
	return events, false, nil
}
