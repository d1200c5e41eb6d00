package proxy

import (
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"
)

// connect returns both ends of a connection from a to b.
func connect(t *testing.T) (network *Network, a, b net.Conn) {
	t.Helper()
	must := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	network = New(1)
	t.Cleanup(network.Close)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(err)
	defer listener.Close()
	address, err := network.Link("a", "b")
	must(err)
	network.Place("b", listener.Addr().String())
	a, err = net.Dial("tcp", address)
	must(err)
	b, err = listener.Accept()
	must(err)
	t.Cleanup(func() { a.Close(); b.Close() })
	return network, a, b
}

func receive(conn net.Conn, patience time.Duration) error {
	_ = conn.SetReadDeadline(time.Now().Add(patience))
	_, err := conn.Read(make([]byte, 1))
	return err
}

func TestCutIsOneWayAndHidesClosing(t *testing.T) {
	network, a, b := connect(t)
	lift := network.Impose("a", "b", Condition{Cut: true})
	_, _ = a.Write([]byte{1})
	_, _ = b.Write([]byte{2})
	if err := receive(a, time.Minute); err != nil {
		t.Fatalf("the other direction: %v", err)
	}
	a.Close()
	if err := receive(b, 100*time.Millisecond); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("through the cut: %v", err)
	}
	lift()
	if first, second := receive(b, time.Minute), receive(b, time.Minute); first != nil || !errors.Is(second, io.EOF) {
		t.Fatalf("after the cut: %v, then %v", first, second)
	}
}

func TestDelayAndLossAddUp(t *testing.T) {
	network, a, b := connect(t)
	network.Impose("b", "a", Condition{Delay: 50 * time.Millisecond})
	network.Impose("b", "a", Condition{Loss: 1})
	sent := time.Now()
	_, _ = b.Write([]byte{1})
	if err := receive(a, time.Minute); err != nil || time.Since(sent) < 50*time.Millisecond+retransmission {
		t.Fatalf("after %v: %v", time.Since(sent), err)
	}
}

func TestResetClosesBothEnds(t *testing.T) {
	network, a, b := connect(t)
	network.Reset("b")
	for _, conn := range []net.Conn{a, b} {
		if err := receive(conn, time.Minute); !errors.Is(err, io.EOF) {
			t.Fatal(err)
		}
	}
}
