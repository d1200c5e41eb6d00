package client

import (
	"context"
	"sync/atomic"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/protocol"
)

// A request signs how many votes have taken ledger time back, so that the next one cannot revive it. A node's word is not enough
// for that count: one that told it too high before a vote would get requests that outlive the vote.
type provenResets struct {
	count   atomic.Uint64
	reading atomic.Bool
}

// resetsToSign returns the count that a verified read has shown. If a request's number has a higher one, it starts another
// read. Until that ends, the leader cuts requests short.
func (c *Client) resetsToSign(serial entry.Serial) uint64 {
	r := &c.resets
	count := r.count.Load()
	if serial.Number >= protocol.NumberBase(count+1) && r.reading.CompareAndSwap(false, true) {
		go func() {
			defer r.reading.Store(false)
			ctx, cancel := context.WithTimeout(c.life, protocol.RequestLifetime)
			defer cancel()
			if roster, _, err := c.rosterAndTime(ctx); err == nil {
				r.count.Store(max(r.count.Load(), roster.TimeResets))
			}
		}()
	}
	return count
}
