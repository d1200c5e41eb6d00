package node

import (
	"context"
	"net"
	"testing"

	"tidewater.example/tidewater/internal/lab/localnet"
	"tidewater.example/tidewater/internal/node/deathwatch"
)

// A node opens its port again straight after it has stood by, which may have been for no time at all.
func TestThePortIsFreeOnceAcceptReturns(t *testing.T) {
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	network, err := localnet.At(t.TempDir(), localnet.Options{})
	must(err)
	defer network.Close()
	address, err := network.FreeAddress()
	must(err)
	watch, err := deathwatch.Start(func(error) {})
	must(err)
	defer watch.Stop()

	s := &session{node: &node{watch: watch}}
	for turn := range 200 {
		listener, err := net.Listen("tcp", address)
		must(err)
		ctx, cancel := context.WithCancel(t.Context())
		if turn%2 == 0 {
			cancel()
		}
		go cancel()
		s.accept(ctx, listener)
	}
}
