package localnet_test

import (
	"os/exec"
	"slices"
	"strings"
	"testing"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/internal/lab/localnet"
	"tidewater.example/tidewater/internal/lab/localnet/localnettest"
	"tidewater.example/tidewater/trade"
)

func TestAMajorityThatShunsTheLeaderElectsAnother(t *testing.T) {
	network := localnettest.Start(t, localnet.Options{Nodes: 4})
	check(t, network.AwaitConfirmed(within(t), network.Nodes()...))
	leader := must(network.Leader(within(t)))(t)
	others := slices.DeleteFunc(network.Nodes(), func(name string) bool { return name == leader })
	shun := func(node, says string, args ...string) {
		t.Helper()
		said, _ := exec.Command(localnettest.Binary(t), append([]string{"node", "shun", "--node", network.NodeDir(node)}, args...)...).CombinedOutput()
		if !strings.Contains(string(said), says) {
			t.Fatalf("node shun %v says %s", args, said)
		}
	}
	shun(others[0], `knows no node "n9"`, "n9")
	shun(leader, "cannot shun itself", leader)
	for _, name := range others {
		shun(name, name+" shuns "+leader, leader)
	}
	must(network.Await(within(t), func(s *client.Status) bool {
		old := s.Nodes[slices.IndexFunc(s.Nodes, func(n client.NodeStatus) bool { return n.Name == leader })]
		return s.Leader != leader && s.Margin == 0 && !old.Signs
	}))(t)
	must(localnettest.Client(t, network, "bank1").Write(within(t), trade.AppendRecord("key", "ref", []byte("value"), false)))(t)

	for _, name := range others {
		shun(name, "no longer shuns", leader, "--undo")
	}
	must(network.Await(within(t), func(s *client.Status) bool { return s.Margin == 1 }))(t)
}
