package peer

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"tidewater.example/tidewater/internal/daemon"
	"tidewater.example/tidewater/internal/transport"
	"tidewater.example/tidewater/internal/transport/braid"
	"tidewater.example/tidewater/sig"
)

const (
	// MaxStrands is the most that a node has on all its links together.
	MaxStrands = 2048
	// A new long link dials one strand for each tripPerStrand of its round trip, within these bounds. That
	// is enough for a new leader to send at the peak rate in its first round trip, while more are dialled. Later it
	// warms all that a braid can use, for the backlog of a failover.
	tripPerStrand = 2500 * time.Microsecond
	leastStrands  = 8
	mostAtFirst   = 64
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
func linkID(conn *tls.Conn) [idSize]byte {
	state := conn.ConnectionState()
	id, err := state.ExportKeyingMaterial("EXPERIMENTAL tidewater link", nil, idSize)
	if err != nil {
		panic(fmt.Sprintf("exporting from a finished TLS 1.3 handshake: %v", err))
	}
	return [idSize]byte(id)
}

// tendStrands gives each long link the strands that it needs, and moves its frames to them.
func (m *Mesh) tendStrands(running *sync.WaitGroup, shed bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for name, r := range m.remotes {
		for i, l := range r.links {
			trip, carries := l.distance.roundTrip(), i == len(r.links)-1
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
			warm, young := leastStrands, m.young(l, name)
			if carries {
				warm = m.warmStrands(name, trip, young)
			}
			if wanted := max(warm, l.braid.Wanted()); l.dialled && have <= wanted {
				if l.braid.Crowded() { // its queue passes for distance, and handshakes would add to it
					wanted = leastStrands
				} else if l.braid.Tight() && !shed {
					wanted = max(leastStrands, l.braid.Wanted())
				} else if l.braid.Tight() || !young { // handshakes in a crowd would flood a narrow path
					wanted = min(wanted, max(leastStrands, l.braid.Wanted(), have+int(l.dialing.Load())+warmingStrands))
				}
				m.dialStrands(running, l, wanted-have-int(l.dialing.Load())-r.headStart.dialing)
			} else if l.dialled && shed {
				l.braid.Shed()
			}
		}
	}
}

// young tells whether a link may dial its strands all at once. One to a joiner never may, though that can come to vote
// within a second: all of its links would do so in the same moment, and no commit waits for them. It needs m.mu.
func (m *Mesh) young(l *link, name string) bool {
	l.joined = l.joined || !m.betweenVoters(name)
	return !l.joined && time.Since(l.began) <= headStartLife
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
