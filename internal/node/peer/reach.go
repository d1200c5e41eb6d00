package peer

import (
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"sync/atomic"
	"time"

	"tidewater.example/tidewater/internal/budget"
	"tidewater.example/tidewater/internal/transport"
	"tidewater.example/tidewater/internal/transport/hedge"
	"tidewater.example/tidewater/sig"
)

const (
	// A dial that hangs gets company after this long, so that a lost packet costs no more than that.
	redialAfter    = budget.NodeDial
	connectTimeout = 3 * time.Second
	// handshakeTimeout only frees sockets, since a stalled dial has company long before. So it is generous:
	// a handshake that is given up has cost its work for nothing.
	handshakeTimeout = 15 * time.Second
)

// A route is what reach dials.
type route struct {
	address  func() string // asked for each attempt, since a node may move while it is silent
	protocol string
	pause    time.Duration // in place of redialAfter
	silent   func(error)   // an attempt has timed out; it is set for a link alone
}

// secured is a connection whose other end has proved to hold key.
type secured struct {
	conn *tls.Conn
	key  sig.PublicKey
}

func (s secured) close() { _ = s.conn.NetConn().Close() }

// reach dials until the other side has finished TLS or has refused, or ctx ends.
func (m *Mesh) reach(ctx context.Context, to route) (secured, error) {
	var queued atomic.Int32 // attempts that wait for this node's own processor, which company would not help
	attempt := func(ctx context.Context) (s secured, err error) {
		raw, err := m.connect(ctx, to.address())
		if err != nil {
			return s, err
		}
		queued.Add(1)
		_ = raw.begin(ctx) // It fails only once ctx has ended, and then so does the handshake.
		queued.Add(-1)
		s.conn, s.key, err = m.secure(ctx, raw, to.protocol)
		return s, err
	}
	return hedge.Race[secured]{
		Attempt: func(ctx context.Context, _ int) (secured, error) {
			s, err := attempt(ctx)
			if to.silent != nil && ctx.Err() == nil && hedge.TimedOut(err) {
				to.silent(err)
			}
			return s, err
		},
		Pause: cmp.Or(to.pause, redialAfter), Wanted: func() bool { return queued.Load() == 0 }, Discard: secured.close,
	}.Repeat(ctx)
}

func (m *Mesh) connect(ctx context.Context, address string) (*pacedConn, error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	raw, err := m.dialer.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	return &pacedConn{tcpConn: raw.(*net.TCPConn), turns: m.turns}, nil
}

// secure closes raw on failure.
func (m *Mesh) secure(ctx context.Context, raw *pacedConn, protocol string) (*tls.Conn, sig.PublicKey, error) {
	defer raw.finish()
	if err := ctx.Err(); err != nil { // it has become needless while it waited for its turn
		_ = raw.Close()
		return nil, sig.PublicKey{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	return transport.Secure(ctx, raw, protocol, m.Key)
}
