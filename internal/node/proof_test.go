package node_test

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/lab/localnet"
	"tidewater.example/tidewater/internal/lab/localnet/localnettest"
	"tidewater.example/tidewater/internal/node/peer"
)

// A crash can come between erasing the key and saving the proof, and the node may hold the last copy of some entry.
func TestARetiredNodeThatLostItsProofIsToldHowToStart(t *testing.T) {
	network := localnettest.Start(t, localnet.Options{Nodes: 4, Members: 4})
	awaitSafe := func() {
		_, err := network.Await(patient(t), func(status *client.Status) bool {
			return slices.ContainsFunc(status.Nodes, func(n client.NodeStatus) bool { return n.SafeToStop })
		})
		must(t, err)
	}
	_, err := network.Pass(patient(t), governance.Action{Nodes: governance.NodeChange{Retire: []string{"n4"}}})
	must(t, err)
	awaitSafe()
	proof := func(node string) string { return filepath.Join(network.NodeDir(node), "directory.json") }
	must(t, network.Stop("n4"), os.Remove(proof("n4")))
	refusesToStart(t, network, "n4", "copy directory.json from another node")

	eventually(t, func() error {
		register, err := peer.OpenRegister(network.Genesis, proof("n1"), slog.Default())
		if err == nil && !register.Retired("n4") {
			err = errors.New("n1 has not saved the retirement yet")
		}
		return err
	})
	text, err := os.ReadFile(proof("n1"))
	must(t, err, os.WriteFile(proof("n4"), text, 0o600), network.Start("n4"))
	awaitSafe()
}
