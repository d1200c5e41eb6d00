package hub

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"syscall"
	"time"
)

const (
	// turnBytes is the most that is read from a connection before the others have had their turn.
	turnBytes = 64 << 10
	maxEvents = 128
)

// reader is one goroutine, and an epoll set that tells it which of its connections have input. It waits
// for that set through Go's own poller, so it holds no thread meanwhile.
type reader struct {
	set syscall.RawConn

	mu     sync.Mutex
	conns  map[int32]*Conn // by a number of their own, since descriptors are soon used again
	lastID int32
}

func newReader(ctx context.Context) (*reader, error) {
	fd, err := syscall.EpollCreate1(syscall.EPOLL_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("making an epoll set: %w", err)
	}
	err = syscall.SetNonblock(fd, true)
	file := os.NewFile(uintptr(fd), "epoll")
	context.AfterFunc(ctx, func() { _ = file.Close() })
	// NewFile keeps quiet if Go's poller turns the set down. run would then end at its first wait.
	unpolled := file.SetDeadline(time.Time{})
	set, rawErr := file.SyscallConn()
	return &reader{set: set, conns: map[int32]*Conn{}}, errors.Join(err, unpolled, rawErr)
}

func (r *reader) listen(c *Conn) {
	r.mu.Lock()
	for r.lastID++; r.conns[r.lastID] != nil; {
		r.lastID++
	}
	id := r.lastID
	r.conns[id] = c
	r.mu.Unlock()
	context.AfterFunc(c.socket.life, func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		delete(r.conns, id)
	})
	r.control(syscall.EPOLL_CTL_ADD, id, c)
}

// control adds a connection to the set, or takes it out. Closing it takes it out too.
func (r *reader) control(op int, id int32, c *Conn) {
	var inner, call error
	outer := r.set.Control(func(set uintptr) {
		inner = c.socket.raw.Control(func(fd uintptr) {
			call = syscall.EpollCtl(int(set), op, int(fd), &syscall.EpollEvent{Events: syscall.EPOLLIN, Fd: id})
		})
	})
	if errors.Join(outer, inner, call) != nil {
		_ = c.Close()
	}
}

func (r *reader) run() {
	events, buffer := make([]syscall.EpollEvent, maxEvents), make([]byte, turnBytes)
	var ready int
	var reading attempt
	look := func(set uintptr) bool {
		var err error
		ready, err = syscall.EpollWait(int(set), events, 0)
		return ready > 0 || err != nil // only a signal can fail it
	}
	for r.set.Read(look) == nil {
		for _, event := range events[:max(ready, 0)] {
			r.mu.Lock()
			c := r.conns[event.Fd]
			r.mu.Unlock()
			if c == nil {
				continue
			}
			n, err := reading.once(c.socket.raw.Read, syscall.Read, buffer)
			if err != nil {
				_ = c.Close()
				continue
			}
			if c.deliver(buffer[:n]); c.Unsent() > MaxUnreadBytes {
				r.pause(event.Fd, c)
			}
		}
	}
}

func (r *reader) pause(id int32, c *Conn) {
	r.control(syscall.EPOLL_CTL_DEL, id, c)
	go func() {
		if c.AwaitRoom(MaxUnreadBytes) {
			r.control(syscall.EPOLL_CTL_ADD, id, c)
		}
	}()
}
