package transport

import (
	"context"
	"crypto/tls"
	"net"
	"syscall"
	"testing"

	"tidewater.example/tidewater/sig"
)

func socketOption(t *testing.T, conn *tls.Conn, option int) (value int) {
	t.Helper()
	raw, err := conn.NetConn().(*net.TCPConn).SyscallConn()
	if err == nil {
		_ = raw.Control(func(fd uintptr) { value, err = syscall.GetsockoptInt(int(fd), syscall.SOL_SOCKET, option) })
	}
	if err != nil {
		t.Fatal(err)
	}
	return value
}

func TestBothEndsBeginWithAWideWindow(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	key, accepted := sig.NewPrivateKey([32]byte{1}), make(chan *tls.Conn, 1)
	go func() {
		defer close(accepted)
		if raw, err := listener.Accept(); err == nil {
			conn := tls.Server(raw, ServerConfig(key))
			if _, err := Handshake(context.Background(), conn); err == nil {
				accepted <- conn
			}
		}
	}()
	dialled, _, err := Dial(t.Context(), listener.Addr().String(), PeerProtocol, key)
	if err != nil {
		t.Fatal(err)
	}
	for end, conn := range map[string]*tls.Conn{"dialling": dialled, "accepting": <-accepted} {
		// The kernel grants at most half of net.ipv4.tcp_rmem's limit, which is 6 MiB or more by default.
		if size := socketOption(t, conn, syscall.SO_RCVBUF); size < windowBytes/2 {
			t.Errorf("the %s end has a buffer of %d bytes", end, size)
		}
		if least := socketOption(t, conn, syscall.SO_RCVLOWAT); least != 1 {
			t.Errorf("the %s end waits for %d bytes", end, least)
		}
		_ = conn.Close()
	}
}
