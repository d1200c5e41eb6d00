package peer

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/governance/governancetest"
	"tidewater.example/tidewater/internal/lab/effort"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/sig"
)

// diary is a Handler that writes down what it hears.
type diary chan string

func (d diary) Receive(from string, _ Lane, frame []byte) error {
	d <- from + " says " + string(frame)
	return nil
}
func (d diary) LinkUp(name string)   { d <- name + " up" }
func (d diary) LinkDown(name string) { d <- name + " down" }

func (d diary) await(t *testing.T, want string) {
	t.Helper()
	for timeout := time.After(30 * time.Second); ; {
		select {
		case got := <-d:
			if got == want {
				return
			}
		case <-timeout:
			t.Fatalf("never heard %q", want)
		}
	}
}

func meshOf(t *testing.T, c *governancetest.Consortium, node *governancetest.Node) (*Mesh, diary) {
	t.Helper()
	log := slog.New(slog.DiscardHandler)
	register, err := OpenRegister(c.Genesis, filepath.Join(t.TempDir(), "directory.json"), log)
	if err != nil {
		t.Fatal(err)
	}
	m, heard := NewMesh(Config{Key: node.TLSKey, Report: node.Admission.Report, Register: register, Log: log}), make(diary, 100)
	m.Handle(heard)
	return m, heard
}

// listen hands each connection at a new address to serve, until the test ends or stop is called.
func listen(t *testing.T, serve func(context.Context, *net.TCPConn)) (address string, stop func()) {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	var all sync.WaitGroup
	all.Go(func() {
		for raw, err := listener.Accept(); err == nil; raw, err = listener.Accept() {
			all.Go(func() {
				defer raw.Close()
				serve(ctx, raw.(*net.TCPConn))
			})
		}
	})
	stop = func() {
		cancel()
		_ = listener.Close()
		all.Wait()
	}
	t.Cleanup(stop)
	return listener.Addr().String(), stop
}

// answer makes m secure each connection before serve gets it.
func answer(m *Mesh, serve func(context.Context, *tls.Conn, sig.PublicKey)) func(context.Context, *net.TCPConn) {
	return func(ctx context.Context, raw *net.TCPConn) {
		if conn, key, err := m.Answer(ctx, raw); err == nil {
			serve(ctx, conn, key)
		}
	}
}

// runAgainst runs n1's mesh with n2 at an address, and no way to reach n3.
func runAgainst(t *testing.T, m *Mesh, address string) {
	m.Dial = map[string]string{"n2": address, "n3": "no address"}
	var running sync.WaitGroup
	running.Go(func() { m.Run(t.Context()) })
	t.Cleanup(running.Wait)
}

func TestFramesTravelAndAClosedLinkIsNoticed(t *testing.T) {
	c := governancetest.New(1, 12, 3)
	one, heardByOne := meshOf(t, c, c.Node("n1"))
	two, heardByTwo := meshOf(t, c, c.Node("n2"))
	address, stop := listen(t, answer(two, two.Accept))
	runAgainst(t, one, address)
	heardByOne.await(t, "n2 up")
	one.Send("n2", Control, func(b []byte) []byte { return append(b, "hello"...) })
	heardByTwo.await(t, "n1 says hello")
	stop()
	heardByOne.await(t, "n2 down")
}

func TestASilentLinkIsDroppedAndDialledAgain(t *testing.T) {
	effort.Medium(t)
	c := governancetest.New(1, 12, 3)
	one, heard := meshOf(t, c, c.Node("n1"))
	two, _ := meshOf(t, c, c.Node("n2"))
	address, _ := listen(t, answer(two, func(ctx context.Context, conn *tls.Conn, key sig.PublicKey) {
		_, _ = two.Greet(ctx, conn, key)
		<-ctx.Done()
	}))
	runAgainst(t, one, address)
	for _, event := range []string{"n2 up", "n2 down", "n2 up"} {
		heard.await(t, event)
	}
}

func TestOnlyAdmittedNodesAreGreeted(t *testing.T) {
	c := governancetest.New(1, 12, 3)
	m, _ := meshOf(t, c, c.Node("n1"))
	good := c.Node("n2").Admission.Report
	otherCode := good
	otherCode.Code = "9.9.9"
	outsider := c.NewNode("n9", "insurer1").Admission.Report
	for name, test := range map[string]struct {
		report governance.Report
		key    sig.PublicKey
		ledger entry.ID
		want   string
	}{
		"admitted":        {good, good.TLSKey, c.Genesis.ID(), ""},
		"another ledger":  {good, good.TLSKey, entry.ID{1}, "another ledger"},
		"a copied report": {good, outsider.TLSKey, c.Genesis.ID(), "another TLS key"},
		"a forged report": {good.Sign(c.NewKey("forger")), good.TLSKey, c.Genesis.ID(), "platform"},
		"unaccepted code": {otherCode.Sign(c.Platform), good.TLSKey, c.Genesis.ID(), "9.9.9"},
		"never voted in":  {outsider, outsider.TLSKey, c.Genesis.ID(), "n9"},
	} {
		err := m.admit(greeting{Ledger: test.ledger, Report: test.report}, test.key)
		if (err == nil) != (test.want == "") || err != nil && !strings.Contains(err.Error(), test.want) {
			t.Errorf("%s: got %v, want %q", name, err, test.want)
		}
	}
}

func TestALaggingNodeAcceptsAPeerOnProofOfItsAdmission(t *testing.T) {
	c := governancetest.New(1, 12, 3)
	m, _ := meshOf(t, c, c.Node("n1"))
	report := c.NewNode("n9", "insurer1").Admission.Report
	founding := c.Genesis.Roster().Directory()
	later := &governance.Directory{Platforms: founding.Platforms, Codes: founding.Codes, Nodes: append([]governance.Peer{
		{Name: "n9", Owner: "insurer1", Key: report.Key, TLSKey: report.TLSKey, Role: governance.Joiner},
	}, founding.Nodes...)}
	root := (&entry.Root{Term: 1, Leader: "n2", Directory: later.Hash()}).Entry()
	checkpoint := entry.Checkpoint{Size: 2, Root: merkle.NodeHash(c.Genesis.Hash(), merkle.LeafHash(root))}
	greet := func(signers ...string) error {
		proof := &protocol.DirectoryReply{Directory: later.Encode(), Root: protocol.Inclusion{
			Position: 1, Entry: root, Path: []merkle.Hash{c.Genesis.Hash()}, Certificate: c.Certify(checkpoint, signers...),
		}}
		return m.admit(greeting{Ledger: c.Genesis.ID(), Report: report, Proof: proof}, report.TLSKey)
	}
	if greet("n2") == nil {
		t.Fatal("one voter's signature admitted a node")
	}
	if err := greet("n2", "n3"); err != nil {
		t.Fatal(err)
	}
	if err := m.Register.Save(); err != nil { // as the node does when the directory is replaced
		t.Fatal(err)
	}
	restarted, err := OpenRegister(c.Genesis, m.Register.path, m.Log)
	if err != nil || restarted.Directory().CheckReport(report) != nil {
		t.Fatalf("the admission was forgotten at a restart (%v)", err)
	}
}

func TestAPeerThatIsOlderThan050IsRefused(t *testing.T) {
	c := governancetest.New(1, 12, 3)
	m, _ := meshOf(t, c, c.Node("n1"))
	old, _ := meshOf(t, c, c.Node("n2"))
	address, _ := listen(t, answer(old, func(_ context.Context, conn *tls.Conn, _ sig.PublicKey) {
		_ = writeFrame(conn, map[string]any{"ledger": c.Genesis.ID(), "report": old.Report, "instance": "old", "supports": 4})
		_, _ = readGreeting(conn)
	}))
	m.Dial = map[string]string{"n2": address}
	if _, err := m.DialBulk(t.Context(), "n2"); err == nil || !strings.Contains(m.Trouble("n2"), upgradeStep) {
		t.Errorf("the dial gives %v, and the trouble is %q", err, m.Trouble("n2"))
	}
}
