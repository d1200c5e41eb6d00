// Package proxy puts a faulty network between processes on one machine, without privileges. Each
// node dials each peer through a port of its own, so every direction of every link can fail alone.
package proxy

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// retransmission is what a lost packet costs a TCP stream on Linux. A stream cannot lose bytes, so
// this is how loss shows.
const retransmission = 200 * time.Millisecond

// Condition is what is wrong with one direction of a link.
type Condition struct {
	Cut    bool // nothing arrives, not even the news that the connection has closed
	Delay  time.Duration
	Jitter time.Duration // the most that is added to that, by chance
	Loss   float64       // the share of packets that are sent twice
}

type direction struct{ from, to string }

// Network is all the links.
type Network struct {
	ctx    context.Context
	cancel context.CancelFunc

	mutex     sync.Mutex
	addresses map[string]string
	imposed   map[direction]map[*Condition]bool
	changed   chan struct{} // closed and replaced when a condition is lifted
	open      map[net.Conn]direction
	table     atomic.Int64 // how often Forget has been called
	random    *rand.Rand
	failure   error // the first of the proxy's own
}

// New returns a network with no links.
func New(seed uint64) *Network {
	ctx, cancel := context.WithCancel(context.Background())
	return &Network{
		ctx: ctx, cancel: cancel, changed: make(chan struct{}), random: rand.New(rand.NewPCG(seed, 0)),
		addresses: map[string]string{}, imposed: map[direction]map[*Condition]bool{}, open: map[net.Conn]direction{},
	}
}

// Close closes every port and connection.
func (n *Network) Close() { n.cancel() }

// Err tells whether the network has done harm that nobody imposed, by failing to take or pass on a connection.
// What happened on it then says nothing about the nodes.
func (n *Network) Err() error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.failure
}

func (n *Network) fail(way direction, err error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.failure == nil && n.ctx.Err() == nil {
		n.failure = fmt.Errorf("the run is void, since the proxy from %s to %s failed with %d connections open: %w", way.from, way.to, len(n.open), err)
	}
}

// Place says where a node really listens.
func (n *Network) Place(name, address string) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.addresses[name] = address
}

// Link returns the address at which from reaches to, which need not be placed yet.
func (n *Network) Link(from, to string) (string, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	context.AfterFunc(n.ctx, func() { listener.Close() })
	go n.serve(listener, direction{from, to})
	return listener.Addr().String(), nil
}

func (n *Network) serve(listener net.Listener, way direction) {
	for n.ctx.Err() == nil {
		if near, err := listener.Accept(); err != nil {
			n.fail(way, err)
			time.Sleep(retransmission) // so that the links come back, and the run can end
		} else {
			go n.join(near, way)
		}
	}
}

// Impose puts a condition on what from sends to to, on top of any others, until lift is called.
func (n *Network) Impose(from, to string, condition Condition) (lift func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	way := direction{from, to}
	if n.imposed[way] == nil {
		n.imposed[way] = map[*Condition]bool{}
	}
	n.imposed[way][&condition] = true
	return func() {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		delete(n.imposed[way], &condition)
		close(n.changed)
		n.changed = make(chan struct{})
	}
}

// Reset closes a node's connections to its peers, which loses whatever was on its way.
func (n *Network) Reset(name string) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for conn, way := range n.open {
		if way.from == name || way.to == name {
			conn.Close()
		}
	}
}

// Forget has every open connection pass nothing more, not even the news that it has closed. New ones work.
func (n *Network) Forget() { n.table.Add(1) }

// fate decides what happens to a packet sent now.
func (n *Network) fate(way direction) (cut bool, delay time.Duration, changed <-chan struct{}) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for condition := range n.imposed[way] {
		cut, delay = cut || condition.Cut, delay+condition.Delay
		if condition.Jitter > 0 {
			delay += time.Duration(n.random.Int64N(int64(condition.Jitter)))
		}
		if n.random.Float64() < condition.Loss {
			delay += retransmission
		}
	}
	return cut, delay, n.changed
}

// pass waits until a direction is not cut, and returns the delay of a packet sent then. It gives up once ctx ends.
func (n *Network) pass(ctx context.Context, way direction) (delay time.Duration, passed bool) {
	for {
		cut, delay, changed := n.fate(way)
		if !cut {
			return delay, true
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return 0, false
		}
	}
}
