package nodedir_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidewater.example/tidewater/internal/node/nodedir"
	"tidewater.example/tidewater/internal/node/platform"
)

func create(t *testing.T) *nodedir.Node {
	n, err := nodedir.Create(filepath.Join(t.TempDir(), "n1"), nodedir.Settings{Name: "n1", Owner: "bank1", Listen: ":7400", Platform: "../platform"})
	if err != nil {
		t.Fatal(err)
	}
	return n
}

func TestANodeKeepsItsIdentityWhenItsKeyIsErased(t *testing.T) {
	n := create(t)
	host, err := platform.OpenOrCreate(n.Settings.Platform)
	if err != nil || host.Dir != filepath.Join(filepath.Dir(n.Dir), "platform") {
		t.Fatal(host, err)
	}
	for range 2 {
		if err := n.EraseSigningKey(); err != nil {
			t.Fatal(err)
		}
	}
	after, err := nodedir.LoadIdentity(n.Dir)
	if left, _ := filepath.Glob(filepath.Join(n.Dir, "signing*")); err != nil || after.SigningKey != nil || left != nil {
		t.Fatalf("the key is still there, in %v: %v", left, err)
	}
	if host.Report(after, 3) != host.Report(n, 3) {
		t.Fatal("its report changed")
	}
	if _, err := nodedir.Create(n.Dir, n.Settings); err == nil {
		t.Fatal("a second node was made in its folder")
	}
}

func TestAMisspeltSettingIsNamed(t *testing.T) {
	n := create(t)
	path := filepath.Join(n.Dir, "node.json")
	text, _ := os.ReadFile(path)
	if err := os.WriteFile(path, []byte(strings.Replace(string(text), `"listen"`, `"treads": 4, "listen"`, 1)), 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := nodedir.LoadIdentity(n.Dir); err == nil || !strings.Contains(err.Error(), `"/treads" is not a known field`) {
		t.Fatal(err)
	}
}

func TestSettingsThatCannotWorkAreNamed(t *testing.T) {
	for _, c := range []struct {
		listen, metrics string
		threads         int
		cause           string
	}{
		{":7400", "127.0.0.1:7400", 0, "port"}, {"10.0.0.1:7400", "[::]:7400", 0, "port"}, {"10.0.0.1:7400", "10.0.0.1:7400", 0, "port"},
		{":7400", "", 100000, "threads"}, {"10.0.0.1:7400", "127.0.0.1:7400", 64, ""}, {":0", ":0", 0, ""},
	} {
		err := nodedir.Settings{Name: "n1", Owner: "bank1", Platform: "p", Listen: c.listen, Metrics: c.metrics, Threads: c.threads}.Check()
		if (err == nil) != (c.cause == "") || err != nil && !strings.Contains(err.Error(), c.cause) {
			t.Errorf("%+v gives %v", c, err)
		}
	}
}
