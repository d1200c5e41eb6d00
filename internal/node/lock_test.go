package node_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidewater.example/tidewater/internal/lab/localnet"
	"tidewater.example/tidewater/internal/node"
	"tidewater.example/tidewater/internal/node/nodedir"
)

// A folder in the lock's place stands in for a read-only disk, which takes a mount. On both, the file cannot be opened for writing.
func TestANodeThatCannotOpenItsLock(t *testing.T) {
	network, err := localnet.Create(filepath.Join(t.TempDir(), "net"), localnet.Options{Nodes: 3, Members: 3})
	if err != nil {
		t.Fatal(err)
	}
	defer network.Close()
	dir := network.NodeDir("n1")
	if err := os.Mkdir(filepath.Join(dir, nodedir.LockFile), 0o700); err != nil {
		t.Fatal(err)
	}
	_, filling := node.Fill(patient(t), dir, t.TempDir())
	for _, err := range []error{node.Run(patient(t), dir, node.Options{}), filling} {
		if said := fmt.Sprint(err); !strings.Contains(said, nodedir.LockFile) || strings.Contains(said, "seems to be running") {
			t.Errorf("it says: %s", said)
		}
	}
}
