package network

import (
	"context"
	"crypto/tls"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/tidewater/internal/budget"
	"tidewater.example/tidewater/internal/transport"
	"tidewater.example/tidewater/internal/transport/hedge"
	"tidewater.example/tidewater/sig"
)

// hedgeAfter is the longest that a handshake may hang, while something waits for it, before another starts beside it.
// TCP itself would wait a second or more to repeat a lost packet.
const hedgeAfter = budget.ClientDial

// retake lets a client repeat a handshake that the other side has taken in and left unanswered. That may have been lost
// beyond a proxy. But the node is more likely paused or busy, and would have to work through every client's repeats just
// when it is needed. So a client repeats one only while a call waits, and at one node at a time.
type retake struct {
	wantedUntil atomic.Int64
	underway    atomic.Bool
}

// want notes that a call is waiting.
func (r *retake) want(now time.Duration) { r.wantedUntil.Store(int64(now + hedgeAfter)) }

// hasWaited tells whether any call ever has.
func (r *retake) hasWaited() bool { return r.wantedUntil.Load() != 0 }

func (r *retake) begin(now time.Duration) bool {
	return int64(now) < r.wantedUntil.Load() && r.underway.CompareAndSwap(false, true)
}

type handshake struct {
	conn  *tls.Conn
	key   sig.PublicKey
	trip  time.Duration // an upper bound on the round trip
	guide *Node         // nil unless it has come by a detour
}

func (h handshake) close() { _ = h.conn.NetConn().Close() }

// connect returns the first handshake with the node to end. One that hangs gets company while wanted says so, or always if that is nil.
func (n *Node) connect(ctx context.Context, protocol string, wanted func() bool) (handshake, error) {
	w := n.network
	var connected sync.Map
	takenIn := func() (count int) {
		for raw := range connected.Range {
			if transport.Unacknowledged(*raw.(*net.Conn)) == 0 {
				count++
			}
		}
		return count
	}
	retaking := false
	defer func() {
		if retaking {
			w.retake.underway.Store(false)
		}
	}()
	helps := func() bool {
		taken := takenIn()
		retaking = retaking || taken == 1 && w.retake.begin(w.elapsed())
		return taken == 0 || taken == 1 && retaking
	}
	return hedge.Race[handshake]{
		Attempt: func(ctx context.Context, _ int) (h handshake, err error) {
			began := w.elapsed()
			raw, err := w.config.Dial(ctx, n.Name, n.address)
			if err != nil {
				return h, err
			}
			connected.Store(&raw, nil)
			h, signing, err := w.secure(ctx, raw, protocol)
			h.trip = (w.elapsed() - began - signing) / 2 // TCP and TLS take one each
			return h, err
		},
		Pause:   n.hedgePause(),
		Wanted:  func() bool { return (wanted == nil || wanted()) && helps() },
		Discard: handshake.close,
	}.Repeat(ctx)
}

// hedgePause is a round trip more than a handshake with the node should take.
func (n *Node) hedgePause() time.Duration {
	n.network.mu.Lock()
	defer n.network.mu.Unlock()
	if n.roundTrip == 0 {
		return hedgeAfter
	}
	return min(max(3*n.roundTrip, eagerRedial), hedgeAfter)
}
