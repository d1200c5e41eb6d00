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
	return ok && e.Rule == protocol.CodeUnavailable.String() && protocol.NamesAcceptedLoss(e.Reason)
}

// survivingEvents returns a bill's events, but for those whose loss the members have accepted.
func (c *Client) survivingEvents(ctx context.Context, bill *Bill) (events []Event, whole bool, err error) {
	all, err := c.events(ctx, trade.KindBill, bill.ID, &bill.History, 0, bill.Events)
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
