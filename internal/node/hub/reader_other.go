//go:build !linux

package hub

import (
	"context"
	"sync"

	"tidewater.example/tidewater/internal/transport/poll"
	"tidewater.example/tidewater/internal/wake"
)

// reader gives each connection a goroutine, where there is no epoll.
type reader struct {
	ctx        context.Context
	soon       func()
	delivering sync.RWMutex
}

func newReader(ctx context.Context, crew *wake.Crew, work func()) (*reader, error) {
	return &reader{ctx: ctx, soon: crew.Task(work)}, nil
}

func (r *reader) take(c *Conn, _ string) (_ *poll.Outlet, begin func(), _ error) {
	raw, err := c.socket.SyscallConn()
	return poll.NewOutlet(c.socket.TCPConn, raw, c.socket.end), func() { go r.listen(c) }, err
}

func (r *reader) listen(c *Conn) {
	defer c.Close()
	for buffer := make([]byte, 8<<10); c.AwaitRoom(MaxUnreadBytes); {
		n, err := c.socket.TCPConn.Read(buffer)
		if err != nil {
			return
		}
		if r.delivering.RLock(); r.ctx.Err() == nil {
			c.deliver(buffer[:n])
		}
		r.delivering.RUnlock()
	}
}

// run returns when no delivery is under way, and none will begin.
func (r *reader) run() {
	<-r.ctx.Done()
	r.delivering.Lock()
	defer r.delivering.Unlock()
}
