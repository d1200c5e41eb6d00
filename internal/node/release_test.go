package node_test

import (
	"crypto/tls"
	"testing"

	"tidewater.example/tidewater/internal/lab/localnet"
	"tidewater.example/tidewater/internal/lab/localnet/localnettest"
	"tidewater.example/tidewater/internal/transport"
	"tidewater.example/tidewater/sig"
)

// amongOldNodes returns a network whose n2 and n3 run a release that cannot link to this one.
func amongOldNodes(t *testing.T) *localnet.Network {
	network := localnettest.Create(t, localnet.Options{Nodes: 3})
	config := transport.ServerConfig(sig.GenerateKey())
	config.NextProtos = []string{"tidewater-peer/1"} // as release 0.1.0 answers
	for _, name := range []string{"n2", "n3"} {
		listener, err := tls.Listen("tcp", network.Address(name), config)
		must(t, err)
		t.Cleanup(func() { _ = listener.Close() })
		go func() {
			for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
				_ = conn.(*tls.Conn).HandshakeContext(t.Context()) // it fails, and tells the caller why
				_ = conn.Close()
			}
		}()
	}
	return network
}

func TestANodeAmongPeersThatAreTooOldNamesTheUpgradeStep(t *testing.T) {
	network := amongOldNodes(t)
	must(t, network.Start("n1"))
	statusSays(t, network, 3, "it has no link to n2, n3 (it refuses the handshake", "stop all such nodes, and start them on this release")
}
