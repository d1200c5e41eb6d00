package localnettest

import (
	"crypto/sha256"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"tidewater.example/tidewater/internal/lab/effort"
)

const module = "tidewater.example/tidewater"

// Binary returns the path of a tidewater built from this checkout. GOFLAGS=-race reaches the build. A full run builds
// it as releases are, without cgo or paths. Any other run keeps the setting of its tests, which saves compiling most packages again.
func Binary(t testing.TB) string {
	t.Helper()
	return Release(t, "")
}

// target is what to build. An empty code keeps the source's code version.
type target struct {
	program, code string
	ageless       bool
}

var builds sync.Map // of target to func() (string, error)

// Release is Binary with another code version.
func Release(t testing.TB, code string) string {
	t.Helper()
	return built(t, target{program: "tidewater", code: code})
}

// Signer returns the path of a tidewater-pkcs11, beside Binary. It needs cgo.
func Signer(t testing.TB) string {
	t.Helper()
	return built(t, target{program: "tidewater-pkcs11"})
}

func built(t testing.TB, b target) string {
	t.Helper()
	effort.Medium(t)
	once, _ := builds.LoadOrStore(b, sync.OnceValues(func() (string, error) { return build(b) }))
	path, err := once.(func() (string, error))()
	if err != nil {
		t.Fatalf("building %s: %v", b.program, err)
	}
	return path
}

// build keeps one binary for each checkout and version, which go build leaves alone if it is current.
// So the tests of several packages share one link step, and no run leaves a copy behind.
func build(b target) (string, error) {
	root, err := checkout()
	if err != nil {
		return "", err
	}
	// Go's test cache watches only what a test opens, and a change to any source must invalidate it.
	_ = filepath.WalkDir(root, func(_ string, d fs.DirEntry, err error) error {
		if err == nil && d.IsDir() && (d.Name() == ".git" || d.Name() == "node_modules") {
			return filepath.SkipDir
		}
		return nil
	})
	dir, err := scratchDir(fmt.Sprintln(b.code, b.ageless, os.Getenv("GOFLAGS"), effort.Full()))
	if err != nil {
		return "", err
	}
	building, err := lock(filepath.Join(dir, "lock"), 0)
	if err != nil {
		return "", err
	}
	defer building.Close()
	path := filepath.Join(dir, b.program)
	args := []string{"build", "-buildvcs=false", "-o", path}
	if b.code != "" {
		args = append(args, "-ldflags", "-X "+module+"/internal/version.Code="+b.code)
	}
	if b.ageless {
		flag, err := AgelessFlag(root, dir)
		if err != nil {
			return "", err
		}
		args = append(args, flag)
	}
	environment := os.Environ()
	if b.program == "tidewater" && effort.Full() && !strings.Contains(os.Getenv("GOFLAGS"), "-race") { // which needs cgo
		args, environment = append(args, "-trimpath"), append(environment, "CGO_ENABLED=0")
	}
	cmd := exec.Command("go", append(args, module+"/cmd/"+b.program)...)
	cmd.Env = environment
	if output, err := cmd.CombinedOutput(); err != nil {
		return "", fmt.Errorf("%w\n%s", err, output)
	}
	return path, nil
}

// checkout returns the module's folder.
var checkout = sync.OnceValues(func() (string, error) {
	output, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}", module).Output()
	if err != nil {
		return "", fmt.Errorf("finding the module: %w", err)
	}
	return strings.TrimSpace(string(output)), nil
})

// scratchDir returns the folder that all tests of this user and checkout share for one purpose.
func scratchDir(purpose string) (string, error) {
	root, err := checkout()
	if err != nil {
		return "", err
	}
	hash := sha256.Sum256([]byte(root + "\n" + purpose))
	dir := filepath.Join(os.TempDir(), fmt.Sprintf("tidewater-test-%d-%x", os.Getuid(), hash[:8]))
	return dir, os.MkdirAll(dir, 0o700)
}
