package node_test

import (
	"context"
	"crypto/tls"
	"net"
	"os/exec"
	"testing"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/internal/lab/localnet"
	"tidewater.example/tidewater/internal/lab/localnet/localnettest"
	"tidewater.example/tidewater/internal/transport"
	"tidewater.example/tidewater/sig"
)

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
	secure := func(protocol string, key *sig.PrivateKey) (conn *tls.Conn, err error) {
		conn, _, err = transport.Dial(t.Context(), address, protocol, key)
		return conn, err
	}
	for name, dial := range map[string]func() (net.Conn, error){
		"no handshake": func() (net.Conn, error) { return new(net.Dialer).DialContext(t.Context(), "tcp", address) },
		"no greeting":  func() (net.Conn, error) { return secure(transport.PeerProtocol, outsider) },
	} {
		t.Run(name, func(t *testing.T) {
			for range 300 {
				if conn, err := dial(); err == nil {
					t.Cleanup(func() { _ = conn.Close() })
				}
			}
			conn, err := secure(transport.ClientProtocol, member.Profile().WriterKey)
			if err != nil {
				t.Fatalf("a member is kept out: %v", err)
			}
			_ = conn.Close()
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			if _, err := localnettest.Client(t, network, "bank2").Entries(ctx, client.Query{Limit: 1, Node: roster.Nodes[0].Name}); err != nil {
				t.Error(err)
			}
		})
	}
}
