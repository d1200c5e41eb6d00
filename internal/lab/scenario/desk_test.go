package scenario

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/internal/lab/localnet"
	"tidewater.example/tidewater/internal/lab/localnet/localnettest"
	"tidewater.example/tidewater/trade"
)

var (
	ownSamples       = must(filepath.Abs("../../../samples"))
	publishedSamples = must(filepath.Abs("../../../../shared/samples"))
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// desk is a network, and a folder from which people run commands on it.
type desk struct {
	*testing.T
	*localnet.Network
	folder string
	env    []string // more for its commands
	// profiles, if set, is a folder with the members' profiles, in place of the network's own.
	profiles string
}

func newDesk(t *testing.T) *desk { return newDeskOn(t, localnet.Options{Nodes: 3}) }

func newDeskOn(t *testing.T, options localnet.Options) *desk {
	d := &desk{T: t, Network: localnettest.Start(t, options), folder: t.TempDir()}
	if err := os.Symlink(ownSamples, d.path("samples")); err != nil {
		t.Fatal(err)
	}
	return d
}

func (d *desk) path(name string) string { return filepath.Join(d.folder, name) }

func (d *desk) write(name, content string) {
	if err := os.MkdirAll(filepath.Dir(d.path(name)), 0o700); err != nil {
		d.Fatal(err)
	}
	if err := os.WriteFile(d.path(name), []byte(content), 0o600); err != nil {
		d.Fatal(err)
	}
}

func (d *desk) read(name string) string { return string(must(os.ReadFile(d.path(name)))) }

func (d *desk) Profile(member string) string {
	if d.profiles != "" {
		return filepath.Join(d.profiles, member)
	}
	return d.Network.Profile(member)
}

func (d *desk) client(member string) *client.Client {
	if d.profiles == "" || member == "auditor1" {
		return localnettest.Client(d.T, d.Network, member)
	}
	c := must(client.Open(d.Profile(member), client.Options{Timeout: time.Minute}))
	d.Cleanup(func() { _ = c.Close() })
	return c
}

func (d *desk) leader() string { return must(d.client("auditor1").AwaitLeader(d.Context())) }

// command returns a line for the shell, in which tidewater acts as a member.
func (d *desk) command(member, line string) *exec.Cmd {
	cmd := exec.CommandContext(d.Context(), "bash", "-c", line)
	cmd.Dir = d.folder
	cmd.Env = append(os.Environ(), "TIDEWATER_AS="+d.Profile(member), "PATH="+filepath.Dir(localnettest.Binary(d.T))+":"+os.Getenv("PATH"))
	cmd.Env = append(cmd.Env, d.env...)
	return cmd
}

// shell runs a line, requires its exit status and that it prints each of wants, and returns its standard output.
func (d *desk) shell(member, line string, status int, wants ...string) string {
	d.Helper()
	var stdout, stderr bytes.Buffer
	cmd := d.command(member, line)
	cmd.Stdout, cmd.Stderr = &stdout, &stderr
	err := cmd.Run()
	all := stdout.String() + stderr.String()
	if cmd.ProcessState.ExitCode() != status {
		d.Fatalf("%s: %s: got %v, want exit status %d:\n%s", member, line, err, status, all)
	}
	for _, want := range wants {
		if !strings.Contains(all, want) {
			d.Fatalf("%s: %s: the output lacks %q:\n%s", member, line, want, all)
		}
	}
	return stdout.String()
}

// script runs lines of the form "MEMBER STATUS ARGUMENTS => WANT; WANT".
func (d *desk) script(text string) {
	d.Helper()
	for line := range strings.Lines(strings.TrimSpace(text)) {
		call, wants, _ := strings.Cut(strings.TrimSpace(line), " => ")
		words := strings.Fields(call)
		d.shell(words[0], "tidewater "+strings.Join(words[2:], " "), int(words[1][0]-'0'), strings.Split(wants, "; ")...)
	}
}

// answer holds the fields of --json that these tests read.
type answer struct {
	Position, Version uint64
	Duplicate         any
	Repeat, Value     string
	State, Holder     string
	Proposal          string
	Saved, Refused    int
	Results, Items    []map[string]any
	Next              any
	Events            any
}

func (d *desk) json(member, arguments string, status int) (a answer) {
	d.Helper()
	output := d.shell(member, "tidewater --json "+arguments, status)
	if err := json.Unmarshal([]byte(output), &a); err != nil {
		d.Fatalf("%s: %v in %s", arguments, err, output)
	}
	return a
}

func (d *desk) equal(what string, got, want any) {
	d.Helper()
	if fmt.Sprint(got) != fmt.Sprint(want) {
		d.Fatalf("%s: got %v, want %v", what, got, want)
	}
}

func party(text string) trade.Party { return must(trade.ParseParty(text)) }
