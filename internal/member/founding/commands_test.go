package founding_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/lab/localnet"
	"tidewater.example/tidewater/internal/lab/localnet/localnettest"
	"tidewater.example/tidewater/internal/node/platform"
	"tidewater.example/tidewater/internal/version"
	"tidewater.example/tidewater/sig"
)

// shell runs the real program in one folder.
type shell struct {
	t   *testing.T
	dir string
}

// run splits a command at spaces, and checks its exit status and that its output has some words.
func (s shell) run(status int, words, format string, args ...any) (stdout string) {
	s.t.Helper()
	line := fmt.Sprintf(format, args...)
	cmd := exec.CommandContext(s.t.Context(), localnettest.Binary(s.t), append(strings.Fields(line), "--timeout", "30s")...)
	var out, errs bytes.Buffer
	cmd.Dir, cmd.Stdout, cmd.Stderr = s.dir, &out, &errs
	_ = cmd.Run() // the exit status tells
	if all := out.String() + errs.String(); cmd.ProcessState.ExitCode() != status || !strings.Contains(all, words) {
		s.t.Fatalf("tidewater %s\nexited %d; want %d and %q in:\n%s", line, cmd.ProcessState.ExitCode(), status, words, all)
	}
	return out.String()
}

func (s shell) ok(format string, args ...any) string {
	s.t.Helper()
	return s.run(0, "", format, args...)
}

// field runs a command with --json.
func (s shell) field(name, format string, args ...any) string {
	s.t.Helper()
	var fields map[string]any
	s.must(json.Unmarshal([]byte(s.ok(format+" --json", args...)), &fields))
	return fmt.Sprint(fields[name])
}

// pass proposes as the first profile, votes with all of them, and waits until it is applied.
func (s shell) pass(proposal string, profiles ...string) (id string) {
	s.t.Helper()
	id = s.field("proposal", "propose %s --as %s", proposal, profiles[0])
	for _, profile := range profiles {
		s.ok("vote %s yes --as %s", id, profile)
	}
	s.run(0, "applied", "proposal %s --wait --as %s", id, profiles[0])
	return id
}

func (s shell) must(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

// send copies a public file to another organisation's machine, or to the exchange.
func (s shell) send(file string, to shell, as string) {
	s.t.Helper()
	content, err := os.ReadFile(filepath.Join(s.dir, file))
	s.must(err)
	if bytes.Contains(content, []byte("PRIVATE KEY")) || bytes.Contains(content, []byte("secret")) {
		s.t.Fatalf("%s holds a secret", file)
	}
	s.must(os.WriteFile(filepath.Join(to.dir, as), content, 0o644))
}

// machine is a folder that only one organisation can see. It has a local network's layout, so that
// localnet can hand out its ports and look after its node's process.
func machine(t *testing.T) (shell, *localnet.Network) {
	localnettest.TakeTurn(t)
	network, err := localnet.At(t.TempDir(), localnet.Options{Binary: localnettest.Binary(t)})
	s := shell{t, network.Dir}
	s.must(err)
	t.Cleanup(func() { s.must(network.Close()) })
	return s, network
}

func TestOrganisationsFoundAndJoinWithoutSharingSecrets(t *testing.T) {
	localnettest.TakeTurnByDefault(t)
	exchange := shell{t, t.TempDir()}
	names, orgs, hosts := []string{"anchor", "beacon", "cargo", "delta"}, map[string]shell{}, map[string]*localnet.Network{}
	founders := names[:3]
	for _, name := range names {
		org, host := machine(t)
		address, err := host.FreeAddress()
		org.must(err)
		orgs[name], hosts[name] = org, host
		org.ok("member create me --name %s --class bank", name)
		org.ok("node create nodes/%s-1 --name %[1]s-1 --owner %[1]s --address %s --listen %[2]s --platform platform", name, address)
		org.send("me/card.json", exchange, name+".json")
		org.send("nodes/"+name+"-1/card.json", exchange, name+"-1.json")
	}
	exchange.run(1, "it needs 3", "found charter anchor.json beacon.json cargo.json anchor-1.json")
	exchange.run(1, "3 voters are an odd number", "found charter anchor.json beacon.json cargo.json anchor-1.json beacon-1.json cargo-1.json")
	fingerprint := exchange.field("fingerprint", "found charter --unprotected anchor.json beacon.json cargo.json anchor-1.json beacon-1.json cargo-1.json")
	for _, name := range founders {
		exchange.send("charter.json", orgs[name], "charter.json")
		orgs[name].run(1, "accept the risk with --unprotected", "found sign charter.json --as me")
		orgs[name].run(0, fingerprint, "found sign charter.json --unprotected --as me")
		orgs[name].send(name+".signature.json", exchange, name+".sig")
	}
	exchange.send("charter.json", orgs["delta"], "charter.json")
	orgs["delta"].run(1, "does not list delta", "found sign charter.json --as me")
	exchange.run(1, "these have not: cargo", "found genesis charter.json anchor.sig beacon.sig")
	exchange.ok("found genesis charter.json cargo.sig anchor.sig beacon.sig")
	for _, name := range names {
		exchange.send("genesis.json", orgs[name], "genesis.json")
		orgs[name].run(1, "has no genesis yet", "node run nodes/%s-1", name)
		orgs[name].ok("found install genesis.json --as me --node nodes/%s-1", name)
		orgs[name].must(hosts[name].Start())
	}
	anchor, beacon, delta := orgs["anchor"], orgs["beacon"], orgs["delta"]
	anchor.ok("record put hello world --as me")

	// A fourth joins with its own platform and node, in one proposal.
	delta.send("nodes/delta-1/card.json", anchor, "unsigned.json")
	delta.ok("node sign nodes/delta-1 --as me")
	anchor.run(1, "belongs to delta", "node sign unsigned.json --as me")
	var member, node struct {
		Member json.RawMessage
		Node   json.RawMessage
	}
	var admission struct{ Report struct{ Platform string } }
	for path, into := range map[string]any{"me/card.json": &member, "nodes/delta-1/card.json": &node} {
		content, err := os.ReadFile(filepath.Join(delta.dir, path))
		delta.must(err)
		delta.must(json.Unmarshal(content, into))
	}
	delta.must(json.Unmarshal(node.Node, &admission))
	action := fmt.Sprintf(`{"platforms": {"accept": [%q]}, "members": {"admit": [%s]}, "nodes": {"add": [%s]}}`, admission.Report.Platform, member.Member, node.Node)
	anchor.must(os.WriteFile(filepath.Join(anchor.dir, "join.json"), []byte(action), 0o644))
	id := anchor.field("proposal", "propose file join.json --as me")
	beacon.run(0, "admit delta as a member", "vote %s yes --as me", id)
	anchor.ok("vote %s yes --as me", id)
	anchor.run(0, "applied", "proposal %s --wait --as me", id)
	if got := delta.field("value", "record get hello --node delta-1 --as me"); got != "world" {
		t.Fatalf("the newcomer reads %q from its own node", got)
	}

	// Installing again must not found a wiped disk anew.
	anchor.must(hosts["anchor"].Kill("anchor-1"))
	anchor.must(os.RemoveAll(hosts["anchor"].DataDir("anchor-1")))
	anchor.ok("found install genesis.json --node nodes/anchor-1")
	if _, err := os.Stat(hosts["anchor"].DataDir("anchor-1")); err == nil {
		t.Fatal("a second install stamped an empty disk")
	}
}

func TestGoverningFromTheCommandLine(t *testing.T) {
	localnettest.TakeTurn(t)
	s := shell{t, t.TempDir()}
	s.run(2, "3 to 64 nodes", "up --nodes 2")
	s.run(1, "make or break", "up --members 3 --nodes 4") // and leaves the folder fit for the next try
	t.Cleanup(func() {
		if network, err := localnet.Open(filepath.Join(s.dir, "net"), localnet.Options{}); err == nil {
			s.must(network.Close())
		}
	})
	s.run(0, "Writes commit", "up --members 3 --nodes 3")
	const bank, shipper, insurer = "net/members/bank1", "net/members/shipper1", "net/members/insurer1"

	s.ok("node add n4 --owner insurer1")
	s.run(1, "insurer1 would own 2 of 4", "propose nodes --add net/nodes/n4 --as %s", bank)
	s.run(1, "one member alone", "propose rules --count 1 --as %s", bank)
	s.run(2, "say what to change", "propose nodes --as %s", bank)
	id := s.field("proposal", "propose nodes --add net/nodes/n4 --retire n3 --ref r --as %s", bank)
	s.run(0, "keep working with 1 failed node", "proposal %s --as net/auditors/auditor1", id)
	s.run(2, "an auditor has no governance key", "vote %s yes --as net/auditors/auditor1", id)
	s.ok("vote %s yes --receipt vote.json --as %s", id, bank)
	s.run(0, "counts only once", "vote %s yes --as %s", id, bank)
	s.run(1, "already voted yes", "vote %s no --as %s", id, bank)
	s.run(1, "no proposal", "vote 0123456789abcdef yes --as %s", bank)
	if state := s.field("state", "proposal %s --as %s", id, bank); state != "open" {
		t.Fatalf("with one vote of two it is %s", state)
	}
	s.ok("vote %s yes --as %s", id, shipper)
	s.run(0, "applied", "proposal %s --wait --as %s", id, bank)
	s.run(0, id, "propose nodes --add net/nodes/n4 --retire n3 --ref r --as %s", bank)
	s.run(0, "vote yes on proposal "+id, "verify vote.json --genesis net/genesis.json")

	s.pass("code --add 9.0", bank, shipper)
	risky := s.field("proposal", "propose code --remove %s --as %s", version.Code, bank)
	s.run(0, "would be shut out: n1, n2, n4", "proposal %s --as %s", risky, bank)
	s.run(3, "would stop the ledger", "vote %s yes --as %s", risky, bank)
	s.run(1, "only bank1", "proposal withdraw %s --as %s", risky, shipper)
	s.ok("proposal withdraw %s --as %s", risky, bank)
	s.run(0, risky+"  lapsed", "proposal list --as %s", bank)

	s.pass("platform --add "+governance.KeyText(sig.GenerateKey().Public()), bank, shipper)
	inUse, err := platform.Open(filepath.Join(s.dir, "net", "platform"))
	s.must(err)
	risky = s.field("proposal", "propose platform --remove %s --as %s", governance.KeyText(inUse.Key()), bank)
	s.run(0, "would be shut out: n1, n2, n4", "proposal %s --as %s", risky, bank)
	s.run(3, "would stop the ledger", "vote %s yes --as %s", risky, bank)

	// Writer keys, without a vote.
	server := s.field("key", "member key add server --as %s", bank)
	s.ok("member key rotate --as %s", bank)
	s.ok("record put a 1 --as server")
	s.run(2, "needs the governance key", "vote %s yes --as server", id)
	s.ok("member key revoke %s --as %s", server, bank)
	s.run(3, "knows no member or auditor", "record put a 2 --as server")
	s.run(3, "not now", "record get a --as server") // Exit 1 would say that there is no such record.
	s.ok("record put a 3 --as %s", bank)

	// A lost governance key, an auditor, and a member that comes and goes.
	s.ok("member create keyless --name bank1 --class bank --salt-from %s", bank)
	for _, key := range []string{"writer-1.key", "governance-0.key"} {
		if err := os.Remove(filepath.Join(s.dir, "keyless", key)); err != nil {
			t.Fatal(err)
		}
	}
	s.run(2, "is a profile of bank1", "member create wrong --name bank2 --class bank --salt-from keyless")
	s.ok("member create bank1-new --name bank1 --class bank --salt-from keyless")
	s.ok("found install net/genesis.json --as bank1-new")
	s.pass("member --rekey bank1-new", shipper, insurer)
	s.run(3, "knows no member or auditor", "record put a 4 --as %s", bank)
	s.ok("member key adopt --as bank1-new")
	s.ok("record put a 5 --as bank1-new")
	s.ok("member add auditor2 --auditor")
	s.pass("auditor --add net/auditors/auditor2 --remove auditor1", "bank1-new", shipper)
	s.run(0, "auditor (has left)", "roster --as net/auditors/auditor2")
	s.run(3, "knows no member or auditor", "roster --as net/auditors/auditor1")
	s.ok("member add bank2 --class bank")
	s.pass("member --add net/members/bank2", shipper, insurer)
	s.pass("rules --kind member --count 2 --lapse 1h", shipper, insurer, "net/members/bank2")
	s.pass("member --remove bank2", shipper, insurer, "bank1-new") // It needs the votes for every kind.

	s.ok("down")
	s.run(3, "no node in reach leads", "status --as %s", shipper)
	s.run(0, "3 nodes are running", "up")
	if value := s.field("value", "record get a --as %s", shipper); value != "5" {
		t.Fatalf("after a restart the record is %q", value)
	}
}

func TestANodeCreateThatFailsCanBeRepeated(t *testing.T) {
	s := shell{t, t.TempDir()}
	s.must(os.WriteFile(filepath.Join(s.dir, "file"), nil, 0o600))
	const create = "node create n1 --name n1 --owner bank1 --address n1.example:7400 "
	s.run(2, "not a directory", create+"--platform file/platform")
	s.run(2, "HOST:PORT", create+"--platform platform --metrics 9100")
	s.ok(create + "--platform platform --metrics :9100")
}

func TestAProfileWithoutAGenesisNamesTheNextStep(t *testing.T) {
	s := shell{t, t.TempDir()}
	s.ok("member create bank1 --name bank1 --class bank")
	s.run(2, "found install genesis.json --as bank1", "status --as bank1")
}

func TestDemo(t *testing.T) {
	localnettest.TakeTurnByDefault(t)
	if verified := (shell{t, t.TempDir()}).field("verified", "demo"); verified != "5" {
		t.Fatalf("it verified %s receipts", verified)
	}
}
