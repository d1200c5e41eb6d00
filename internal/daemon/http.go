package daemon

import (
	"container/list"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/tidewater/internal/wake"
)

// A connection that has been idle for less than this may have its next request on the way.
const idleEnough = time.Second

// Serve is server.Serve with at most the given number of connections open, so that callers cannot take the
// descriptors that the process needs for itself. At the limit new callers wait in the kernel's queue,
// while connections close after their next answer, or once they are idle.
//
// It sets server.ConnState, and wraps server.Handler.
func Serve(server *http.Server, listener net.Listener, most int) error {
	g := &gate{Listener: listener, most: int64(most), changed: wake.New(), closed: make(chan struct{}), places: map[net.Conn]*list.Element{}}
	handler := server.Handler
	server.ConnState, server.Handler = g.track, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if g.full() {
			w.Header().Set("Connection", "close")
		}
		handler.ServeHTTP(w, r)
	})
	return server.Serve(g)
}

// gate is a listener that accepts only while there is room.
type gate struct {
	net.Listener
	most    int64
	open    atomic.Int64
	changed wake.Signal // a connection has closed
	closed  chan struct{}
	closing sync.Once

	mu     sync.Mutex
	idle   list.List // of idler, longest idle first
	places map[net.Conn]*list.Element
}

type idler struct {
	conn  net.Conn
	since time.Time
}

func (g *gate) full() bool { return g.open.Load() >= g.most }

func (g *gate) Accept() (net.Conn, error) {
	for g.full() {
		if conn := g.takeIdlest(); conn != nil {
			go conn.Close() // TLS may wait to say goodbye
		}
		select {
		case <-g.changed:
		case <-time.After(idleEnough / 10):
		case <-g.closed:
			return nil, net.ErrClosed
		}
	}
	return g.Listener.Accept()
}

func (g *gate) Close() error {
	g.closing.Do(func() { close(g.closed) })
	return g.Listener.Close()
}

// takeIdlest returns the connection that has been idle for longest, if that is long enough.
func (g *gate) takeIdlest() net.Conn {
	g.mu.Lock()
	defer g.mu.Unlock()
	first := g.idle.Front()
	if first == nil || time.Since(first.Value.(idler).since) < idleEnough {
		return nil
	}
	conn := g.idle.Remove(first).(idler).conn
	delete(g.places, conn)
	return conn
}

// track hears of a new connection before the server accepts the next.
func (g *gate) track(conn net.Conn, state http.ConnState) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if place := g.places[conn]; place != nil {
		g.idle.Remove(place)
		delete(g.places, conn)
	}
	switch state {
	case http.StateNew:
		g.open.Add(1)
	case http.StateIdle:
		g.places[conn] = g.idle.PushBack(idler{conn, time.Now()})
	case http.StateClosed, http.StateHijacked:
		g.open.Add(-1)
		g.changed.Raise()
	case http.StateActive:
	}
}
