package node_test

import (
	"os"
	"testing"

	"tidewater.example/tidewater/internal/lab/localnet"
	"tidewater.example/tidewater/internal/lab/localnet/localnettest"
)

// Without their logs n1 and n2 fall back to the first set of voters, of which n4 has left.
func TestAMajorityLosesItsLogsBackPastAChangeOfVoters(t *testing.T) {
	network := localnettest.Start(t, localnet.Options{Nodes: 4, Members: 4})
	w := &ward{Network: network, t: t, writer: localnettest.Client(t, network, network.Members()[0]), saved: map[uint64][]byte{}}
	retire(t, network, "n4")
	awaitNode(t, network, safeToStop)
	must(t, w.Stop("n4"), os.RemoveAll(w.NodeDir("n4")), w.Kill("n1"))
	w.write(1, 0) // So n3 has all that n1 had.
	w.must(w.Kill("n2"))
	w.remove("n1", "ledger/*.log")
	w.remove("n2", "ledger/*.log")
	w.must(w.Start("n1", "n2"))
	w.checkWhole()
}
