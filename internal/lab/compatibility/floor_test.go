package compatibility

import (
	"slices"
	"strings"
	"testing"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/internal/lab/effort"
)

// This is the upgrade with a pause, as docs/upgrading.md gives it, with both mistakes that an operator can make on the way.
func TestANetworkOlderThan050IsRefusedAsPeersAndUpgradesWithAPause(t *testing.T) {
	effort.Long(t)
	for _, release := range []string{"0.1.0", "0.2.0", "0.3.0", "0.4.0"} {
		t.Run(release, func(t *testing.T) {
			t.Parallel()
			old := earlier(t, release)
			n := revive(t, "testdata/networks/"+release+".tar.gz", "")
			n.startAll(old)
			n.checkWaitsForTheVote("n1", old)

			n.checkRefusesWrite(n.binary, "upgrade the nodes first")

			n.accept(old)
			check(t, n.Stop("n1"))
			since := len(n.log("n1"))
			check(t, n.Start("n1"))
			for _, peer := range []string{"n2", "n3"} {
				n.awaitLog("n1", since, "peer="+peer+` reason="its release is too old`, "peer="+peer+` reason="it refuses the handshake`)
			}
			n.runOn(old, "record put beside refused --as net/members/insurer1")
			if log := n.log("n1")[since:]; !strings.Contains(log, "stop all such nodes, and start them on this release") || strings.Contains(log, "link up") {
				t.Fatalf("beside nodes of %s, the log has:\n%s", release, log)
			}

			check(t, n.Down())
			n.startAll(n.binary)
			n.run("record get beside --as net/members/insurer1")
			if release == "0.4.0" { // Earlier clients promise nothing, like any other program that speaks the protocol.
				n.checkRefusesWrite(old, "upgrade this program")
			}
			n.raise()
			n.checkOldReceipts()
		})
	}
}

// checkRefusesWrite expects a program's write to fail with some advice, and to leave nothing.
func (n revived) checkRefusesWrite(binary, advice string) {
	n.t.Helper()
	output, err := n.command(binary, "record put unsaved yes --timeout 3s --as net/members/bank1").CombinedOutput()
	if err == nil || !strings.Contains(string(output), advice) {
		n.t.Errorf("the write gives %v: %s", err, output)
	}
	if output, err := n.command(binary, "record get unsaved --as net/members/bank1").CombinedOutput(); err == nil {
		n.t.Errorf("the write is saved: %s", output)
	}
}

// checkWaitsForTheVote starts a node of a running network on this build too soon, and then on the old release again.
func (n revived) checkWaitsForTheVote(node, old string) {
	check(n.t, n.Stop(node))
	before := n.stored(node)
	if n.restart(node, n.binary) != waits {
		n.t.Fatal("the node does not wait for the vote")
	}
	must(n.Await(n.ctx, func(s *client.Status) bool {
		return slices.ContainsFunc(s.Nodes, func(s client.NodeStatus) bool { return strings.Contains(s.Trouble, "propose code --add "+n.code) })
	}))
	check(n.t, n.Stop(node))
	n.checkUntouched(node, before)
	n.startAll(old)
}
