package peer

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/transport"
	"tidewater.example/tidewater/sig"
)

// dials is the state of the attempts to link to one node.
type dials struct {
	// end is set while attempts race to finish TLS. Only the winner greets the other side, and so becomes a link.
	end context.CancelFunc
	// restUntil lets the winner's greeting go without company for a while.
	restUntil time.Time
}

// abandon ends the attempts that are no longer needed. Those that piled up during a pause or a partition would
// otherwise all go through when it ends, just as the processor is needed for an election.
func (d *dials) abandon() {
	if d.end != nil {
		d.end()
	}
}

// startDials dials the nodes that are due. A retired node is never dialled, but may itself call to learn
// of its retirement.
func (m *Mesh) startDials(ctx context.Context, running *sync.WaitGroup) {
	nodes, retired := m.Register.Directory().Nodes, m.Register.Retired(m.Report.Node)
	m.mu.Lock()
	defer m.mu.Unlock()
	// Nodes that start together must not all call on the same one first.
	for _, i := range rand.Perm(len(nodes)) {
		name := nodes[i].Name
		if retired || name == m.Report.Node || nodes[i].Role == governance.Retired || m.Shunned.has(name) || !m.remote(name).wantsLink() {
			if r := m.remotes[name]; r != nil {
				r.dials.abandon()
			}
		} else if d := &m.remote(name).dials; d.end == nil && time.Now().After(d.restUntil) {
			wanted, end := context.WithCancel(ctx)
			d.end = end
			running.Go(func() {
				won, err := m.reachNode(wanted, name)
				if m.endDials(wanted, name, won, err) {
					m.linkOver(ctx, name, won)
				}
			})
		}
	}
}

// endDials takes the outcome of a race, and tells whether its connection is to become a link.
func (m *Mesh) endDials(ctx context.Context, name string, won secured, err error) (wanted bool) {
	if err == nil {
		m.awaitVerdict(ctx, name)
	}
	m.withRemote(name, func(r *remote) {
		wanted = ctx.Err() == nil
		r.dials.abandon()
		if r.dials = (dials{}); wanted && err == nil {
			r.dials.restUntil = time.Now().Add(redialAfter)
		}
	})
	if err == nil && !wanted {
		won.close()
	} else if err != nil && wanted {
		m.noteFailure(name, err)
	}
	return wanted && err == nil
}

func (m *Mesh) linkOver(ctx context.Context, name string, s secured) {
	theirs, err := m.greetNamed(ctx, s.conn, s.key, name)
	m.withRemote(name, func(r *remote) { r.dials.restUntil = time.Time{} })
	if err == nil {
		m.serve(ctx, s.conn, theirs, true)
	} else if ctx.Err() == nil {
		m.noteFailure(name, err)
	}
}

func (m *Mesh) noteFailure(name string, err error) {
	if !m.linked(name) {
		m.logOnce(name, err)
	}
}

// reachNode is reach for a node's link.
func (m *Mesh) reachNode(ctx context.Context, name string) (secured, error) {
	won, err := m.reach(ctx, route{
		address: func() string { return m.address(name) }, protocol: transport.PeerProtocol,
		silent: func(err error) { m.noteFailure(name, err) },
	})
	if alert, ok := errors.AsType[*net.OpError](err); ok && alert.Op == "remote error" { // as crypto/tls reports a peer's alert
		return secured{}, fmt.Errorf("it refuses the handshake (%w); %s", alert.Err, upgradeStep)
	} else if err != nil {
		return secured{}, err
	}
	// A node may have taken a dead one's address. If it were greeted, it would move its frames to a link that is about to close.
	if other := m.holderOf(won.key); other != "" && other != name {
		won.close()
		return secured{}, errAnswers(other)
	}
	return won, nil
}

// holderOf returns the listed node that has a TLS key, or "".
func (m *Mesh) holderOf(key sig.PublicKey) string {
	for _, node := range m.Register.Directory().Nodes {
		if node.TLSKey == key {
			return node.Name
		}
	}
	return ""
}

func errAnswers(other string) error { return fmt.Errorf("node %s answers at its address", other) }

// DialBulk opens a connection of its own to a node, for a snapshot or history.
func (m *Mesh) DialBulk(ctx context.Context, name string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout) // the caller has other sources to try
	defer cancel()
	conn, _, err := m.greetBulk(ctx, name)
	if err != nil {
		return nil, err
	}
	return conn, nil
}

func (m *Mesh) greetBulk(ctx context.Context, name string) (conn *tls.Conn, theirs greeting, err error) {
	conn, key, err := m.dialBulk(ctx, m.address(name))
	if err == nil {
		theirs, err = m.greetNamed(ctx, conn, key, name)
	}
	return conn, theirs, err
}

// askSeed greets whoever is at an address, only to learn its directory.
func (m *Mesh) askSeed(ctx context.Context, address string) {
	dialling, cancel := context.WithTimeout(ctx, connectTimeout) // it is asked again before long
	defer cancel()
	if conn, key, err := m.dialBulk(dialling, address); err == nil {
		_, _ = m.Greet(ctx, conn, key) // the greeting teaches the register
		_ = conn.NetConn().Close()
	}
}

func (m *Mesh) dialBulk(ctx context.Context, address string) (*tls.Conn, sig.PublicKey, error) {
	won, err := m.reach(ctx, route{address: func() string { return address }, protocol: transport.BulkProtocol})
	return won.conn, won.key, err
}

func (m *Mesh) address(name string) string {
	if override, ok := m.Dial[name]; ok {
		return override
	}
	node, _ := m.Register.Directory().Node(name)
	return node.Address
}

// greetNamed is greet for a caller that knows whom it wants.
func (m *Mesh) greetNamed(ctx context.Context, conn *tls.Conn, key sig.PublicKey, name string) (greeting, error) {
	theirs, err := m.greet(ctx, conn, key)
	if err == nil && theirs.Report.Node != name {
		_ = conn.NetConn().Close()
		err = errAnswers(theirs.Report.Node)
	}
	return theirs, err
}

// Answer secures a connection that came to the node's port, from a peer or a client, and returns the
// caller's key. It closes raw on failure.
func (m *Mesh) Answer(ctx context.Context, raw tcpConn) (*tls.Conn, sig.PublicKey, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	paced := &pacedConn{tcpConn: raw, turns: m.turns}
	defer paced.finish()
	conn := tls.Server(paced, m.answering)
	key, err := transport.Handshake(ctx, conn)
	return conn, key, err
}
