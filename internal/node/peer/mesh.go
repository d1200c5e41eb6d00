// Package peer keeps a node connected to the other admitted nodes, and to nobody else.
package peer

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/budget"
	"tidewater.example/tidewater/internal/node/deathwatch"
	"tidewater.example/tidewater/internal/transport"
	"tidewater.example/tidewater/internal/transport/datagram"
	"tidewater.example/tidewater/internal/transport/hedge"
	"tidewater.example/tidewater/internal/wake"
	"tidewater.example/tidewater/sig"
)

const (
	tick = budget.LinkTick
	// A link that is silent for this many ticks is dropped and dialled again, since TCP could back off
	// for many seconds after a partition. Counting ticks, not time, forgives this node's own pauses.
	silentTicks = 12
	// So is one with a lane that is stuck, and has made no progress for this many. By then another has long been dialled beside it.
	stalledTicks = 20
	// Pings are most of what a large idle network sends. At this pace one can still be lost twice.
	pingTicks = 4
	// A ping and its answer each wait for a processor at both ends.
	wakeUps      = 4
	crossingTime = time.Second
	laneBytes    = 1 << 20
	maxFrameSize = 16 << 20
)

// Handler hears from the mesh, on a goroutine of the link concerned. A long link has one for each lane.
type Handler interface {
	// Receive gets each lane's frames in order, and at most once. They are its to keep. An error drops the link.
	Receive(from string, lane Lane, frame []byte) error
	// LinkUp says that frames now travel to the node by a new link, or that one of several links has ended. Earlier frames may have been lost, either way.
	LinkUp(name string)
	// LinkDown says that no link to the node is left.
	LinkDown(name string)
}

// Config is what a Mesh needs.
type Config struct {
	Key      *sig.PrivateKey   // the TLS key
	Report   governance.Report // for this start
	Register *Register
	Dial     map[string]string // addresses to use in place of the directory's, by node
	Seeds    []string          // where to ask for the directory when voters are out of reach
	Shunned  *Shunned
	Log      *slog.Logger
	Watch    *deathwatch.Watch // holds the links that this node dials; it may be nil
}

// remote is another node. Both sides dial, so it may have more than one link; the last carries frames.
type remote struct {
	links      []*link
	dials      dials
	strandless bool   // see link
	fullTicks  uint64 // at which a lane had no room
}

// Mesh is safe for concurrent use.
type Mesh struct {
	lateness time.Duration // the most by which Run has lately woken late, fading; only Run uses it
	Config
	handler   Handler
	instance  string
	copied    chan error
	turns     turns
	dialer    hedge.Dialer
	answering *tls.Config
	socket    *datagram.Socket // or nil
	sentBytes atomic.Uint64
	strands   atomic.Int32 // of all links, open or being dialled
	paging    sync.Map     // the TLS keys of the peers with which pages of a proof are being passed
	lost      wake.Signal  // a node is to be dialled without waiting for the tick

	changing sync.Mutex // held while links change and the handler hears of it, so that it hears in order
	mu       sync.Mutex
	remotes  map[string]*remote
	twins    map[string]twin
	witness  governance.Peer   // the first node to take this process for a copy
	trouble  map[string]string // the last problem logged for each node or address
}

// NewMesh returns a mesh with no links.
func NewMesh(config Config) *Mesh {
	return &Mesh{
		Config: config, turns: newTurns(), lost: wake.New(), answering: transport.ServerConfig(config.Key),
		remotes: map[string]*remote{}, trouble: map[string]string{},
		instance: rand.Text(), copied: make(chan error, 1), twins: map[string]twin{},
	}
}

// Handle names the handler. It must be called before Run and Accept.
func (m *Mesh) Handle(handler Handler) { m.handler = handler }

// Send queues a frame for a node, or drops it if there is no link.
func (m *Mesh) Send(to string, lane Lane, build func(buffer []byte) []byte) {
	if l := m.linkTo(to); l != nil {
		l.send(lane, func(buffer []byte) []byte {
			before := len(buffer)
			buffer = build(buffer)
			m.sentBytes.Add(uint64(len(buffer) - before))
			return buffer
		})
	}
}

// Together runs send, and has the frames that it sends to a node leave in one write.
func (m *Mesh) Together(to string, send func()) {
	if l := m.linkTo(to); l != nil {
		l.conn.Promptly(promptBytes, send)
	} else {
		send()
	}
}

// Room returns how many more bytes a lane to a node takes without keeping others waiting. Send takes a
// frame whatever this says, so each sender bounds what it has in flight.
func (m *Mesh) Room(to string, lane Lane) int {
	if l := m.linkTo(to); l != nil {
		return l.room(lane)
	}
	return 0
}

// Unsent returns how many bytes wait to leave by a lane to a node.
func (m *Mesh) Unsent(to string, lane Lane) int {
	if l := m.linkTo(to); l != nil {
		return l.unsent(lane)
	}
	return 0
}

func (m *Mesh) linkTo(name string) *link {
	m.mu.Lock()
	defer m.mu.Unlock()
	if r := m.remotes[name]; r != nil && len(r.links) > 0 {
		return r.links[len(r.links)-1]
	}
	return nil
}

// SentBytes returns how much Send has sent.
func (m *Mesh) SentBytes() uint64 { return m.sentBytes.Load() }

// Linked returns the nodes to which there is a link, in order of name.
func (m *Mesh) Linked() (names []string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for name, r := range m.remotes {
		if len(r.links) > 0 {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// Run dials and watches links until ctx ends.
func (m *Mesh) Run(ctx context.Context) {
	var dials sync.WaitGroup
	defer dials.Wait()
	if m.socket != nil {
		dials.Go(func() { m.socket.Run(ctx) })
	}
	ticker := time.NewTicker(tick)
	defer ticker.Stop()
	for ticks := 0; ctx.Err() == nil; ticks++ {
		m.watchLinks(ticks%pingTicks == 0)
		m.startDials(ctx, &dials)
		m.tendStrands(&dials, ticks%shedTicks == 0)
		if m.seedsDue(ticks) {
			for _, address := range m.Seeds {
				dials.Go(func() { m.askSeed(ctx, address) })
			}
		}
		for m.awaitLoss(ctx, ticker.C) {
			m.startDials(ctx, &dials)
		}
	}
}

// awaitLoss tells whether a link was lost before the next tick.
func (m *Mesh) awaitLoss(ctx context.Context, ticks <-chan time.Time) bool {
	select {
	case <-m.lost:
		return true
	case due := <-ticks:
		m.lateness = max(time.Since(due), m.lateness*7/8)
	case <-ctx.Done():
	}
	return false
}

func (m *Mesh) watchLinks(ping bool) {
	directory := m.Register.Directory()
	m.mu.Lock()
	defer m.mu.Unlock()
	m.shareLimits()
	for _, r := range m.remotes {
		for _, l := range r.links {
			carrier := r.links[len(r.links)-1]
			outlived := l.misjudged() || carrier.began.Sub(l.began) > crossingTime
			replaced := l != carrier && outlived && time.Since(carrier.began) > crossingTime
			if l.silent() || l.stalled() || replaced || m.Shunned.has(l.report.Node) || directory != l.admittedBy && directory.CheckReport(l.report) != nil {
				l.close()
				continue
			}
			l.admittedBy = directory
			l.yield(!votes(directory, l.report.Node))
			l.weighDoubt()
			if l.far.Load() {
				l.distance.allowFor(0)
			} else {
				l.distance.allowFor(wakeUps * m.lateness)
			}
			if l == carrier && l.full() {
				r.fullTicks++
			}
			if ping || !l.distance.known() {
				l.ping()
			}
		}
	}
}

func (m *Mesh) remote(name string) *remote {
	if m.remotes[name] == nil {
		m.remotes[name] = &remote{}
	}
	return m.remotes[name]
}

func (m *Mesh) withRemote(name string, use func(*remote)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	use(m.remote(name))
}

func (m *Mesh) linked(name string) (linked bool) {
	m.withRemote(name, func(r *remote) { linked = len(r.links) > 0 })
	return linked
}

// Accept runs a link that another node has dialled, until it drops.
func (m *Mesh) Accept(ctx context.Context, conn *tls.Conn, key sig.PublicKey) {
	if theirs, err := m.greet(ctx, conn, key); err == nil && m.isTheNode(ctx, theirs) {
		m.serve(ctx, conn, theirs, false)
	}
}

func (m *Mesh) serve(ctx context.Context, conn *tls.Conn, theirs greeting, dialled bool) {
	l := newLink(ctx, conn, theirs)
	l.id, l.dialled = linkID(conn), dialled
	if !votes(m.Register.Directory(), theirs.Report.Node) {
		l.yield(true)
	}
	if m.socket != nil && theirs.Datagrams {
		l.openChannel(m.socket, conn)
	}
	if dialled {
		m.Watch.Hold(l.ctx, conn.NetConn().(syscall.Conn))
	}
	m.add(l)
	defer m.remove(l)
	if err := l.run(linkHandler{m.handler, m, l}); err != nil {
		m.logOnce(l.report.Node, err)
	}
}

// linkHandler is the handler as one link sees it.
type linkHandler struct {
	Handler
	mesh *Mesh
	link *link
}

// Receive reports the end of another link once more, now that the peer has left that link too. Until then it may have
// answered there, also what was sent again when this end saw the link close.
func (h linkHandler) Receive(from string, lane Lane, frame []byte) error {
	if h.link.outlives.Load() && h.link.outlives.Swap(false) {
		h.mesh.changing.Lock()
		h.LinkUp(from)
		h.mesh.changing.Unlock()
	}
	return h.Handler.Receive(from, lane, frame)
}

func (m *Mesh) add(l *link) {
	name := l.report.Node
	m.changing.Lock()
	defer m.changing.Unlock()
	m.mu.Lock()
	r := m.remote(name)
	for _, old := range r.links {
		if old.instance != l.instance {
			old.close() // its process is gone, though no packet has said so, or is a copy
		}
	}
	l.strandless = r.strandless
	relieves := len(r.links) > 0 && r.outOfTouch()
	carries := len(r.links) == 0 || !m.yields(l, r.links[len(r.links)-1])
	if carries {
		r.links = append(r.links, l)
	} else {
		r.links = slices.Insert(r.links, 0, l)
	}
	r.dials.abandon()
	first := len(r.links) == 1
	delete(m.trouble, name)
	m.mu.Unlock()
	if first {
		m.Log.Info("link up", "peer", name)
	} else if relieves {
		m.Log.Info("link replaced, since it had fallen silent or stood still", "peer", name)
	}
	if carries {
		m.handler.LinkUp(name)
	}
}

// yields tells whether a new link leaves the frames to an earlier one. When two dials cross, each side may see
// the other finish last. They agree on the one that the first name dialled, so that only one needs strands.
func (m *Mesh) yields(l, earlier *link) bool {
	crossed := l.dialled != earlier.dialled && l.instance == earlier.instance && l.began.Sub(earlier.began) < crossingTime
	return crossed && earlier.dialled == (m.Report.Node < l.report.Node)
}

func (m *Mesh) remove(l *link) {
	l.close()
	name := l.report.Node
	m.changing.Lock()
	defer m.changing.Unlock()
	m.mu.Lock()
	r := m.remotes[name]
	if l.needsStrands() {
		r.strandless = l.braid.ReceivedBytes() == 0
	}
	at := slices.Index(r.links, l)
	r.links = slices.Delete(r.links, at, at+1)
	left := len(r.links)
	for _, other := range r.links {
		other.outlives.Store(true)
	}
	m.mu.Unlock()
	if left == 0 {
		m.Log.Info("link down", "peer", name)
		m.handler.LinkDown(name)
		if time.Since(l.began) > tick { // else a peer that drops every link would be dialled without a pause
			m.lost.Raise()
		}
	} else { // the peer may have been sending on a link that this end took for a spare
		m.handler.LinkUp(name)
	}
}
