package compatibility

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"

	"tidewater.example/tidewater/internal/lab/effort"
	"tidewater.example/tidewater/internal/lab/localnet/localnettest"
)

// commits are those of the past releases.
var commits = map[string]string{"0.1.0": "89f8e56", "0.2.0": "ed60c38", "0.3.0": "37537ab", "0.4.0": "ca586779", "0.5.0": "01f8fcb3"}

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
	build, _ := builds.LoadOrStore(release, sync.OnceValue(func() error { return buildRelease(release, dir) }))
	check(t, build.(func() error)())
	return filepath.Join(dir, "tidewater")
}

// building makes the builds take turns. Side by side, each would compile the libraries that they share.
var building sync.Mutex

func buildRelease(release, dir string) error {
	building.Lock()
	defer building.Unlock()
	unpack := exec.Command("sh", "-ec", `mkdir "$1"; git -C ../../.. archive "$0" | tar -x -C "$1"`, commits[release], dir)
	if output, err := unpack.CombinedOutput(); err != nil {
		return fmt.Errorf("unpacking release %s: %w\n%s", release, err, output)
	}
	args := []string{"-C", dir, "build", "-race=false", "-trimpath", "-buildvcs=false"} // With -trimpath the build cache serves any folder.
	if waitsAfterOutages := release != "0.1.0"; waitsAfterOutages {
		flag, err := localnettest.AgelessFlag(dir, dir)
		if err != nil {
			return err
		}
		args = append(args, flag)
	}
	build := exec.Command("go", append(args, "./cmd/tidewater")...)
	build.Env = append(os.Environ(), "CGO_ENABLED=0")
	if output, err := build.CombinedOutput(); err != nil {
		return fmt.Errorf("building release %s: %w\n%s", release, err, output)
	}
	return nil
}
