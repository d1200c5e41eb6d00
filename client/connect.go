package client

import (
	"context"
	"crypto/tls"
	"net"
	"sync"
	"time"

	"tidewater.example/tidewater/internal/transport"
	"tidewater.example/tidewater/internal/transport/hedge"
	"tidewater.example/tidewater/sig"
)

const (
	// hedgeAfter is the longest that a handshake may hang, while something waits for it, before another starts beside it.
	// TCP itself would wait a second or more to repeat a lost packet.
	hedgeAfter = 500 * time.Millisecond
	// mostTakenIn is how many handshakes the other side may have taken in and left unanswered. The first may have been
	// lost beyond a proxy. After the second the node is more likely paused or busy, and would have to work through all of
	// them, for every client, just when it is needed.
	mostTakenIn = 2
)

type handshake struct {
	conn  *tls.Conn
	key   sig.PublicKey
	trip  time.Duration // an upper bound on the round trip
	guide *node         // nil unless it has come by a detour
}

func (h handshake) close() { _ = h.conn.NetConn().Close() }

// connect returns the first handshake with the node to end. One that hangs gets company while wanted says so, or always if that is nil.
func (n *node) connect(ctx context.Context, protocol string, wanted func() bool) (handshake, error) {
	c := n.client
	var connected sync.Map
	takenIn := func() (count int) {
		for raw := range connected.Range {
			if transport.Unacknowledged(*raw.(*net.Conn)) == 0 {
				count++
			}
		}
		return count
	}
	return hedge.Race[handshake]{
		Attempt: func(ctx context.Context, _ int) (h handshake, err error) {
			began := c.elapsed()
			raw, err := c.options.Dial(ctx, n.name, n.address)
			if err == nil {
				connected.Store(&raw, nil)
				h.conn, h.key, err = transport.Secure(ctx, raw, protocol, c.credential)
			}
			h.trip = (c.elapsed() - began) / 2 // TCP and TLS take one each
			return h, err
		},
		Pause:   n.hedgePause(),
		Wanted:  func() bool { return takenIn() < mostTakenIn && (wanted == nil || wanted()) },
		Discard: handshake.close,
	}.Repeat(ctx)
}

// hedgePause is a round trip more than a handshake with the node should take.
func (n *node) hedgePause() time.Duration {
	n.client.network.mu.Lock()
	defer n.client.network.mu.Unlock()
	if n.roundTrip == 0 {
		return hedgeAfter
	}
	return min(max(3*n.roundTrip, eagerRedial), hedgeAfter)
}
