package peer

import (
	"context"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/tidewater/governance/governancetest"
)

func TestAStalledHandshakeHoldsNoTurnAndGetsCompany(t *testing.T) {
	c := governancetest.New(1, 12, 3)
	one, heard := meshOf(t, c, c.Node("n1"))
	two, _ := meshOf(t, c, c.Node("n2"))
	one.turns.computing = make(chan struct{}, 1)
	var calls atomic.Int32
	var givenUp atomic.Bool
	address, _ := listen(t, func(ctx context.Context, raw *net.TCPConn) {
		if calls.Add(1) > 1 {
			answer(two, two.Accept)(ctx, raw)
			return
		}
		_, _ = io.Copy(io.Discard, raw)
		givenUp.Store(true)
	})
	runAgainst(t, one, address)
	heard.await(t, "n2 up")
	if givenUp.Load() {
		t.Fatal("the second dial waited for the first to end")
	}
}

func TestADialThatWaitsForTheProcessorGetsNoCompany(t *testing.T) {
	c := governancetest.New(1, 12, 3)
	one, heard := meshOf(t, c, c.Node("n1"))
	two, _ := meshOf(t, c, c.Node("n2"))
	one.turns.computing = make(chan struct{}, 1)
	busy := &pacedConn{turns: one.turns}
	busy.take()
	var calls atomic.Int32
	address, _ := listen(t, func(ctx context.Context, raw *net.TCPConn) {
		calls.Add(1)
		answer(two, two.Accept)(ctx, raw)
	})
	runAgainst(t, one, address)
	time.Sleep(4 * redialAfter)
	dialled, linked := calls.Load(), one.Linked()
	busy.release()
	if dialled > 1 || len(linked) > 0 {
		t.Errorf("with no turn free, there were %d dials and links to %v", dialled, linked)
	}
	heard.await(t, "n2 up")
}
