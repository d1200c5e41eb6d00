package audit_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/installed"
	"tidewater.example/tidewater/internal/lab/localnet"
	"tidewater.example/tidewater/internal/lab/localnet/localnettest"
	"tidewater.example/tidewater/internal/member/audit"
	"tidewater.example/tidewater/receipt"
)

// shell runs the real binary in a folder where net is a network's folder.
type shell struct {
	*testing.T
	dir string
}

func newShell(t *testing.T, network string) shell {
	s := shell{t, t.TempDir()}
	s.check(os.Symlink(network, s.path("net")))
	return s
}

func (s shell) check(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

func (s shell) path(name string) string { return filepath.Join(s.dir, name) }

func (s shell) read(name string) []byte {
	content, err := os.ReadFile(s.path(name))
	s.check(err)
	return content
}

func (s shell) write(name string, content []byte) {
	s.check(os.WriteFile(s.path(name), content, 0o644))
}

// copyParts replaces some folders of a network by those of another copy of it.
func (s shell) copyParts(from, to string, parts ...string) {
	for _, part := range parts {
		s.check(os.RemoveAll(filepath.Join(to, part)))
		s.check(os.CopyFS(filepath.Join(to, part), os.DirFS(filepath.Join(from, part))))
	}
}

func (s shell) command(line string) *exec.Cmd {
	line = strings.NewReplacer("$AS", "--as net/auditors/auditor1", "$GENESIS", "--genesis net/genesis.json").Replace(line)
	cmd := exec.Command(localnettest.Binary(s), strings.Fields(line)...)
	cmd.Dir, cmd.Env = s.dir, append(os.Environ(), "TIDEWATER_AS=")
	return cmd
}

// run checks a command's exit status and that it says each of some things, and returns all that it says.
func (s shell) run(status int, line string, says ...string) string {
	s.Helper()
	cmd := s.command(line)
	output, _ := cmd.CombinedOutput()
	ok := cmd.ProcessState.ExitCode() == status
	for _, text := range says {
		ok = ok && bytes.Contains(output, []byte(text))
	}
	if !ok {
		s.Fatalf("%s: want status %d and %q, got %d:\n%s", line, status, says, cmd.ProcessState.ExitCode(), output)
	}
	return string(output)
}

func TestAnAuditorFollowsALedgerThroughAChangeOfNodes(t *testing.T) {
	network := localnettest.Start(t, localnet.Options{Members: 6, Nodes: 3})
	s := newShell(t, network.Dir)
	s.check(os.Mkdir(s.path("receipts"), 0o755))
	s.write("bill.json", []byte(`{"transportDocumentReference":"TW-1","isToOrder":true,"weight":12}`))
	s.run(0, "bill issue --as net/members/shipper1 --file bill.json --number TW-1 --blank --holder bank1 --receipt receipts/issue.json")
	s.run(0, "export $AS --out ledger")
	s.run(0, "anchor $AS --out anchor.json")
	var watched bytes.Buffer
	monitor := s.command("monitor $AS --out watch --interval 20ms --json")
	monitor.Stdout = &watched
	s.check(monitor.Start())
	defer func() { _ = monitor.Process.Kill() }()

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	admission, err := network.AddNode("n4", "shipper1", "")
	s.check(err)
	s.check(network.Start("n4"))
	id, err := network.Pass(ctx, governance.Action{Nodes: governance.NodeChange{Add: []governance.Admission{admission}, Retire: []string{"n1"}}})
	s.check(err)
	s.check(network.AwaitApplied(ctx, id))
	s.run(0, "bill transfer shipper1/TW-1 --to bank2 --as net/members/bank1 --receipt receipts/transfer.json")

	s.run(3, "verify receipts/transfer.json $GENESIS --ledger ledger", "export again")
	s.run(0, "consistency receipts/transfer.json receipts/issue.json $AS")
	s.run(0, "anchor $AS --out anchor.json")
	s.run(2, "anchor $AS --out receipts/issue.json", "would be lost")
	s.run(0, "consistency receipts/issue.json anchor.json $AS --out proof.json")
	s.run(0, "monitor $AS --out once --once", "n4  consistent")
	s.run(2, "monitor $AS --out ledger --once", "is an export")
	s.run(2, "anchor $AS --out ledger/anchor.json", "is an export")
	s.check(os.Symlink("ledger/anchor.json", s.path("link.json")))
	s.run(2, "anchor $AS --out link.json", "is an export")
	s.check(errors.Join(os.Rename(s.path("ledger/anchor.json"), s.path("far.json")), os.Symlink("../far.json", s.path("ledger/anchor.json"))))
	s.run(2, "monitor $AS --out ledger --once", "is an export")
	s.run(2, "anchor $AS --out link.json", "is an export")
	s.check(os.Rename(s.path("ledger/tile"), s.path("away")))
	s.run(2, "monitor $AS --out ledger --once", "is an export")
	s.check(os.Rename(s.path("away"), s.path("ledger/tile")))
	s.check(os.Symlink("late-volume/anchor.json", s.path("late.json")))
	s.run(2, "anchor $AS --out late.json", "leads nowhere")
	s.run(0, "export $AS --out ledger --node n4")
	s.check(monitor.Process.Signal(syscall.SIGTERM))
	if err := monitor.Wait(); err != nil || !strings.Contains(watched.String(), `"fork":false`) {
		t.Fatalf("the monitor: %v, %s", err, &watched)
	}
	// A node that is cut off or has retired goes on answering, and cannot tell how far it is behind.
	s.check(network.Kill("n3", "n4"))
	s.run(3, "export $AS --out stale --timeout 2s")
	s.run(3, "anchor $AS --out stale.json --timeout 2s")
	s.run(0, "anchor $AS --out stale.json --node n2")
	s.check(network.Down())

	s.write("indented.json", []byte("{\n  \"weight\": 12.0,\n  \"isToOrder\": true,\n  \"transportDocumentReference\": \"TW-1\"\n}"))
	s.write("changed.json", bytes.Replace(s.read("bill.json"), []byte("12"), []byte("13"), 1))
	s.run(0, "verify receipts/issue.json $GENESIS --file indented.json", "shipper1", "past event", "No anchor", "Not checked against later history", "3 voters are an odd number")
	founding, err := installed.Founding(network.Genesis)
	s.check(err)
	if sets := client.StoredTrust(&client.Profile{Dir: network.Profile("auditor1")}, founding).Sets(); len(sets) != 2 {
		t.Errorf("verify would learn of %d node sets from the profile", len(sets))
	}
	s.run(1, "verify receipts/issue.json $GENESIS --file changed.json", "not the document")
	s.run(2, "verify receipts/issue.json $GENESIS --anchor anchor.json", "consistency proof")
	s.run(0, "verify receipts/issue.json $GENESIS --anchor anchor.json --proof proof.json --json", `"anchored":true`)
	s.run(0, "verify receipts $GENESIS --anchor anchor.json --ledger ledger", "2 of 2")
	s.run(0, "consistency receipts/issue.json anchor.json $GENESIS --proof proof.json")
	s.run(0, "consistency receipts/issue.json watch/anchor.json $GENESIS --ledger ledger")
	s.run(0, "audit ledger $GENESIS --anchor anchor.json --json", `"transitions":1`)
	s.run(3, "monitor $AS --out once --once --timeout 200ms", "no node could be checked")
	s.run(3, "monitor $AS --out once --once --timeout 200ms --node n4", "no node could be checked")
	s.run(2, "verify receipts/issue.json")
	s.run(2, "verify missing.json $GENESIS")

	var issue struct{ Position json.Number }
	s.check(json.Unmarshal(s.read("receipts/issue.json"), &issue))
	s.run(2, "receipt 0 $GENESIS --ledger ledger --receipt receipts/issue.json", "holds the salt")
	s.run(0, "receipt "+issue.Position.String()+" $GENESIS --ledger ledger --receipt receipts/issue.json")
	s.run(0, "verify receipts/issue.json $GENESIS --anchor anchor.json --file bill.json", "matches")

	whole := s.read("ledger/anchor.json")
	s.write("ledger/anchor.json", whole[:100])
	s.run(3, "audit ledger $GENESIS", "no finished export")
	s.run(3, "receipt 1 $GENESIS --ledger ledger", "no finished export")
	s.write("ledger/anchor.json", whole)

	s.write("receipts/moved.json", bytes.Replace(s.read("receipts/issue.json"), []byte(`"position": `), []byte(`"position": 1`), 1))
	s.run(1, "verify receipts $GENESIS", "moved.json is not valid", "2 of 3")
	bundles, err := filepath.Glob(s.path("ledger/tile/entries/000.p/*"))
	s.check(err)
	for _, path := range bundles {
		name := strings.TrimPrefix(path, s.dir)
		s.write(name, bytes.Replace(s.read(name), []byte("TW-1"), []byte("TW-2"), 1))
	}
	s.run(1, "audit ledger $GENESIS", "position "+issue.Position.String()+": the entry was changed")
	s.run(3, "verify receipts/issue.json $GENESIS --ledger ledger", "damaged")
	s.run(1, "verify receipts $GENESIS --ledger ledger", "moved.json is not valid", "no verdict")
}

// Restoring every node together with its platform counter is the one way to make honest nodes fork.
func TestTheMonitorProvesAForkOfRealNodes(t *testing.T) {
	network := localnettest.Create(t, localnet.Options{Members: 6, Nodes: 3})
	s := newShell(t, network.Dir)
	copyOver := func(from, to string) { s.copyParts(from, to, "nodes", "platform", "members", "auditors") }
	copyOver(network.Dir, s.path("backup"))
	s.check(network.Up(t.Context()))
	s.run(0, "record put key first --as net/members/bank1 --receipt r.json")
	kept, err := audit.ReadFile(s.path("r.json"), receipt.Parse)
	s.check(err)
	s.run(0, "monitor $AS --out watch --once")
	s.run(0, "receipt 0 $AS --receipt shared.json") // Both histories have this entry, but only the first has its certificate.
	shared, err := os.ReadFile(s.path("shared.json"))
	s.check(err)
	s.check(network.Down())

	copyOver(s.path("backup"), network.Dir)
	s.check(network.Start(network.Nodes()...))
	for range 10 {
		s.run(0, "record put key second --as net/members/bank1")
	}
	said := s.run(1, "monitor $AS --out watch --once", "has forked")
	s.run(1, fmt.Sprint("receipt ", kept.Position, " $AS --receipt r.json"), "has forked")
	if now, err := os.ReadFile(s.path("r.json")); err != nil || string(now) != string(kept.Marshal()) {
		t.Errorf("the renewal has replaced the receipt from before the fork: %v", err)
	}
	s.run(0, "export $AS --out second")
	for _, source := range []string{"$AS", "$GENESIS --ledger second"} {
		s.run(1, "receipt 0 --receipt shared.json "+source, "has forked", "Anyone can check this offline")
		if now, err := os.ReadFile(s.path("shared.json")); err != nil || string(now) != string(shared) {
			t.Errorf("the renewal with %s has replaced a certificate of the other history: %v", source, err)
		}
	}
	s.check(network.Down())
	s.run(1, regexp.MustCompile(`consistency \S+ \S+`).FindString(said)+" $GENESIS --json", `"fork":true`)
}
