package hub

import (
	"context"
	"errors"
	"net"
	"sync"

	"golang.org/x/sys/unix"

	"tidewater.example/tidewater/internal/wake"
)

// detached is a socket that Go's poller does not know. That poller wakes a thread for every packet on a socket
// that it knows, even if no goroutine waits for it.
type detached struct {
	life     context.Context
	writable wake.Signal // the kernel may have room again

	mu sync.RWMutex // keeps the descriptor's number from being used again during a call
	fd int          // -1 once it is closed
}

// detach closes conn, and keeps its socket open until life ends.
func detach(life context.Context, conn *net.TCPConn) (*detached, error) {
	raw, err := conn.SyscallConn()
	if err != nil {
		return nil, err
	}
	d := &detached{life: life, writable: wake.New()}
	closed := raw.Control(func(fd uintptr) { d.fd, err = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) })
	if err = errors.Join(closed, err); err != nil {
		return nil, err
	}
	context.AfterFunc(life, func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		_ = unix.Close(d.fd)
		d.fd = -1
	})
	return d, conn.Close()
}

// control calls use with the descriptor, unless that is closed. use must not wait.
func (d *detached) control(use func(fd int) error) error {
	d.mu.RLock()
	defer d.mu.RUnlock()
	if d.fd < 0 {
		return net.ErrClosed
	}
	return use(d.fd)
}

// transfer reads or writes what it can without waiting, which may be nothing.
func (d *detached) transfer(call func(int, []byte) (int, error), b []byte) (n int, err error) {
	err = d.control(func(fd int) (err error) {
		n, err = call(fd, b)
		return err
	})
	switch {
	case n > 0:
		return n, nil
	case errors.Is(err, unix.EAGAIN):
		return 0, nil
	}
	return 0, errors.Join(net.ErrClosed, err)
}

func (d *detached) tryRead(b []byte) (int, error)  { return d.transfer(unix.Read, b) }
func (d *detached) tryWrite(b []byte) (int, error) { return d.transfer(unix.Write, b) }

// Write waits until the kernel has taken all of b.
func (d *detached) Write(b []byte) (written int, _ error) {
	for {
		n, err := d.tryWrite(b[written:])
		if written += n; err != nil || written == len(b) {
			return written, err
		}
		if n == 0 {
			select {
			case <-d.writable:
			case <-d.life.Done():
				return written, net.ErrClosed
			}
		}
	}
}
