package braid

import (
	"crypto/tls"
	"net"
	"sync"
	"syscall"
	"time"
)

// A strand is closed, and so replaced, once TCP has waited in vain so many times in a row. Each wait is twice the last,
// up to two minutes, so it would stay stuck long after its path has mended. A pause that the link outlasts causes fewer.
const mostTimeouts = 3

// A strand is one connection of a braid. All from carries on belongs to the goroutine that sends.
type strand struct {
	conn    net.Conn
	socket  syscall.RawConn // nil if there is none to ask
	closed  chan struct{}
	closing sync.Once
	// carries is the latest block of each lane to have a shard here. A second would stall with the first.
	carries   [Lanes]*sentBlock
	restUntil time.Duration
	rate      float64 // as in tcpState
	resent    uint32  // packets, by TCP
	needless  uint32
}

// tcpState is what the kernel knows of a connection. It knows of a full window a round trip before the other
// side could say so.
type tcpState struct {
	free      bool    // a packet would leave at once, with none missing before it
	room      int     // packets that the window takes, if it is free
	segment   int     // bytes in each
	paced     bool    // packets wait although the window has room
	rate      float64 // bytes a second at which they leave, if they are paced
	closed    bool
	missing   bool
	timeouts  int  // in a row
	idle      bool // none is in flight
	resent    uint32
	needless  uint32        // of those, the ones that the other side got twice
	roundTrip time.Duration // the least
}

// KernelRoundTrip returns the least round trip that TCP has seen on conn, or zero. It ends at the nearest proxy.
func KernelRoundTrip(conn net.Conn) time.Duration { return askTCP(newStrand(conn).socket).roundTrip }

// LeaveBBR has conn use CUBIC or Reno in place of BBR. Every ten seconds BBR cuts a window to four packets for 200 ms,
// which stalls a connection that carries a whole stream. A braid has a rate limit of its own.
func LeaveBBR(conn net.Conn) { leaveBBR(newStrand(conn).socket) }

func newStrand(conn net.Conn) *strand {
	s := &strand{conn: conn, closed: make(chan struct{})}
	if socket, ok := s.plain().(syscall.Conn); ok {
		s.socket, _ = socket.SyscallConn() // it fails only once closed, and then so does the first read
	}
	tcp := askTCP(s.socket)
	s.resent, s.needless = tcp.resent, tcp.needless // a slow handshake says nothing of the path as it is now
	return s
}

func (s *strand) plain() net.Conn {
	if secured, ok := s.conn.(*tls.Conn); ok {
		return secured.NetConn()
	}
	return s.conn
}

// close does without TLS's goodbye, which could wait on a stalled peer.
func (s *strand) close() {
	_ = s.plain().Close()
	s.closing.Do(func() { close(s.closed) })
}
