package node_test

import (
	"testing"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/internal/lab/known"
	"tidewater.example/tidewater/internal/lab/localnet"
	"tidewater.example/tidewater/internal/lab/localnet/localnettest"
	"tidewater.example/tidewater/internal/transport"
	"tidewater.example/tidewater/sig"
)

// Each handshake costs the node a key exchange and a signature, and its link the answer.
func TestAnOutsiderGetsOnlySoManyHandshakes(t *testing.T) {
	network := localnettest.Start(t, localnet.Options{Nodes: 3})
	roster, err := localnettest.Client(t, network, "bank1").Roster(t.Context(), client.Read{})
	must(t, err)
	known.Bug(t, "outsiders-flood", func() error {
		const tries = 300
		outsider, began, served := sig.GenerateKey(), time.Now(), 0
		for range tries {
			if conn, _, err := transport.Dial(t.Context(), roster.Nodes[0].Address, transport.ClientProtocol, outsider); err == nil {
				served++
				_ = conn.Close()
			}
		}
		if served > tries/2 {
			return known.Symptom("the node made %d handshakes of %d with one outsider, in %v", served, tries, time.Since(began))
		}
		return nil
	})
}
