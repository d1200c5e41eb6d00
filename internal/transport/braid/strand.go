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

// reserved returns how many of the first strands a lane may not use. Reports have some to themselves, so that they
// find one with no lost packet before them. The first lane has more, for when the others have filled every window.
func reserved(lane, strands int) int {
	if lane == 0 {
		return min(6, strands/5)
	}
	return min(8, strands/4+1, strands/2)
}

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

// pick returns the next strand in turn on which a packet would leave at once, or nil. It avoids those that
// carry the given block, if it can.
func (s *sender) pick(now time.Duration, lane int, block *sentBlock) *strand {
	strands := *s.braid.strands.Load()
	first := reserved(lane, len(strands))
	for _, shared := range []bool{false, true} {
		for range strands {
			s.turn = (s.turn + 1) % len(strands)
			next := strands[s.turn]
			if s.turn < first || now < next.restUntil || !shared && block != nil && next.carries[lane] == block {
				continue
			}
			if s.ask(now, next).free {
				return next
			}
			next.restUntil = now + s.pacer.roundTrip/32
		}
	}
	return nil
}

// pickIdle is pick for a report. It prefers a strand with nothing in flight, since any of that may have been lost.
// It takes them in turn, since one that has stalled beyond a proxy is always idle.
func (s *sender) pickIdle(now time.Duration) *strand {
	strands := *s.braid.strands.Load()
	for range strands {
		s.reportTurn = (s.reportTurn + 1) % len(strands)
		if next := strands[s.reportTurn]; now >= next.restUntil && s.ask(now, next).idle {
			return next
		}
	}
	return s.pick(now, 0, nil)
}

func (s *sender) ask(now time.Duration, of *strand) tcpState {
	tcp := askTCP(of.socket)
	if tcp.timeouts >= mostTimeouts {
		abort(of.socket)
		tcp = tcpState{closed: true}
	}
	if tcp.closed { // perhaps by another, which its reader cannot see
		of.close()
		return tcp
	}
	s.proxied = tcp.roundTrip <= s.pacer.firstTrip/2 // the kernel sees neither the losses nor the window beyond a proxy
	if of.rate = tcp.rate; tcp.paced {
		s.pacedUntil = now + pacingMemory
	}
	s.pacer.resent(now, int(tcp.resent-min(tcp.resent, of.resent)), int(tcp.needless-min(tcp.needless, of.needless)))
	of.resent, of.needless = max(tcp.resent, of.resent), max(tcp.needless, of.needless)
	return tcp
}

func (b *Braid) losing() bool {
	const several = 3
	count := 0
	for _, s := range *b.strands.Load() {
		if askTCP(s.socket).missing {
			count++
		}
	}
	return count >= several
}
