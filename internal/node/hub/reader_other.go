//go:build !linux

package hub

import (
	"context"
	"sync"
)

// reader gives each connection a goroutine, where there is no epoll.
type reader struct {
	ctx        context.Context
	delivering sync.RWMutex
}

func newReader(ctx context.Context) (*reader, error) { return &reader{ctx: ctx}, nil }

func (r *reader) listen(c *Conn) {
	go func() {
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
	}()
}

// run returns when no delivery is under way, and none will begin.
func (r *reader) run() {
	<-r.ctx.Done()
	r.delivering.Lock()
	defer r.delivering.Unlock()
}
