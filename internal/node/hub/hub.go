// Package hub serves thousands of connections with a few goroutines.
//
// A goroutine for each connection costs little until the collector runs. It then scans every stack, and
// makes each goroutine that allocates do a share of its work that is sized for a busy one. With 5,000
// of them that takes all of a node's threads for tens of milliseconds.
package hub

import (
	"context"
	"crypto/tls"
	"errors"
	"sync"
	"sync/atomic"

	"tidewater.example/tidewater/internal/transport"
	"tidewater.example/tidewater/internal/wake"
)

const (
	// MaxConnections is the most that a Hub may have open.
	MaxConnections = 16384
	// MaxUnreadBytes is what a connection may leave unread and still have its own input read.
	MaxUnreadBytes = 8 << 20
)

// Hub is safe for concurrent use.
type Hub struct {
	reader  *reader
	unsent  chan *Conn // each at most once
	workers sync.WaitGroup

	conns    sync.Map     // of *Conn to its party
	grown    atomic.Int64 // bytes since the last sweep
	sweepDue wake.Signal
}

// Start returns a hub that works until ctx ends, and can keep so many threads busy. It reads on the crew's goroutines.
// work is what Soon asks for. It may wait, and several calls of it may run at once.
func Start(ctx context.Context, threads int, crew *wake.Crew, work func()) (*Hub, error) {
	r, err := newReader(ctx, crew, work)
	if err != nil {
		return nil, err
	}
	h := &Hub{reader: r, unsent: make(chan *Conn, MaxConnections), sweepDue: wake.New()}
	h.workers.Go(r.run)
	for range max(1, threads/2) {
		h.workers.Go(func() { h.write(ctx) })
	}
	h.workers.Go(func() { h.sweep(ctx) })
	return h, nil
}

// Soon says that writes have arrived, by a connection of the hub or in any other way, and sees to it that work is called. The goroutine
// that has read them does that, once it has read the other connections too. If they come often, it happens once for each beat.
func (h *Hub) Soon() { h.reader.soon() }

// Wait returns once the hub's context has ended, and nothing of it runs but on the crew.
func (h *Hub) Wait() { h.workers.Wait() }

// write gives the connections with unsent frames a chunk each in turn.
func (h *Hub) write(ctx context.Context) {
	for {
		select {
		case c := <-h.unsent:
			c.FlushOnce()
		case <-ctx.Done():
			return
		}
	}
}

// Conn is a connection of a Hub. Its ReadFrame gives ErrNoInput rather than wait.
type Conn struct {
	*transport.Conn
	socket *Socket
	read   func() error
	begin  func()
}

// Take returns the connection, which runs over socket, as one of the hub's. If it fails, it closes the socket.
//
// party is who holds the other end, and its input does not queue behind another's. Each costs some memory for
// the life of the Hub, so strangers must share one name.
func (h *Hub) Take(secured *tls.Conn, socket *Socket, party string, maxFrame int) (c *Conn, err error) {
	c = &Conn{socket: socket}
	if socket.outlet, c.begin, err = h.reader.take(c, party); err != nil {
		_ = socket.Close()
		return nil, err
	}
	c.Conn = transport.NewOutletConn(secured, socket.outlet, maxFrame, func() {
		select {
		case h.unsent <- c:
		default: // Closed connections are still in the queue. Its own workers must not wait for it.
			_ = c.Close()
		}
	})
	c.OnGrowth(h.noteGrowth)
	h.conns.Store(c, party)
	context.AfterFunc(socket.life, func() {
		_ = c.Close()
		h.conns.Delete(c)
	})
	return c, nil
}

// Listen has read called whenever there is input, one call at a time, until the connection closes.
// read must not wait. It must read until ErrNoInput and return that; any other result closes the connection.
func (c *Conn) Listen(read func() error) {
	c.read = read
	c.deliver(nil) // the handshake may have read ahead
	c.begin()
}

func (c *Conn) deliver(input []byte) {
	if c.socket.life.Err() != nil {
		return
	}
	c.socket.feed.Give(input)
	if err := c.read(); !errors.Is(err, ErrNoInput) {
		_ = c.Close()
	}
}
