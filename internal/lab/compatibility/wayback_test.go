package compatibility

import (
	"context"
	"crypto/sha256"
	"errors"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/lab/localnet/localnettest"
)

// next is a code version that no stored network has accepted.
const next = "next"

var acceptNext = governance.Action{Code: governance.CodeChange{Accept: []governance.Code{{Version: next, Apply: governance.MaxApplyVersion}}}}

// awaitLog waits until a node has logged one of the texts since its log had so many bytes.
func (n revived) awaitLog(ctx context.Context, node string, since int, texts ...string) {
	n.t.Helper()
	for ; ; time.Sleep(5 * time.Millisecond) {
		log := n.log(node)[since:]
		for _, text := range texts {
			if strings.Contains(log, text) {
				return
			}
		}
		check(n.t, errors.Join(ctx.Err(), n.Crashed(node)))
	}
}

func (n revived) log(node string) string {
	log, _ := os.ReadFile(n.LogPath(node)) // a node that never ran has none
	return string(log)
}

// needed returns a digest of each file that release 0.1.0 needs of a node.
func (n revived) needed(node string) map[string][sha256.Size]byte {
	files := map[string][sha256.Size]byte{}
	for _, root := range []string{n.DataDir(node), filepath.Join(n.dir, "net", "platform", node+".counter")} {
		check(n.t, filepath.WalkDir(root, func(path string, d fs.DirEntry, err error) error {
			if err == nil && !d.IsDir() {
				files[path] = sha256.Sum256(must(os.ReadFile(path)))
			}
			return err
		}))
	}
	return files
}

func TestAReleaseThatIsNotAcceptedLeavesAFolderOf010AloneUntilItIs(t *testing.T) {
	unaccepted := localnettest.Release(t, next)
	n := reviveInPlace(t)
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	before := n.needed("n1")
	check(t, errors.Join(n.Start("n2", "n3"), n.AwaitConfirmed(ctx, "n2", "n3")))
	n.run("export --as net/auditors/auditor1 --out export")
	output, err := exec.Command(unaccepted, "node", "fill", n.NodeDir("n1"), "--from", filepath.Join(n.dir, "export")).CombinedOutput()
	if err == nil || !strings.Contains(string(output), "0.1.0 still needs") {
		t.Errorf("a fill gives %v: %s", err, output)
	}
	check(t, n.StartBinary("n1", unaccepted))
	n.awaitLog(ctx, "n1", 0, "not-admitted")
	if !maps.Equal(n.needed("n1"), before) {
		t.Error("the node has changed files that the release before needs")
	}
	check(t, n.AwaitApplied(ctx, must(n.Pass(ctx, acceptNext))))
	check(t, n.AwaitConfirmed(ctx, n.Nodes()...))
}
