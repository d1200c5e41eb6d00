package hub

import (
	"context"
	"errors"
	"net"
	"sync"
	"syscall"

	"tidewater.example/tidewater/internal/transport/poll"
)

// ErrNoInput is what reading a connection of a Hub gives once its input so far is used up.
var ErrNoInput = poll.ErrNoInput

// maxOverflow bounds the TLS records that wait for room in the kernel. Frames are written only when
// none wait, and the largest needs far fewer. The rest are what TLS sends by itself, one for each key update.
const maxOverflow = 4096

var errOverflow = errors.New("the other side asks for key updates and reads nothing")

// Socket lies under TLS. It is a plain TCP connection until a Hub takes it, and from then on it never
// waits. That must hold for writes too: TLS answers some input by itself, so one client that reads
// nothing could otherwise stop a goroutine that serves thousands.
type Socket struct {
	*net.TCPConn
	life context.Context
	end  context.CancelFunc

	// Set when a Hub takes it.
	raw  syscall.RawConn
	feed poll.Feed

	mu       sync.Mutex
	attempt  attempt
	overflow [][]byte // what the kernel had no room for; while there is any, a goroutine waits to write it
	drained  func()   // to call when there is none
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
	if s.raw == nil {
		return s.TCPConn.Read(b)
	}
	return s.feed.Read(b)
}

func (s *Socket) Write(b []byte) (int, error) {
	if s.raw == nil {
		return s.TCPConn.Write(b)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.overflow) == maxOverflow {
		s.end() // TLS keeps this error for its next write, and would go on reading
		return 0, errOverflow
	}
	written := 0
	if len(s.overflow) == 0 {
		var err error
		if written, err = s.attempt.write(s.raw, b); err != nil || written == len(b) {
			return written, err
		}
		go s.drain()
	}
	s.overflow = append(s.overflow, append([]byte(nil), b[written:]...))
	return len(b), nil
}

func (s *Socket) drain() {
	s.mu.Lock()
	for len(s.overflow) > 0 {
		next := s.overflow[0]
		s.mu.Unlock()
		if _, err := s.TCPConn.Write(next); err != nil {
			_ = s.Close()
			return
		}
		s.mu.Lock()
		s.overflow[0], s.overflow = nil, s.overflow[1:]
	}
	drained := s.drained
	s.drained = nil
	s.mu.Unlock()
	if drained != nil {
		drained()
	}
}

// whenDrained calls then, now or later, once the kernel has all that was written. It keeps one such call.
func (s *Socket) whenDrained(then func()) {
	s.mu.Lock()
	later := len(s.overflow) > 0
	if later {
		s.drained = then
	}
	s.mu.Unlock()
	if !later {
		then()
	}
}

// attempt makes writes that do not wait, without allocating.
type attempt struct {
	buffer []byte
	n      int
	err    error
	run    func(fd uintptr) bool
}

// write writes what it can, which may be nothing.
func (a *attempt) write(socket syscall.RawConn, b []byte) (int, error) {
	if a.run == nil {
		a.run = func(fd uintptr) bool {
			a.n, a.err = syscall.Write(int(fd), a.buffer)
			return true
		}
	}
	a.buffer = b
	err := socket.Write(a.run)
	switch a.buffer = nil; {
	case err != nil:
		return 0, err
	case errors.Is(a.err, syscall.EAGAIN), errors.Is(a.err, syscall.EINTR):
		return 0, nil
	case a.err != nil:
		return 0, a.err
	}
	return a.n, nil
}
