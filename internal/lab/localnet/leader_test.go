package localnet_test

import (
	"syscall"
	"testing"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/internal/lab/localnet"
	"tidewater.example/tidewater/internal/lab/localnet/localnettest"
	"tidewater.example/tidewater/internal/node/nodedir"
	"tidewater.example/tidewater/trade"
)

// askToGiveWay returns the next leader. It asks again while it waits, since an heir may not be fit yet.
func askToGiveWay(t *testing.T, network *localnet.Network, leader string) string {
	t.Helper()
	return must(network.Await(within(t), func(status *client.Status) bool {
		if status.Leader == leader {
			check(t, syscall.Kill(network.PID(leader), syscall.SIGUSR1))
		}
		return status.Leader != leader && status.Leader != ""
	}))(t).Leader
}

func TestALeaderPassesTheLeadOnASignalAndRunsOn(t *testing.T) {
	network := localnettest.Start(t, localnet.Options{Nodes: 3})
	writes := startLoad(t, network, "bank1")
	first := must(network.Leader(within(t)))(t)
	askToGiveWay(t, network, first)
	writes.awaitSaved()
	if !network.Running(first) {
		t.Errorf("%s has stopped", first)
	}
}

// It dials out, so it can lead, but no client can find it.
func TestALeaderAtAnUnlistedAddressHarmsNobody(t *testing.T) {
	network := localnettest.Start(t, localnet.Options{Nodes: 3})
	const moved = "n1"
	address := must(network.FreeAddress())(t)
	check(t, network.Stop(moved))
	check(t, nodedir.EditSettings(network.NodeDir(moved), func(s *nodedir.Settings) { s.Listen = address }))
	check(t, network.Start(moved))
	for leader := must(network.Leader(within(t)))(t); leader != moved; {
		leader = askToGiveWay(t, network, leader)
	}

	c := localnettest.Client(t, network, must(nodedir.LoadIdentity(network.NodeDir(moved)))(t).Settings.Owner)
	must(c.Write(within(t), trade.AppendRecord("hello", "hello", nil, false)))(t)
	must(c.Roster(within(t), linearizable))(t)
	if status := must(c.Status(within(t)))(t); status.Leader != moved || status.Margin != 1 {
		t.Errorf("the status names %q as the leader, with a margin of %d", status.Leader, status.Margin)
	}
	must(c.SetAddress(within(t), "move", moved, address))(t)
	check(t, network.AwaitConfirmed(within(t), moved))
}
