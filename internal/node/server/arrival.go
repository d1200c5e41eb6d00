package server

import "tidewater.example/tidewater/internal/protocol"

// noteArrival tells a client that its calls are still arriving, if they have been for a while. Its ping waits behind them, and
// it cannot see into a proxy's buffer, so it would take a slow upload for a silent node. Only a client that has called Abridge
// expects such a frame.
func (c *session) noteArrival() {
	if !c.conn.Midframe() || !c.abridged.Load() || c.hungUp {
		c.arriving = 0
		return
	}
	switch now := c.now(); {
	case c.arriving == 0:
		c.arriving = now
	case now-c.arriving >= protocol.ArrivalInterval:
		c.arriving = now
		c.reply(0, protocol.Raw(nil), nil)
	}
}
