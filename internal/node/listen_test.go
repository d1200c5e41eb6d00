package node_test

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"os"
	"os/exec"
	"testing"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/internal/lab/localnet"
	"tidewater.example/tidewater/internal/lab/localnet/localnettest"
	"tidewater.example/tidewater/internal/node/nodedir"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/internal/transport"
	"tidewater.example/tidewater/sig"
)

func askStatus(conn *transport.Conn) error {
	conn.Send(func(b []byte) []byte { return protocol.Begin(b, protocol.KindStatus, 1) })
	_, err := conn.ReadFrame()
	return err
}

// With 512 descriptors, a node's port takes 256 connections.
func TestCallersThatNeverSayWhoTheyAreKeepNobodyOut(t *testing.T) {
	binary := localnettest.Binary(t)
	network := localnettest.Start(t, localnet.Options{Nodes: 3, Command: func(_, dir string) *exec.Cmd {
		return exec.CommandContext(context.WithoutCancel(t.Context()), "sh", "-c", `ulimit -n 512 && exec "$0" node run "$1"`, binary, dir)
	}})
	member := localnettest.Client(t, network, "bank1")
	roster, err := member.Roster(t.Context(), client.Read{})
	if err != nil {
		t.Fatal(err)
	}
	address, outsider := roster.Nodes[0].Address, sig.GenerateKey()
	secure := func(asked string, key *sig.PrivateKey) (conn *tls.Conn, err error) {
		conn, _, err = transport.Dial(t.Context(), address, asked, key)
		return conn, err
	}
	other, err := nodedir.Load(network.NodeDir(roster.Nodes[1].Name))
	must(t, err)
	for name, dial := range map[string]func() (net.Conn, error){
		"no handshake": func() (net.Conn, error) { return new(net.Dialer).DialContext(t.Context(), "tcp", address) },
		"no greeting":  func() (net.Conn, error) { return secure(transport.PeerProtocol, outsider) },
	} {
		t.Run(name, func(t *testing.T) {
			// These two are the oldest, but the node knows who they are.
			seated, err := secure(transport.ClientProtocol, member.Profile().WriterKey.(*sig.PrivateKey))
			must(t, err)
			calls := transport.NewConn(seated, protocol.MaxCallSize)
			defer calls.Close()
			must(t, askStatus(calls))
			began := time.Now()
			listed, err := secure(transport.PeerProtocol, other.TLSKey)
			must(t, err)
			defer listed.Close()
			_, _ = listed.Read(make([]byte, 1)) // of the node's greeting

			for range 300 {
				if conn, err := dial(); err == nil {
					t.Cleanup(func() { _ = conn.Close() })
				}
			}
			conn, err := secure(transport.ClientProtocol, member.Profile().WriterKey.(*sig.PrivateKey))
			if err != nil {
				t.Fatalf("a member is kept out: %v", err)
			}
			_ = conn.Close()
			if err := askStatus(calls); err != nil {
				t.Errorf("a member has lost its connection: %v", err)
			}
			must(t, listed.SetReadDeadline(time.Now().Add(50*time.Millisecond)))
			const greetTimeout = 3 * time.Second
			if _, err := io.Copy(io.Discard, listed); !errors.Is(err, os.ErrDeadlineExceeded) && time.Since(began) < greetTimeout {
				t.Errorf("a listed node has lost its connection (%v)", err)
			}
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			if _, err := localnettest.Client(t, network, "bank2").Entries(ctx, client.Query{Limit: 1, Node: roster.Nodes[0].Name}); err != nil {
				t.Error(err)
			}
		})
	}
}
