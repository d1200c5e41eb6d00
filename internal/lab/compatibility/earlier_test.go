package compatibility

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"

	"tidewater.example/tidewater/internal/lab/effort"
)

// commits are those of the past releases.
var commits = map[string]string{"0.1.0": "89f8e56", "0.2.0": "ed60c38", "0.3.0": "37537ab", "0.4.0": "ca586779"}

var (
	builds   sync.Map // of release to func() error
	buildDir string
)

func TestMain(m *testing.M) {
	buildDir = must(os.MkdirTemp("", "tidewater-releases-"))
	defer os.RemoveAll(buildDir)
	m.Run()
}

// earlier builds the tidewater of a past release from the repository's history. Without that, it skips the test.
func earlier(t *testing.T, release string) string {
	t.Helper()
	if exec.Command("git", "cat-file", "-e", commits[release]+"^{commit}").Run() != nil {
		effort.Lack(t, "commit "+commits[release]+", which is release "+release)
	}
	dir := filepath.Join(buildDir, release)
	build, _ := builds.LoadOrStore(release, sync.OnceValue(func() error {
		// With -trimpath the build cache serves any folder.
		command := exec.Command("sh", "-ec", `mkdir "$1"; git -C ../../.. archive "$0" | tar -x -C "$1"
			CGO_ENABLED=0 go -C "$1" build -race=false -trimpath -buildvcs=false ./cmd/tidewater`, commits[release], dir)
		if output, err := command.CombinedOutput(); err != nil {
			return fmt.Errorf("building release %s: %w\n%s", release, err, output)
		}
		return nil
	}))
	check(t, build.(func() error)())
	return filepath.Join(dir, "tidewater")
}
