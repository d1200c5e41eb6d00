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
	"tidewater.example/tidewater/internal/transport/poll"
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
	ctx     context.Context
	unsent  chan *Conn // each at most once
	workers sync.WaitGroup

	conns    sync.Map     // of *Conn to its party
	grown    atomic.Int64 // bytes since the last sweep
	sweepDue wake.Signal

	mu      sync.Mutex
	readers map[string]*reader // by party
}

// Start returns a hub that works until ctx ends, and can keep so many threads busy.
func Start(ctx context.Context, threads int) (*Hub, error) {
	h := &Hub{ctx: ctx, unsent: make(chan *Conn, MaxConnections), readers: map[string]*reader{}, sweepDue: wake.New()}
	if _, err := h.readerOf(""); err != nil { // A system that cannot run a reader should fail here.
		return nil, err
	}
	for range max(1, threads/2) {
		h.workers.Go(func() { h.write(ctx) })
	}
	h.workers.Go(func() { h.sweep(ctx) })
	return h, nil
}

// readerOf returns a party's reader, and starts it if need be. A turn of tiny frames takes milliseconds,
// and a connection waits for a turn of every other on its reader. So parties never share one.
func (h *Hub) readerOf(party string) (*reader, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if r := h.readers[party]; r != nil || h.ctx.Err() != nil {
		return r, h.ctx.Err()
	}
	r, err := newReader(h.ctx)
	if err != nil {
		return nil, err
	}
	h.readers[party] = r
	h.workers.Go(r.run)
	return r, nil
}

// Wait returns once the hub's context has ended, and it calls nothing any more.
func (h *Hub) Wait() {
	<-h.ctx.Done()
	h.mu.Lock() // so that no reader is just starting
	defer h.mu.Unlock()
	h.workers.Wait()
}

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
	hub    *Hub
	socket *Socket
	read   func() error
}

// Take returns the connection, which runs over socket, as one of the hub's.
func (h *Hub) Take(secured *tls.Conn, socket *Socket, maxFrame int) *Conn {
	socket.raw, _ = socket.SyscallConn() // it fails only for a nil connection
	socket.outlet = poll.NewOutlet(socket.TCPConn, socket.raw, socket.end)
	c := &Conn{hub: h, socket: socket}
	c.Conn = transport.NewOutletConn(secured, socket.outlet, maxFrame, func() {
		select {
		case h.unsent <- c:
		default: // Closed connections are still in the queue. Its own workers must not wait for it.
			_ = c.Close()
		}
	})
	c.OnGrowth(h.noteGrowth)
	context.AfterFunc(socket.life, func() { _ = c.Close() })
	return c
}

// Listen has read called whenever there is input, one call at a time, until the connection closes.
// read must not wait. It must read until ErrNoInput and return that; any other result closes the connection.
//
// party is who holds the other end, and its input never waits behind another's. Each costs a goroutine for
// the life of the Hub, so strangers must share one name.
func (c *Conn) Listen(party string, read func() error) {
	r, err := c.hub.readerOf(party)
	if err != nil {
		_ = c.Close() // Out of descriptors, or stopping. The client dials again.
		return
	}
	c.read = read
	c.hub.conns.Store(c, party)
	context.AfterFunc(c.socket.life, func() { c.hub.conns.Delete(c) })
	c.deliver(nil) // the handshake may have read ahead
	r.listen(c)
}

func (c *Conn) deliver(input []byte) {
	c.socket.feed.Give(input)
	if err := c.read(); !errors.Is(err, ErrNoInput) {
		_ = c.Close()
	}
}
