package node_test

import (
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"tidewater.example/tidewater/internal/lab/localnet"
	"tidewater.example/tidewater/internal/lab/localnet/localnettest"
)

func contentsUnder(t *testing.T, dirs ...string) map[string]string {
	contents := map[string]string{}
	for _, dir := range dirs {
		must(t, filepath.WalkDir(dir, func(path string, file fs.DirEntry, err error) error {
			if err != nil || file.IsDir() {
				return err
			}
			data, err := os.ReadFile(path)
			contents[path] = string(data)
			return err
		}))
	}
	return contents
}

func TestAReleaseThatIsStartedTooSoonSaysSoAndChangesNothing(t *testing.T) {
	network, early := localnettest.Start(t, localnet.Options{Nodes: 3}), localnettest.Release(t, "9.9.9")
	must(t, network.AwaitConfirmed(patient(t), network.Nodes()...), network.Stop("n3"))
	counters, err := filepath.Glob(filepath.Join(network.Dir, "platform", "n3.*.counter"))
	if must(t, err); len(counters) == 0 {
		t.Fatal("n3 has no counter")
	}
	stored := func() map[string]string { return contentsUnder(t, network.DataDir("n3"), counters[0]) }
	before := stored()

	said, err := exec.Command(early, "node", "fill", network.NodeDir("n3"), "--from", t.TempDir()).CombinedOutput()
	if err == nil || !strings.Contains(string(said), "stays closed") {
		t.Errorf("node fill says %s (%v)", said, err)
	}
	must(t, network.StartBinary("n3", early))
	statusSays(t, network, 0, "One more failure would stop writes", "node n3 waits: as far as it knows, the members have not accepted release 9.9.9")
	showsCause(t, network, "n3", "not-admitted")
	if must(t, network.Stop("n3")); !maps.Equal(before, stored()) {
		t.Error("the node has changed its data or its counter")
	}
	must(t, network.Start("n3"), network.AwaitConfirmed(patient(t), "n3"))
}
