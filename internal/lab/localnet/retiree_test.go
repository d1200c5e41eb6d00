package localnet_test

import (
	"testing"

	"tidewater.example/tidewater/internal/lab/localnet"
	"tidewater.example/tidewater/internal/lab/localnet/localnettest"
)

func TestUpLeavesOffANodeThatWasRetiredWhileDown(t *testing.T) {
	network := localnettest.Start(t, localnet.Options{Nodes: 3})
	check(t, network.Kill("n3"))
	enact(t, network, nodes(startNew(t, network, 4, "bank3"), "n3"))
	check(t, network.Down())
	check(t, network.Up(within(t)))
	if network.Running("n3") || !network.Running("n4") {
		t.Errorf("n3 runs: %v, n4 runs: %v", network.Running("n3"), network.Running("n4"))
	}
}
