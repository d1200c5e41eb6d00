package localnet_test

import (
	"testing"

	"tidewater.example/tidewater/internal/lab/localnet"
)

// Nothing listens at these addresses, as when a node is down. Without the tokens, about seven would collide.
func TestNetworksWithSeparateClaimsShareNoPort(t *testing.T) {
	taken := map[string]bool{}
	for _, temporary := range []string{t.TempDir(), t.TempDir()} {
		t.Setenv("TMPDIR", temporary)
		network := must(localnet.At(temporary, localnet.Options{}))(t)
		t.Cleanup(func() { check(t, network.Close()) })
		for range 200 {
			address := must(network.FreeAddress())(t)
			if taken[address] {
				t.Fatalf("%s was given out twice", address)
			}
			taken[address] = true
		}
	}
}
