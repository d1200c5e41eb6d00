package braid

import (
	"crypto/tls"
	"net"
	"syscall"
	"time"
)

// controlStrands are left to the first lane, so that it finds room when the others have filled every window.
const controlStrands = 3

// A strand is one connection of a braid. All but conn belongs to the goroutine that sends.
type strand struct {
	conn   net.Conn
	socket syscall.RawConn // nil if there is none to ask
	// carries is the latest block of each lane to have a shard here. A second would stall with the first.
	carries   [Lanes]*sentBlock
	restUntil time.Duration
	resent    uint32 // packets, by TCP
}

// tcpState is what the kernel knows of a connection. It knows of a full window a round trip before the other
// side could say so.
type tcpState struct {
	free      bool // a packet would leave at once, with none missing before it
	resent    uint32
	roundTrip time.Duration // the least
}

// KernelRoundTrip returns the least round trip that TCP has seen on conn, or zero. It ends at the nearest proxy.
func KernelRoundTrip(conn net.Conn) time.Duration { return askTCP(newStrand(conn).socket).roundTrip }

func newStrand(conn net.Conn) *strand {
	s := &strand{conn: conn}
	if socket, ok := s.plain().(syscall.Conn); ok {
		s.socket, _ = socket.SyscallConn() // it fails only once closed, and then so does the first read
	}
	return s
}

func (s *strand) plain() net.Conn {
	if secured, ok := s.conn.(*tls.Conn); ok {
		return secured.NetConn()
	}
	return s.conn
}

// close does without TLS's goodbye, which could wait on a stalled peer.
func (s *strand) close() { _ = s.plain().Close() }

// pick returns the next strand in turn on which a packet would leave at once, or nil. It avoids those that
// carry the given block, if it can.
func (s *sender) pick(now time.Duration, lane int, block *sentBlock) *strand {
	strands := *s.braid.strands.Load()
	reserved := min(controlStrands, len(strands)/4)
	for _, shared := range []bool{false, true} {
		for range strands {
			s.turn = (s.turn + 1) % len(strands)
			next := strands[s.turn]
			if lane > 0 && s.turn < reserved || now < next.restUntil || !shared && block != nil && next.carries[lane] == block {
				continue
			}
			tcp := askTCP(next.socket)
			s.pacer.round.resent += int(tcp.resent - min(tcp.resent, next.resent))
			next.resent = max(tcp.resent, next.resent)
			if tcp.free {
				return next
			}
			next.restUntil = now + s.pacer.roundTrip/32
		}
	}
	return nil
}
