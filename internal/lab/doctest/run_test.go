//go:build unix

package doctest

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/lab/effort"
	"tidewater.example/tidewater/internal/lab/localnet/localnettest"
	"tidewater.example/tidewater/internal/lab/softhsm"
)

// runnablePages are those that a reader can follow on one machine in seconds. The other pages' blocks are
// benchmarks and long test runs, of which only the flags are checked.
var runnablePages = []string{
	"docs/recovery.md",
	"README.md",
	"docs/auditing.md",
	"docs/back-office.md",
	"docs/bucket.md",
	"docs/controls.md", "docs/sign-in.md",
	"docs/documents.md",
	"docs/dossiers.md",
	"docs/founding.md",
	"docs/gateway.md",
	"docs/governance.md",
	"docs/history.md",
	"docs/keys.md",
	"docs/operations.md",
	"docs/sealing.md",
	"docs/trade.md",
	"docs/tutorial.md",
}

// firstPages are those that a new user follows. A plain 'go test' runs only these.
var firstPages = []string{"README.md", "docs/tutorial.md", "docs/founding.md", "docs/trade.md"}

// prelude stands in for what a page does to build or test the checkout: scripts/check-release tries that for real.
const prelude = `set -euo pipefail
go() {
	case "$*" in
	"install ./cmd/tidewater"* | "test "*) ;;
	"run ./cmd/tidewater "*) tidewater "${@:3}" ;;
	*) command go "$@" ;;
	esac
}
set -x
`

func TestShellBlocksRun(t *testing.T) {
	effort.Medium(t)
	for _, name := range runnablePages {
		t.Run(name, func(t *testing.T) {
			if !slices.Contains(firstPages, name) {
				effort.Long(t)
			}
			t.Parallel()
			page := readFile(t, name)
			commands := script(page)
			if commands == "" {
				t.Fatal("the page has nothing to run")
			}
			folder := newFolder(t)
			for _, b := range blocks(page) {
				if b.language == "go" && strings.HasPrefix(b.text, "package main\n") {
					writeProgram(t, folder, b.text)
				}
			}
			runScript(t, folder, commands)
		})
	}
}

// The reference pages show statements alone, so this gives them a program to stand in.
func TestGoFragmentsRunInAnotherModule(t *testing.T) {
	effort.Long(t)
	var fragment string
	for _, b := range blocks(readFile(t, "docs/sdk.md")) {
		if b.language == "go" && fragment == "" {
			fragment = b.text
		}
	}
	folder := newFolder(t)
	writeProgram(t, folder, strings.Replace(readFile(t, "internal/lab/doctest/testdata/fragment.go"), "\t// FRAGMENT\n", fragment, 1))
	runScript(t, folder, `cp samples/bill.json .
tidewater up --nodes 3
cd app
go mod init example.com/app
go mod edit -require tidewater.example/tidewater@v0.0.0 -replace tidewater.example/tidewater="$CHECKOUT"
cp "$CHECKOUT/go.sum" .
go build -mod=mod
cd ..
app/app
tidewater verify r.json --genesis net/genesis.json --file bill.json`)
}

func newFolder(t *testing.T) string {
	t.Helper()
	folder := t.TempDir()
	if err := os.CopyFS(filepath.Join(folder, "samples"), os.DirFS(filepath.Join(checkout, "samples"))); err != nil {
		t.Fatal(err)
	}
	return folder
}

func writeProgram(t *testing.T, folder, source string) {
	t.Helper()
	if err := os.Mkdir(filepath.Join(folder, "app"), 0o700); err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(filepath.Join(folder, "app", "main.go"), []byte(source), 0o600); err != nil {
		t.Fatal(err)
	}
}

// runScript runs commands in folder, and afterwards stops the network and all else that they started.
func runScript(t *testing.T, folder, commands string) {
	t.Helper()
	for _, tool := range append(regexp.MustCompile(`\b(curl|jq|ps)\b`).FindAllString(commands, -1), "bash") {
		if _, err := exec.LookPath(tool); err != nil {
			effort.Lack(t, tool)
		}
	}
	if strings.Contains(commands, "softhsm2-util") {
		softhsm.Need(t)
	}
	binary := localnettest.Binary(t)
	root, err := filepath.Abs(checkout)
	if err != nil {
		t.Fatal(err)
	}
	environment := append(os.Environ(), "TIDEWATER_AS=", "CHECKOUT="+root, "PATH="+filepath.Dir(binary)+":"+os.Getenv("PATH"))
	if strings.Contains(commands, "$NEXT_RELEASE") {
		environment = append(environment, "NEXT_RELEASE="+localnettest.Release(t, "0.7.0"))
	}

	localnettest.TakeTurnByDefault(t)

	// A file, since a program left in the background would hold a pipe open.
	transcript, err := os.Create(filepath.Join(t.TempDir(), "transcript"))
	if err != nil {
		t.Fatal(err)
	}
	defer transcript.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	shell := exec.CommandContext(ctx, "bash", "-c", prelude+commands)
	shell.Dir, shell.Env, shell.Stdout, shell.Stderr = folder, environment, transcript, transcript
	shell.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	if err := shell.Start(); err != nil {
		t.Fatal(err)
	}
	failure := shell.Wait()
	_ = syscall.Kill(-shell.Process.Pid, syscall.SIGKILL)                         // the group may be empty by now
	_ = exec.Command(binary, "down", "--dir", filepath.Join(folder, "net")).Run() // there may be no network

	output, err := os.ReadFile(transcript.Name())
	if err != nil {
		t.Fatal(err)
	}
	t.Logf("%s", output)
	if failure != nil {
		t.Errorf("the last command above failed: %v", failure)
	}
}
