package peer

import (
	"context"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/tidewater/governance/governancetest"
)

func TestAStrandThatWasBegunEarlyJoinsItsLink(t *testing.T) {
	p := newFarPair(t)
	eventually(t, "a braid", p.braided)
	past := make(chan struct{})
	close(past)
	l, conn := p.one.dialAhead(t.Context(), "n2", past, past)
	if conn == nil || l != p.one.linkTo("n2") {
		t.Fatal("the other side did not take the strand")
	}
	conn.NetConn().Close()
	p.refusing.Store(true)
	if _, conn := p.one.dialAhead(t.Context(), "n2", past, past); conn != nil {
		t.Error("a strand that was refused is taken for joined")
	}
}

// A paused node's kernel takes connections. It must not wake to a crowd of handshakes.
func TestAHeadStartCostsAStuckNodeNoHandshakeAndEndsByItself(t *testing.T) {
	c := governancetest.New(1, 12, 3)
	m, _ := meshOf(t, c, c.Node("n1"))
	var ended, received atomic.Int64
	address, _ := listen(t, func(_ context.Context, conn *net.TCPConn) {
		n, _ := io.Copy(io.Discard, conn)
		received.Add(n)
		ended.Add(1)
	})
	m.Dial = map[string]string{"n2": address}
	var running sync.WaitGroup
	m.startAhead(t.Context(), &running, "n2", time.Millisecond) // a short link needs no strands
	if m.strands.Load() != 0 {
		t.Error("a near node is dialled for strands")
	}
	for range 3 {
		m.startAhead(t.Context(), &running, "n2", leastStrands*tripPerStrand)
	}
	running.Wait()
	eventually(t, "the connections end", func() bool { return ended.Load() >= leastStrands })
	if ended.Load() != leastStrands || received.Load() != 0 || m.strands.Load() != 0 {
		t.Errorf("%d connections carried %d bytes, and %d still count", ended.Load(), received.Load(), m.strands.Load())
	}
}
