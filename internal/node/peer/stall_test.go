package peer

import (
	"context"
	"crypto/tls"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/tidewater/governance/governancetest"
	"tidewater.example/tidewater/sig"
)

// deafStrand takes every packet and passes none on, while reports keep coming the other way. So does a strand beyond a proxy
// whose flow is lost in one direction.
type deafStrand struct{ net.Conn }

func (deafStrand) Write(packets []byte) (int, error) { return len(packets), nil }

func TestALinkWhoseLaneStandsStillIsDroppedThoughReportsCome(t *testing.T) {
	t.Parallel()
	c := governancetest.New(1, 12, 3)
	m, _ := meshOf(t, c, c.Node("n1"))
	end := func() *link {
		conn, _ := net.Pipe()
		l := newLink(t.Context(), conn, greeting{Report: c.Node("n2").Admission.Report})
		go func() { _ = l.braid.Run(longTrip) }()
		return l
	}
	ours, theirs := end(), end()
	near, far := net.Pipe()
	go ours.braid.Carry(deafStrand{near})
	go theirs.braid.Carry(far)
	m.add(ours)
	ours.braid.Send(int(Replicate), func(b []byte) []byte { return append(b, "an entry"...) })
	eventually(t, "a stuck lane", func() bool { return ours.braid.Room(int(Replicate)) == 0 })
	for range stalledTicks {
		if ours.ctx.Err() != nil {
			t.Fatal("the link was dropped early")
		}
		ours.silence.Store(0)
		m.watchLinks(false)
	}
	if ours.ctx.Err() == nil {
		t.Error("the link is kept")
	}
}

func TestANodeAtAnothersAddressIsNotGreeted(t *testing.T) {
	t.Parallel()
	c := governancetest.New(1, 12, 3)
	one, _ := meshOf(t, c, c.Node("n1"))
	three, heard := meshOf(t, c, c.Node("n3"))
	var calls atomic.Int32
	address, _ := listen(t, answer(three, func(ctx context.Context, conn *tls.Conn, key sig.PublicKey) {
		three.Accept(ctx, conn, key)
		calls.Add(1)
	}))
	runAgainst(t, one, address) // as that of n2
	eventually(t, "some calls", func() bool { return calls.Load() >= 2 })
	if len(heard) > 0 {
		t.Errorf("n3 heard %q", <-heard)
	}
}

func TestSeedsAreAskedWhileVotersAreOutOfReach(t *testing.T) {
	c := governancetest.New(1, 12, 5)
	m, _ := meshOf(t, c, c.Node("n1"))
	const minute = int(time.Minute / tick)
	for _, step := range []struct {
		node string
		asks int
	}{{"n2", minute / silentTicks}, {"n3", 2}, {"n4", 2}, {"n5", 0}} {
		conn, _ := net.Pipe()
		m.add(newLink(t.Context(), conn, greeting{Report: c.Node(step.node).Admission.Report}))
		asks := 0
		for ticks := range minute {
			if m.seedsDue(ticks) {
				asks++
			}
		}
		if asks != step.asks {
			t.Errorf("with links up to %s, they are asked %d times a minute", step.node, asks)
		}
	}
}
