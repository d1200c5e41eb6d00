package poll

import (
	"errors"
	"io"
	"net"
	"sync"
	"syscall"
)

// maxOverflow bounds the TLS records that wait for room in the kernel. Frames are written only when
// none wait, and the largest needs far fewer. The rest are what TLS sends by itself, one for each key update.
const maxOverflow = 4096

var errOverflow = errors.New("the other side asks for key updates and reads nothing")

// An Outlet lies under TLS, and writes to a socket without ever waiting.
type Outlet struct {
	conn io.Writer
	try  func([]byte) (int, error)
	end  func()

	mu       sync.Mutex
	overflow [][]byte // what the kernel had no room for; while there is any, a goroutine waits to write it
	drained  func()   // to call when there is none
}

// NewOutlet takes over the writes to conn, whose socket is raw. It calls end, which must not wait, if they cannot go on.
func NewOutlet(conn net.Conn, raw syscall.RawConn, end func()) *Outlet {
	return NewOutletOf(conn, (&attempt{socket: raw}).write, end)
}

// NewOutletOf is NewOutlet for a socket to which conn writes all that it is given, and try as much as it can without waiting.
func NewOutletOf(conn io.Writer, try func([]byte) (int, error), end func()) *Outlet {
	return &Outlet{conn: conn, try: try, end: end}
}

func (o *Outlet) Write(b []byte) (int, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if len(o.overflow) == maxOverflow {
		o.end() // TLS keeps this error for its next write, and would go on reading
		return 0, errOverflow
	}
	written := 0
	if len(o.overflow) == 0 {
		var err error
		if written, err = o.try(b); err != nil || written == len(b) {
			return written, err
		}
		go o.drain()
	}
	o.overflow = append(o.overflow, append([]byte(nil), b[written:]...))
	return len(b), nil
}

func (o *Outlet) drain() {
	o.mu.Lock()
	for len(o.overflow) > 0 {
		next := o.overflow[0]
		o.mu.Unlock()
		if _, err := o.conn.Write(next); err != nil {
			o.end()
			return
		}
		o.mu.Lock()
		o.overflow[0], o.overflow = nil, o.overflow[1:]
	}
	drained := o.drained
	o.drained = nil
	o.mu.Unlock()
	if drained != nil {
		drained()
	}
}

// WhenDrained calls then, now or later, once the kernel has all that was written. It keeps one such call.
func (o *Outlet) WhenDrained(then func()) {
	o.mu.Lock()
	later := len(o.overflow) > 0
	if later {
		o.drained = then
	}
	o.mu.Unlock()
	if !later {
		then()
	}
}

// Held returns the bytes that the kernel has yet to take.
func (o *Outlet) Held() (bytes int) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, record := range o.overflow {
		bytes += len(record)
	}
	return bytes
}

// attempt makes writes that do not wait, without allocating.
type attempt struct {
	socket syscall.RawConn
	buffer []byte
	n      int
	err    error
	run    func(fd uintptr) bool
}

// write writes what it can, which may be nothing.
func (a *attempt) write(b []byte) (int, error) {
	if a.run == nil {
		a.run = func(fd uintptr) bool {
			a.n, a.err = writeTo(syscall.Write, fd, a.buffer)
			return true
		}
	}
	a.buffer = b
	err := a.socket.Write(a.run)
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

// writeTo hides the type of a descriptor. The SDK imports this package, and must build for Windows too.
func writeTo[FD ~int | ~uintptr](write func(FD, []byte) (int, error), fd uintptr, b []byte) (int, error) {
	return write(FD(fd), b)
}
