package node_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidewater.example/tidewater/internal/lab/known"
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
	known.Bug(t, "read-only-disk-called-running", func() error {
		dir := network.NodeDir("n1")
		if err := os.Mkdir(filepath.Join(dir, nodedir.LockFile), 0o700); err != nil {
			return err
		}
		switch said := fmt.Sprint(node.Run(patient(t), dir, node.Options{})); {
		case !strings.Contains(said, nodedir.LockFile):
			return errors.New("the start does not name the lock: " + said)
		case strings.Contains(said, "seems to be running"):
			return known.Symptom("%s", said)
		}
		return nil
	})
}
