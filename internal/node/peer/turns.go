package peer

import (
	"context"
	"crypto/tls"
	"net"
	"runtime"
	"syscall"

	"tidewater.example/tidewater/internal/transport"
	"tidewater.example/tidewater/internal/transport/poll"
)

// turns shares the processor between TLS handshakes. Left to the scheduler, a crowd of them advances
// in step, starves the pings of the links that are up, and times out together with nothing done.
//
// A handshake holds a turn only while it computes, never while it waits for the network, so a distant or
// silent peer delays nobody.
type turns struct {
	computing chan struct{}
	// beginning lets one dial at a time wait for its first turn. So handshakes that are under way go
	// first, and a node begins new ones only as fast as it finishes them.
	beginning chan struct{}
}

func newTurns() turns {
	return turns{computing: make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/2)), beginning: make(chan struct{}, 1)}
}

// tcpConn is a *net.TCPConn, or what wraps one.
type tcpConn interface {
	net.Conn
	syscall.Conn
}

// pacedConn takes a turn when bytes have come, and gives it up at the next Read or Write. After finish it
// is a plain connection; until then it is for one goroutine.
type pacedConn struct {
	tcpConn
	turns    turns
	holding  bool
	finished bool
	feed     poll.Feed
	outlet   *poll.Outlet // of a link's first connection
}

// begin waits for the turn in which a dialling side speaks first.
func (c *pacedConn) begin(ctx context.Context) error {
	select {
	case c.turns.beginning <- struct{}{}:
		c.take()
		<-c.turns.beginning
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (c *pacedConn) Read(p []byte) (int, error) {
	if c.feed.On() {
		return c.feed.Read(p)
	}
	c.release()
	n, err := c.tcpConn.Read(p)
	if n > 0 && !c.finished {
		c.take()
	}
	return n, err
}

func (c *pacedConn) Write(p []byte) (int, error) {
	if c.outlet != nil {
		return c.outlet.Write(p)
	}
	c.release()
	return c.tcpConn.Write(p)
}

// frames takes over a link's first connection, whose writes from then on never wait.
func frames(conn net.Conn, end func()) (framed *transport.Conn) {
	if secured, ok := conn.(*tls.Conn); ok {
		if paced, ok := secured.NetConn().(*pacedConn); ok {
			if raw, err := paced.SyscallConn(); err == nil {
				paced.outlet = poll.NewOutlet(paced.tcpConn, raw, end)
				return transport.NewOutletConn(conn, paced.outlet, maxFrameSize, func() { go framed.FlushOnce() })
			}
		}
	}
	return transport.NewConn(conn, maxFrameSize)
}

// Feed implements braid.Fed.
func (c *pacedConn) Feed() *poll.Feed { return &c.feed }

func (c *pacedConn) finish() {
	c.release()
	c.finished = true
}

func (c *pacedConn) take() {
	c.turns.computing <- struct{}{}
	c.holding = true
}

func (c *pacedConn) release() {
	if c.holding {
		c.holding = false
		<-c.turns.computing
	}
}
