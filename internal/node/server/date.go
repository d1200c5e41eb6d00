package server

import (
	"time"

	"tidewater.example/tidewater/internal/protocol"
)

// dateEvery keeps readers from adding entries to an idle ledger at any rate that they like.
const dateEvery = 100 * time.Millisecond

// date has the ledger's time brought past a deadline, so that a read can tell of a lapse that no later entry undoes.
func (c *session) date(call *protocol.Date) (protocol.Body, error) {
	view, err := c.viewOf(0)
	if err != nil {
		return nil, err
	}
	last, now := view.Time(), c.Pipeline.Time()
	if view.Release(); call.Deadline < last || call.Deadline >= now.Add(dateEvery) {
		return protocol.Raw(nil), nil
	}
	time.Sleep(min(dateEvery, time.Duration(max(last.Add(dateEvery), call.Deadline+1)-now)*time.Millisecond))
	c.Pipeline.AskDate(call.Deadline)
	return protocol.Raw(nil), c.barrier()
}
