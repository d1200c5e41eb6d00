package proxy

import (
	"errors"
	"io"
	"net"
	"os"
	"strings"
	"syscall"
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

// openFiles counts this process's descriptors.
func openFiles(t *testing.T) int {
	all, err := os.ReadDir("/dev/fd")
	if err != nil {
		t.Fatal(err)
	}
	return len(all)
}

func TestADialThatIsGivenUpDuringACutIsForgotten(t *testing.T) {
	for _, way := range []direction{{"a", "b"}, {"b", "a"}} {
		network := New(1)
		defer network.Close()
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		address, linkErr := network.Link("a", "b")
		if err := errors.Join(err, linkErr); err != nil {
			t.Fatal(err)
		}
		defer listener.Close()
		network.Place("b", listener.Addr().String())
		heard := make(chan string, 100)
		go func() {
			for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
				go func() {
					defer conn.Close()
					_, _ = conn.Write([]byte{1})
					text, _ := io.ReadAll(conn)
					heard <- string(text)
				}()
			}
		}()
		call := func(words string) net.Conn {
			conn, err := net.Dial("tcp", address)
			if err != nil {
				t.Fatal(err)
			}
			_, _ = conn.Write([]byte(words))
			return conn
		}

		lift := network.Impose(way.from, way.to, Condition{Cut: true})
		before := openFiles(t)
		const dials, patientFiles = 50, 4 // the last call may have its own two, and two in the proxy
		for range dials {
			call("given up").Close()
		}
		patient := call("patient")
		if err := receive(patient, 200*time.Millisecond); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatalf("through the cut: %v", err)
		}
		for deadline := time.Now().Add(20 * time.Second); openFiles(t) > before+patientFiles; time.Sleep(time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("with %v cut, %d dials that were given up hold %d files", way, dials, openFiles(t)-before)
			}
		}
		lift()
		if err := receive(patient, time.Minute); err != nil {
			t.Fatalf("after the cut: %v", err)
		}
		patient.Close()
		for words := ""; words != "patient"; {
			words = <-heard
		}
	}
}

// exhausted is a listener in a process that has no descriptor left.
type exhausted struct{ net.Listener }

func (exhausted) Accept() (net.Conn, error) { return nil, syscall.EMFILE }

func TestAProxyThatCannotAcceptVoidsTheRun(t *testing.T) {
	sound, _, _ := connect(t)
	if sound.Close(); sound.Err() != nil {
		t.Errorf("a sound network says %v", sound.Err())
	}
	network := New(1)
	defer network.Close()
	go network.serve(exhausted{}, direction{"a", "b"})
	for network.Err() == nil {
		time.Sleep(time.Millisecond)
	}
	if err := network.Err(); !errors.Is(err, syscall.EMFILE) || !strings.Contains(err.Error(), "void") {
		t.Error(err)
	}
}
