package peer

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"time"

	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/transport"
	"tidewater.example/tidewater/sig"
)

const (
	// A dial that hangs gets company after this long, so that a lost packet costs no more than that.
	redialAfter    = 300 * time.Millisecond
	connectTimeout = 3 * time.Second
	// handshakeTimeout only frees sockets, since a stalled dial has company long before. So it is generous:
	// a handshake that is given up has cost its work for nothing.
	handshakeTimeout = 15 * time.Second
)

var errLinked = errors.New("there is a link already")

// dials is the state of the attempts to reach one node.
type dials struct {
	open   int
	queued int       // connected, and waiting for this node's processor
	latest time.Time // when one last began to wait for the other side
}

func (d *dials) due() bool {
	return d.open == 0 || d.queued == 0 && time.Since(d.latest) > redialAfter
}

// toDial returns the nodes to dial now. A retired node is never dialled, but may itself call to learn
// of its retirement.
func (m *Mesh) toDial() (names []string) {
	if m.Register.Retired(m.Report.Node) {
		return nil
	}
	nodes := m.Register.Directory().Nodes
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, node := range nodes {
		if node.Name == m.Report.Node || node.Role == governance.Retired {
			continue
		}
		if r := m.remote(node.Name); len(r.links) == 0 && r.dials.due() {
			r.dials.open++
			r.dials.latest = time.Now()
			names = append(names, node.Name)
		}
	}
	// Nodes that start together must not all call on the same one first.
	rand.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	return names
}

func (m *Mesh) dial(ctx context.Context, name string) {
	conn, report, err := m.dialLink(ctx, name)
	m.withRemote(name, func(r *remote) { r.dials.open-- })
	if err == nil {
		m.serve(ctx, conn, report)
	} else if ctx.Err() == nil && !m.linked(name) {
		m.logOnce(name, err)
	}
}

func (m *Mesh) dialLink(ctx context.Context, name string) (*tls.Conn, governance.Report, error) {
	raw, err := m.connect(ctx, m.address(name))
	if err != nil {
		return nil, governance.Report{}, err
	}
	m.withRemote(name, func(r *remote) { r.dials.queued++ })
	err = raw.begin(ctx)
	m.withRemote(name, func(r *remote) {
		r.dials.queued--
		r.dials.latest = time.Now()
		if len(r.links) > 0 {
			err = errLinked
		}
	})
	if err != nil {
		raw.finish()
		_ = raw.Close()
		return nil, governance.Report{}, err
	}
	return m.call(ctx, raw, transport.PeerProtocol, name)
}

// DialBulk opens a connection of its own to a node, for a snapshot or history.
func (m *Mesh) DialBulk(ctx context.Context, name string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout) // the caller has other sources to try
	defer cancel()
	raw, err := m.connect(ctx, m.address(name))
	if err != nil {
		return nil, err
	}
	conn, _, err := m.call(ctx, raw, transport.BulkProtocol, name)
	if err != nil {
		return nil, err
	}
	return conn, nil
}

// askSeed greets whoever is at an address, only to learn its directory.
func (m *Mesh) askSeed(ctx context.Context, address string) {
	if raw, err := m.connect(ctx, address); err == nil {
		_, _, _ = m.call(ctx, raw, transport.BulkProtocol, "") // the greeting teaches the register
		_ = raw.Close()
	}
}

func (m *Mesh) address(name string) string {
	if override, ok := m.Dial[name]; ok {
		return override
	}
	node, _ := m.Register.Directory().Node(name)
	return node.Address
}

func (m *Mesh) connect(ctx context.Context, address string) (*pacedConn, error) {
	raw, err := (&net.Dialer{Timeout: connectTimeout}).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	return &pacedConn{tcpConn: raw.(*net.TCPConn), turns: m.turns}, nil
}

// call secures a connection and greets the named node on it. It closes raw on failure.
func (m *Mesh) call(ctx context.Context, raw *pacedConn, protocol, name string) (*tls.Conn, governance.Report, error) {
	bounded, cancel := context.WithTimeout(ctx, handshakeTimeout)
	conn, key, err := transport.Secure(bounded, raw, protocol, m.Key)
	cancel()
	raw.finish()
	if err != nil {
		return nil, governance.Report{}, err
	}
	report, err := m.Greet(ctx, conn, key)
	if err == nil && report.Node != name {
		_ = raw.Close()
		err = fmt.Errorf("node %s answers at its address", report.Node)
	}
	return conn, report, err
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
