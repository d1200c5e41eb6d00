package peer

import (
	"context"
	"crypto/tls"
	"sync"
	"time"

	"tidewater.example/tidewater/sig"
)

// A link takes three round trips to open, and a strand three more. After an outage a far region waits for all
// six before its backlog can move. So one side begins the strands beside the link, one step behind it.

const (
	// headStartLife is how long those strands wait for their link.
	headStartLife = 2 * time.Second
	// headStartPause spares a node whose kernel takes connections while the node itself is stuck.
	headStartPause = 5 * time.Second
)

// headStart is the strands that have been begun for a link that is not up yet. It is guarded by the mesh's lock.
type headStart struct {
	began   time.Time
	dialing int
	// answered lets them begin TLS, which costs the other node work. linked lets them join.
	answered, linked func()
}

func (h *headStart) noteAnswered() {
	if h.answered != nil {
		h.answered()
	}
}

func (h *headStart) noteLinked() {
	if h.noteAnswered(); h.linked != nil {
		h.linked()
	}
}

// startAhead is for when a dial has connected, after the given round trip.
func (m *Mesh) startAhead(ctx context.Context, running *sync.WaitGroup, name string, trip time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	r := m.remote(name)
	h := &r.headStart
	if trip < longTrip || name < m.Report.Node || !r.outOfTouch() || time.Since(h.began) < headStartPause {
		return
	}
	// Each of these ends at its event, or when the time is up.
	life, end := context.WithTimeout(ctx, headStartLife)
	time.AfterFunc(headStartLife, end)
	unanswered, answered := context.WithCancel(life)
	unlinked, linked := context.WithCancel(life)
	h.began, h.answered, h.linked = time.Now(), answered, linked
	for range min(m.warmStrands(name, trip, true), strandBudget()-int(m.strands.Load())) {
		m.strands.Add(1)
		h.dialing++
		running.Go(func() {
			defer m.strands.Add(-1)
			l, conn := m.dialAhead(life, name, unanswered.Done(), unlinked.Done())
			if m.withRemote(name, func(r *remote) { r.headStart.dialing-- }); conn != nil {
				l.carry(conn)
			}
		})
	}
}

// dialAhead returns a strand with its link, or nil. Nothing reports a failure, since the link then dials its own.
func (m *Mesh) dialAhead(ctx context.Context, name string, answered, linked <-chan struct{}) (*link, *tls.Conn) {
	raw, err := m.connect(ctx, m.address(name))
	if err != nil {
		return nil, nil
	}
	<-answered
	var conn *tls.Conn
	var key sig.PublicKey
	if ctx.Err() == nil {
		conn, key, err = m.secureStrand(ctx, raw)
	}
	if conn != nil && err == nil {
		<-linked
		// The other side may have found the link long before this one has measured it.
		if l := m.linkTo(name); l != nil && (l.far.Load() || l.distance.long()) && l.join(conn, key) == nil {
			return l, conn
		}
	}
	_ = raw.Close()
	return nil, nil
}
