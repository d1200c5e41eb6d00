package peer

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/daemon"
	"tidewater.example/tidewater/internal/transport"
	"tidewater.example/tidewater/internal/transport/braid"
	"tidewater.example/tidewater/sig"
)

const (
	// MaxStrands is the most that a node has on all its links together.
	MaxStrands = 2048
	// A new long link that cannot send datagrams dials one strand for each tripPerStrand of its round trip, within these bounds. That
	// is enough for a new leader to send at the peak rate in its first round trip, while more are dialled. Later it
	// warms all that a braid can use, for the backlog of a failover.
	tripPerStrand = 2500 * time.Microsecond
	leastStrands  = 8
	mostAtFirst   = 64
	youth         = 2 * time.Second
	// spareStrands take over at once if datagrams stop passing.
	spareStrands = 4
	// warmingStrands is how many a link that is up adds at each tick, if no traffic waits for them.
	warmingStrands = 1
	// A strand that is no longer needed is closed every so many ticks, which parity hides.
	shedTicks   = 5
	strandRetry = time.Second
	idSize      = 16
	// mostAccepted leaves room for strands that the dialling side has given up, unknown to this one.
	mostAccepted = 2 * braid.MaxStrands
)

var strandBudget = sync.OnceValue(func() int { return min(MaxStrands, daemon.FileLimit()/4) })

// linkID is a secret of the two processes at the ends of conn. A strand shows it to join their link, so a
// copy of a node cannot, though it has the node's keys.
func linkID(conn *tls.Conn) [idSize]byte { return [idSize]byte(secretOf(conn, "link", idSize)) }

func secretOf(conn *tls.Conn, purpose string, size int) []byte {
	state := conn.ConnectionState()
	secret, err := state.ExportKeyingMaterial("EXPERIMENTAL tidewater "+purpose, nil, size)
	if err != nil {
		panic(fmt.Sprintf("exporting from a finished TLS 1.3 handshake: %v", err))
	}
	return secret
}

// tendStrands gives each long link the strands that it needs, and moves its frames to them.
func (m *Mesh) tendStrands(running *sync.WaitGroup, shed bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for name, r := range m.remotes {
		for i, l := range r.links {
			carries := i == len(r.links)-1
			if carries && l.distance.long() && !l.far.Swap(true) {
				l.say(kindFar)
			}
			if !l.far.Load() {
				continue
			}
			have := l.braid.Strands()
			if have >= leastStrands && !l.braided() {
				l.moveToBraid()
			}
			l.joined = l.joined || !m.betweenVoters(name)
			if l.weave(); !l.dialled || l.awaitsDatagram() {
				continue
			}
			keep, now := m.strandsFor(l, name, carries, shed)
			if have > keep && shed {
				l.braid.Shed()
			}
			m.dialStrands(running, l, now-have-int(l.dialing.Load()))
		}
	}
}

// strandsFor returns how many strands a link should come to have, and how many of them it may have or be dialling now.
// Handshakes in a crowd would flood a narrow path. It needs m.mu.
func (m *Mesh) strandsFor(l *link, name string, carries, slowTick bool) (keep, now int) {
	busy, coming, young := l.braid.Wanted(), l.braid.Strands()+int(l.dialing.Load()), l.young()
	if l.reliesOnDatagrams() {
		if keep = max(spareStrands, busy); l.braid.Crowded() || !carries {
			return keep, 0
		} else if slowTick {
			return keep, min(keep, max(busy, coming+1))
		}
		return keep, busy // the other side's datagrams may not pass
	}
	if keep = max(leastStrands, busy); carries {
		keep = max(keep, m.warmStrands(name, l.distance.roundTrip(), young))
	}
	switch {
	case l.braid.Crowded():
		return keep, leastStrands
	case !young:
		return keep, min(keep, max(leastStrands, busy, coming+warmingStrands))
	}
	return keep, keep
}

// young tells whether a link may dial its strands all at once. One to a joiner never may, though that can come to vote
// within a second: all of its links would do so in the same moment, and no commit waits for them. It needs m.mu.
func (l *link) young() bool { return !l.joined && time.Since(l.began) <= youth }

func votes(directory *governance.Directory, name string) bool {
	node, _ := directory.Node(name)
	return node.Role == governance.Voter
}

func (m *Mesh) betweenVoters(name string) bool {
	directory := m.Register.Directory()
	return votes(directory, name) && votes(directory, m.Report.Node)
}

// warmStrands returns how many strands an idle link keeps. Only one between voters can come to carry the peak at
// a moment's notice, and a joiner's handshakes would flood a narrow path. It needs m.mu.
func (m *Mesh) warmStrands(name string, trip time.Duration, young bool) int {
	if !m.betweenVoters(name) {
		return leastStrands
	}
	warm := braid.MaxStrands
	if young {
		warm = min(int(trip/tripPerStrand), mostAtFirst)
	}
	return max(leastStrands, min(warm, strandBudget()/(2*len(m.remotes))))
}

func (m *Mesh) dialStrands(running *sync.WaitGroup, l *link, count int) {
	if time.Since(l.began) < time.Duration(l.dialAfter.Load()) || l.silence.Load() > pingTicks {
		return
	}
	for range min(count, strandBudget()-int(m.strands.Load())) {
		m.strands.Add(1)
		l.dialing.Add(1)
		running.Go(func() {
			defer m.strands.Add(-1)
			conn, err := m.dialStrand(l)
			l.dialing.Add(-1)
			if err != nil {
				l.dialAfter.Store(int64(time.Since(l.began) + strandRetry))
				return
			}
			l.carry(conn)
		})
	}
}

func (m *Mesh) dialStrand(l *link) (*tls.Conn, error) {
	raw, err := m.connect(l.ctx, m.address(l.report.Node))
	if err != nil {
		return nil, err
	}
	conn, key, err := m.secureStrand(l.ctx, raw)
	if err == nil {
		err = l.join(conn, key)
	}
	if err != nil {
		_ = raw.Close()
		return nil, err
	}
	return conn, nil
}

func (m *Mesh) secureStrand(ctx context.Context, raw *pacedConn) (*tls.Conn, sig.PublicKey, error) {
	if err := raw.begin(ctx); err != nil {
		return nil, sig.PublicKey{}, err
	}
	return m.secure(ctx, raw, transport.StrandProtocol)
}

// join has the other side take a connection that this node has dialled for a strand of the link.
func (l *link) join(conn *tls.Conn, key sig.PublicKey) error {
	if key != l.report.TLSKey {
		return errors.New("another node answers at its address")
	}
	defer hangUpLate(l.ctx, conn)()
	if _, err := conn.Write(l.id[:]); err != nil {
		return err
	}
	_, err := io.ReadFull(conn, make([]byte, 1)) // the other side has found the link
	return err
}

// AcceptStrand adds a connection to the link that it names, and returns when it ends. The caller closes it.
func (m *Mesh) AcceptStrand(ctx context.Context, conn *tls.Conn, key sig.PublicKey) {
	var id [idSize]byte
	inTime := hangUpLate(ctx, conn)
	_, err := io.ReadFull(conn, id[:])
	inTime()
	l := m.linkWith(key, id)
	if err != nil || l == nil {
		return
	}
	defer m.strands.Add(-1)
	if int(m.strands.Add(1)) > strandBudget() || l.braid.Strands() >= mostAccepted {
		return
	}
	if _, err := conn.Write([]byte{1}); err == nil {
		l.carry(conn)
	}
}

func (m *Mesh) linkWith(key sig.PublicKey, id [idSize]byte) *link {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, r := range m.remotes {
		for _, l := range r.links {
			if l.report.TLSKey == key && l.id == id {
				return l
			}
		}
	}
	return nil
}
