package peer

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"

	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/transport"
	"tidewater.example/tidewater/internal/transport/braid"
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

// dials is the state of the attempts to reach one node.
type dials struct {
	open   int
	queued int       // connected, and waiting for this node's processor
	latest time.Time // when one last began to wait for the other side
	// unsecured have yet to finish TLS, so the other side cannot have taken them for links.
	unsecured []*attempt
}

// attempt is one dial.
type attempt struct {
	name   string
	cancel context.CancelFunc
	// connected is told the kernel's round trip. What it begins outlives the attempt.
	connected func(trip time.Duration)
}

func (d *dials) due() bool {
	return d.open == 0 || d.queued == 0 && time.Since(d.latest) > redialAfter
}

// release takes an attempt off the list, and tells whether it was still wanted.
func (d *dials) release(a *attempt) bool {
	at := slices.Index(d.unsecured, a)
	if at >= 0 {
		d.unsecured = slices.Delete(d.unsecured, at, at+1)
	}
	return at >= 0
}

// abandon ends the attempts that a quicker one has made needless. Those that piled up during a pause or a
// partition would otherwise all go through when it ends, just as the processor is needed for an election.
// And each would in turn become the link that carries frames, out of order with the last.
func (d *dials) abandon() {
	for _, a := range d.unsecured {
		a.cancel()
	}
	d.unsecured = nil
}

// startDials dials the nodes that are due. A retired node is never dialled, but may itself call to learn
// of its retirement.
func (m *Mesh) startDials(ctx context.Context, running *sync.WaitGroup) {
	if m.Register.Retired(m.Report.Node) {
		return
	}
	nodes := m.Register.Directory().Nodes
	m.mu.Lock()
	defer m.mu.Unlock()
	// Nodes that start together must not all call on the same one first.
	for _, i := range rand.Perm(len(nodes)) {
		node := nodes[i]
		if node.Name == m.Report.Node || node.Role == governance.Retired || m.Shunned.has(node.Name) {
			continue
		}
		if r := m.remote(node.Name); (len(r.links) == 0 || r.links[len(r.links)-1].misjudged()) && r.dials.due() {
			wanted, cancel := context.WithCancel(ctx)
			a := &attempt{name: node.Name, cancel: cancel}
			a.connected = func(trip time.Duration) { m.startAhead(ctx, running, a.name, trip) }
			r.dials.open++
			r.dials.latest, r.dials.unsecured = time.Now(), append(r.dials.unsecured, a)
			running.Go(func() {
				defer cancel()
				m.dial(wanted, a)
			})
		}
	}
}

func (m *Mesh) dial(ctx context.Context, a *attempt) {
	conn, theirs, err := m.dialLink(ctx, a)
	m.withRemote(a.name, func(r *remote) {
		r.dials.open--
		r.dials.release(a)
	})
	if err == nil {
		m.serve(ctx, conn, theirs, true)
	} else if ctx.Err() == nil && !m.linked(a.name) {
		m.logOnce(a.name, err)
	}
}

func (m *Mesh) dialLink(ctx context.Context, a *attempt) (*tls.Conn, greeting, error) {
	raw, err := m.connect(ctx, m.address(a.name))
	if err != nil {
		return nil, greeting{}, err
	}
	a.connected(braid.KernelRoundTrip(raw))
	m.withRemote(a.name, func(r *remote) { r.dials.queued++ })
	err = raw.begin(ctx)
	m.withRemote(a.name, func(r *remote) {
		r.dials.queued--
		r.dials.latest = time.Now()
	})
	if err = cmp.Or(err, ctx.Err()); err != nil {
		raw.finish()
		_ = raw.Close()
		return nil, greeting{}, err
	}
	conn, key, err := m.secure(ctx, raw, transport.PeerProtocol)
	if alert, ok := errors.AsType[*net.OpError](err); ok && alert.Op == "remote error" { // as crypto/tls reports a peer's alert
		return nil, greeting{}, fmt.Errorf("it refuses the handshake (%w); %s", alert.Err, upgradeStep)
	} else if err != nil {
		return nil, greeting{}, err
	}
	// A node may have taken a dead one's address. If it were greeted, it would move its frames to a link that is about to close.
	if other := m.holderOf(key); other != "" && other != a.name {
		_ = raw.Close()
		return nil, greeting{}, errAnswers(other)
	}
	m.withRemote(a.name, func(r *remote) {
		if r.headStart.noteAnswered(); r.dials.release(a) {
			r.dials.abandon()
		}
	})
	if ctx.Err() != nil { // another finished at the same moment; a greeting would make this one a link too
		_ = raw.Close()
		return nil, greeting{}, ctx.Err()
	}
	theirs, err := m.greetNamed(ctx, conn, key, a.name)
	return conn, theirs, err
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
	if conn, key, err := m.dialBulk(ctx, address); err == nil {
		_, _ = m.Greet(ctx, conn, key) // the greeting teaches the register
		_ = conn.NetConn().Close()
	}
}

func (m *Mesh) dialBulk(ctx context.Context, address string) (*tls.Conn, sig.PublicKey, error) {
	raw, err := m.connect(ctx, address)
	if err != nil {
		return nil, sig.PublicKey{}, err
	}
	return m.secure(ctx, raw, transport.BulkProtocol)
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

// secure closes raw on failure.
func (m *Mesh) secure(ctx context.Context, raw *pacedConn, protocol string) (*tls.Conn, sig.PublicKey, error) {
	defer raw.finish()
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	return transport.Secure(ctx, raw, protocol, m.Key)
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
