package hub

import (
	"context"
	"net"

	"tidewater.example/tidewater/internal/transport/poll"
)

// ErrNoInput is what reading a connection of a Hub gives once its input so far is used up.
var ErrNoInput = poll.ErrNoInput

// Socket lies under TLS. It is a plain TCP connection until a Hub takes it, and from then on it never
// waits. That must hold for writes too: TLS answers some input by itself, so one client that reads
// nothing could otherwise stop a goroutine that serves thousands.
type Socket struct {
	*net.TCPConn
	life context.Context
	end  context.CancelFunc

	// Set when a Hub takes it.
	feed   poll.Feed
	outlet *poll.Outlet
}

// NewSocket takes over conn, and closes it when ctx ends.
func NewSocket(ctx context.Context, conn *net.TCPConn) *Socket {
	s := &Socket{TCPConn: conn}
	s.life, s.end = context.WithCancel(ctx)
	context.AfterFunc(s.life, func() { _ = conn.Close() })
	return s
}

// Context ends when the socket is closed.
func (s *Socket) Context() context.Context { return s.life }

// Close drops the connection at once.
func (s *Socket) Close() error {
	s.end()
	return s.TCPConn.Close()
}

func (s *Socket) Read(b []byte) (int, error) {
	if s.outlet == nil {
		return s.TCPConn.Read(b)
	}
	return s.feed.Read(b)
}

func (s *Socket) Write(b []byte) (int, error) {
	if s.outlet == nil {
		return s.TCPConn.Write(b)
	}
	return s.outlet.Write(b)
}
