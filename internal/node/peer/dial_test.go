package peer

import (
	"context"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/tidewater/governance/governancetest"
	"tidewater.example/tidewater/internal/lab/effort"
)

func TestAStalledHandshakeHoldsNoTurnAndGetsCompany(t *testing.T) {
	c := governancetest.New(1, 12, 3)
	one, heard := meshOf(t, c, c.Node("n1"))
	two, _ := meshOf(t, c, c.Node("n2"))
	one.turns.computing = make(chan struct{}, 1)
	var calls atomic.Int32
	var givenUp, waited atomic.Bool
	address, _ := listen(t, func(ctx context.Context, raw *net.TCPConn) {
		if calls.Add(1) > 1 {
			waited.Store(givenUp.Load())
			answer(two, two.Accept)(ctx, raw)
			return
		}
		_, _ = io.Copy(io.Discard, raw)
		givenUp.Store(true)
	})
	began := time.Now()
	runAgainst(t, one, address)
	heard.await(t, "n2 up")
	if waited.Load() || time.Since(began) >= handshakeTimeout {
		t.Fatal("the second dial waited for the first to end")
	}
}

func TestADialThatWaitsForTheProcessorGetsNoCompany(t *testing.T) {
	effort.Medium(t)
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

func TestDialsThatPiledUpMakeOneLink(t *testing.T) {
	c := governancetest.New(1, 12, 3)
	one, heard := meshOf(t, c, c.Node("n1"))
	two, _ := meshOf(t, c, c.Node("n2"))
	const piled = 3
	var calls atomic.Int32
	resumed, ended := make(chan struct{}), make(diary, 100)
	address, _ := listen(t, func(ctx context.Context, raw *net.TCPConn) {
		if calls.Add(1) == piled {
			close(resumed)
		}
		select {
		case <-resumed:
			answer(two, two.Accept)(ctx, raw)
			ended <- "a call ends"
		case <-ctx.Done():
		}
	})
	runAgainst(t, one, address)
	heard.await(t, "n2 up")
	for range piled - 1 {
		ended.await(t, "a call ends")
	}
	if len(heard) > 0 {
		t.Errorf("after the first link: %s", <-heard)
	}
}

func TestOnlyALinkThatLastedIsDialledAgainAtOnce(t *testing.T) {
	c := governancetest.New(1, 12, 3)
	m, _ := meshOf(t, c, c.Node("n1"))
	for age, atOnce := range map[time.Duration]bool{-time.Hour: false, time.Hour: true} {
		near, far := net.Pipe()
		l := newLink(t.Context(), near, greeting{Report: c.Node("n2").Admission.Report})
		l.began = time.Now().Add(-age)
		m.add(l)
		m.remove(l)
		_ = far.Close()
		if raised := len(m.lost) > 0 && m.awaitLoss(t.Context(), nil); raised != atOnce {
			t.Errorf("after a link of age %v, dialling at once is %v", age, raised)
		}
	}
}

func TestBothSidesOfCrossedDialsSendOnTheSameLink(t *testing.T) {
	c := governancetest.New(1, 12, 3)
	for own, other := range map[string]string{"n1": "n2", "n2": "n1"} {
		for _, diallers := range [][]string{{"n1", "n2"}, {"n2", "n1"}} {
			for apart, want := range map[time.Duration]string{0: "n1", 2 * crossingTime: diallers[1]} {
				m, _ := meshOf(t, c, c.Node(own))
				for i, dialler := range diallers {
					near, _ := net.Pipe()
					l := newLink(t.Context(), near, greeting{Report: c.Node(other).Admission.Report})
					l.dialled, l.began = dialler == own, time.Time{}.Add(time.Duration(i)*apart)
					m.add(l)
				}
				if m.linkTo(other).dialled != (want == own) {
					t.Errorf("after dials by %v, %v apart, %s does not send on %s's", diallers, apart, own, want)
				}
			}
		}
	}
}
