package client

import (
	"context"
	"crypto/tls"
	"net"
	"sync/atomic"
	"time"

	"tidewater.example/tidewater/internal/transport"
	"tidewater.example/tidewater/sig"
)

// hedgeAfter is how long a handshake may hang, while writes wait for it, before another starts beside it.
// TCP itself would wait a second or more to repeat a lost packet.
const hedgeAfter = 500 * time.Millisecond

type handshake struct {
	conn *tls.Conn
	key  sig.PublicKey
	took time.Duration
	err  error
}

// connect returns the first handshake with the node to end. The others end with ctx.
//
// One that the other side has taken in gets no company. The node is paused or busy then, and would have to
// work through all of them, for every client, just when it is needed.
func (n *node) connect(ctx context.Context) handshake {
	c, ended, over := n.client, make(chan handshake), make(chan struct{})
	defer close(over)
	var connected atomic.Pointer[net.Conn] // the latest
	attempt := func() {
		began := c.elapsed()
		raw, err := c.options.Dial(ctx, n.name, n.address)
		h := handshake{err: err}
		if err == nil {
			connected.Store(&raw)
			h.conn, h.key, h.err = transport.Secure(ctx, raw, transport.ClientProtocol, c.credential)
		}
		h.took = c.elapsed() - began
		select {
		case ended <- h:
		case <-over:
			if h.err == nil {
				_ = raw.Close()
			}
		}
	}
	c.background.Go(attempt)
	for {
		select {
		case h := <-ended:
			return h
		case <-time.After(hedgeAfter):
			if raw := connected.Load(); (raw == nil || transport.Unacknowledged(*raw) > 0) && c.network.wanted(n) {
				c.background.Go(attempt)
			}
		}
	}
}
