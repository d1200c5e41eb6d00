package peer

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/internal/transport"
	"tidewater.example/tidewater/internal/version"
	"tidewater.example/tidewater/sig"
)

const (
	maxGreetingSize = 4 << 20
	greetTimeout    = 3 * time.Second
	maxTroubles     = 1000
)

const upgradeStep = "a release older than " + version.OldestPeer + " cannot link to this one, so stop all such nodes, and start them on this release as docs/upgrading.md says"

var errTooOld = errors.New("its release is too old: " + upgradeStep)

// greeting is the first frame, each way, of a connection between nodes. It holds nothing secret, so
// it is sent before the other side is known: that is how a node learns that it has been admitted.
type greeting struct {
	Ledger entry.ID          `json:"ledger"`
	Report governance.Report `json:"report"`
	// Supports is the highest version of apply that the sender can run.
	Supports int `json:"supports"`
	// Instance is random, and tells a node from a copy of it. Copies are instances that the sender has turned away.
	Instance string   `json:"instance"`
	Copies   []string `json:"copies,omitempty"`
	// Proof shows the sender's admission to a node that lags. The genesis needs none, and a long one follows in pages.
	Proof *protocol.DirectoryReply `json:"proof,omitempty"`
	// Accepted stands in for a proof just after a recovery. It has the releases that the sender's own ledger accepts.
	Accepted []governance.Code `json:"accepted,omitempty"`
	// Knows tells both sides whether such pages follow.
	Knows knowledge `json:"knows"`
	// Compresses says that the sender compresses a long link, if the other side says so too.
	Compresses bool `json:"compresses,omitempty"`
	// Datagrams says that the sender takes those of a long link, on the UDP port with the number of its TCP port.
	Datagrams bool `json:"datagrams,omitempty"`

	bulk bool // it came on a connection for a snapshot or history, and not on a link
}

// Release returns what a node said that it runs on the link that carries frames to it, or nothing if there is none.
func (m *Mesh) Release(of string) governance.Release {
	l := m.linkTo(of)
	if l == nil {
		return governance.Release{}
	}
	return governance.Release{Code: l.report.Code, Platform: l.report.Platform, Supports: l.supports}
}

// Greet finds out which admitted node holds key, the TLS key at the other end of conn. It closes conn
// on failure, and reads nothing past the greeting.
func (m *Mesh) Greet(ctx context.Context, conn *tls.Conn, key sig.PublicKey) (governance.Report, error) {
	theirs, err := m.greet(ctx, conn, key)
	return theirs.Report, err
}

func (m *Mesh) greet(ctx context.Context, conn *tls.Conn, key sig.PublicKey) (greeting, error) {
	if m.Shunned.has(m.holderOf(key)) { // before any greeting, or the other side would take this for a link
		_ = conn.NetConn().Close()
		return greeting{}, errShunned
	}
	known := m.Register.known.Load()
	ours := greeting{
		Ledger: m.Register.id, Report: m.Report, Supports: governance.MaxApplyVersion, Instance: m.instance, Copies: m.copies(),
		Knows: m.Register.knowledge(known), Accepted: known.accepted, Compresses: true, Datagrams: m.socket != nil,
	}
	if known.short {
		ours.Proof = known.proof
	}
	theirs, err := exchange(ctx, conn, ours)
	if err == nil && theirs.Supports < version.OldestPeerSupports {
		err = errTooOld
		m.logOnce(theirs.Report.Node, err)
	}
	if err == nil {
		err = m.passPages(patientConn{ctx, conn}, key, ours, theirs, known.proof)
	}
	if err == nil {
		theirs.bulk = conn.ConnectionState().NegotiatedProtocol == transport.BulkProtocol
		if err = m.admit(theirs, key); err == nil {
			err = m.checkCopies(theirs)
		}
		if err != nil {
			m.logOnce(theirs.Report.Node, err)
		}
	}
	if err != nil {
		_ = conn.NetConn().Close()
	}
	return theirs, err
}

// hangUpLate closes conn after greetTimeout or when ctx ends, unless inTime is called first.
func hangUpLate(ctx context.Context, conn *tls.Conn) (inTime func()) {
	ctx, cancel := context.WithTimeout(ctx, greetTimeout)
	stop := context.AfterFunc(ctx, func() { _ = conn.NetConn().Close() })
	return func() {
		stop()
		cancel()
	}
}

func exchange(ctx context.Context, conn *tls.Conn, ours greeting) (theirs greeting, err error) {
	defer hangUpLate(ctx, conn)()
	// Both sides speak first, so a greeting larger than the socket's buffers must not hold up the read.
	sent := make(chan error, 1)
	go func() { sent <- writeFrame(conn, ours) }()
	if theirs, err = readGreeting(conn); err != nil {
		return theirs, err
	}
	return theirs, <-sent
}

func readGreeting(r io.Reader) (greeting, error) { return readFrame[greeting](r, maxGreetingSize) }

func writeFrame(w io.Writer, v any) error {
	body := entry.MarshalCanonical(v)
	_, err := w.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(body))), body...))
	return err
}

func readFrame[T any](r io.Reader, limit uint32) (v T, err error) {
	var size uint32
	if err := binary.Read(r, binary.BigEndian, &size); err != nil {
		return v, err
	}
	if size > limit {
		return v, fmt.Errorf("its greeting has %d bytes; the limit is %d", size, limit)
	}
	body, err := io.ReadAll(io.LimitReader(r, int64(size)))
	if err == nil {
		err = json.Unmarshal(body, &v)
	}
	return v, err
}

func (m *Mesh) admit(g greeting, key sig.PublicKey) error {
	switch {
	case g.Ledger != m.Register.id:
		return fmt.Errorf("it serves another ledger, %v", g.Ledger)
	case g.Report.TLSKey != key:
		return errors.New("its report is for another TLS key")
	case g.Report.Node == m.Report.Node:
		return errors.New("it has this node's own name")
	case g.Proof != nil:
		if err := m.Register.Learn(g.Proof); err != nil {
			return fmt.Errorf("its proof of the directory: %w", err)
		}
	}
	m.Register.hearCodes(g, m.Report.Code)
	directory := m.Register.Directory()
	if err := checkReport(directory, m.Report, g.bulk); err != nil {
		return fmt.Errorf("this node is not admitted: %w", err)
	}
	return checkReport(directory, g.Report, g.bulk)
}

// checkReport knows a retired node on a bulk connection by its keys alone, since the members may have dropped its platform key
// or code version. It is given nothing of the ledger, and what it gives is checked. It must still learn whether the voters
// can do without its history, and serve that if not.
func checkReport(directory *governance.Directory, report governance.Report, bulk bool) error {
	if n, _ := directory.Node(report.Node); bulk && n.Role == governance.Retired && n.Key == report.Key && n.TLSKey == report.TLSKey {
		return nil
	}
	return directory.CheckReport(report)
}

// logOnce logs why there is no link, unless that was also the last reason.
func (m *Mesh) logOnce(name string, err error) {
	if network, ok := errors.AsType[*net.OpError](err); ok {
		err = network.Err // without the port numbers, which differ at each try
	}
	name = name[:min(len(name), entry.MaxNameLength)]
	m.mu.Lock()
	repeated := m.trouble[name] == err.Error() || len(m.trouble) >= maxTroubles
	if !repeated {
		m.trouble[name] = err.Error()
	}
	m.mu.Unlock()
	if !repeated {
		m.Log.Warn("no link", "peer", name, "reason", err)
	}
}
