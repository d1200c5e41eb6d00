package node_test

import (
	"bytes"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/lab/localnet"
	"tidewater.example/tidewater/internal/lab/localnet/localnettest"
	"tidewater.example/tidewater/internal/node/peer"
)

func retire(t *testing.T, network *localnet.Network, name string) {
	t.Helper()
	_, err := network.Pass(patient(t), governance.Action{Nodes: governance.NodeChange{Retire: []string{name}}})
	must(t, err)
}

func awaitNode(t *testing.T, network *localnet.Network, is func(client.NodeStatus) bool) {
	t.Helper()
	_, err := network.Await(patient(t), func(status *client.Status) bool { return slices.ContainsFunc(status.Nodes, is) })
	must(t, err)
}

func safeToStop(n client.NodeStatus) bool { return n.SafeToStop }

func keptFor(words string) func(client.NodeStatus) bool {
	return func(n client.NodeStatus) bool { return !n.SafeToStop && strings.Contains(n.Keep, words) }
}

// Release 0.2.0 could erase the key before it had saved the proof, and the node may hold the last copy of some entry.
func TestARetiredNodeThatLostItsProofAsksForItOrIsToldHowToStart(t *testing.T) {
	network := localnettest.Start(t, localnet.Options{Nodes: 4, Members: 4})
	retire(t, network, "n4")
	awaitNode(t, network, safeToStop)
	proof := func(node string) string { return filepath.Join(network.NodeDir(node), "directory.json") }
	must(t, network.Stop("n4"), os.Remove(proof("n4")), network.Start("n4"))
	awaitNode(t, network, safeToStop)

	eventually(t, func() error {
		register, err := peer.OpenRegister(network.Genesis, proof("n1"), slog.Default())
		if err == nil && !register.Retired("n4") {
			err = errors.New("n1 has not saved the retirement yet")
		}
		return err
	})
	must(t, network.Down(), os.Remove(proof("n4")))
	refusesToStart(t, network, "n4", "copy directory.json from another node")
	text, err := os.ReadFile(proof("n1"))
	must(t, err, os.WriteFile(proof("n4"), text, 0o600), network.Start("n4"), network.Up(patient(t)))
	awaitNode(t, network, safeToStop)
}

func TestARetireeKeepsItsKeyUntilItsProofIsOnDisk(t *testing.T) {
	network := localnettest.Start(t, localnet.Options{Nodes: 4, Members: 4})
	key, proof := filepath.Join(network.NodeDir("n4"), "signing.key"), filepath.Join(network.NodeDir("n4"), "directory.json")
	must(t, network.Stop("n4"), os.RemoveAll(proof), os.Mkdir(proof, 0o700), network.Start("n4")) // no file can take its place
	retire(t, network, "n4")
	awaitNode(t, network, keptFor("directory.json"))
	if text, err := os.ReadFile(key); !bytes.Contains(text, []byte("PRIVATE KEY")) {
		t.Fatalf("the key is gone, and the node could not start again (%v)", err)
	}
	must(t, os.Remove(proof))
	awaitNode(t, network, safeToStop)
	if !network.Retired("n4") {
		t.Error("it is called safe to switch off, but has its key or lacks its proof")
	}
}
