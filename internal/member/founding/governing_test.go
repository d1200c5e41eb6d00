package founding_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/internal/lab/localnet"
	"tidewater.example/tidewater/internal/lab/localnet/localnettest"
)

// running returns a shell in the folder of the members' profiles.
func running(t *testing.T, members int) shell {
	network := localnettest.Start(t, localnet.Options{Members: members, Nodes: 3})
	return shell{t, filepath.Dir(network.Profile("bank1"))}
}

// onFullDisk runs a command that can make no file of more than so many blocks, and wants it to fail. It returns the output.
func (s shell) onFullDisk(blocks, line string) string {
	s.t.Helper()
	cmd := exec.CommandContext(s.t.Context(), "sh", "-c", "ulimit -f "+blocks+`; exec "$0" `+line, localnettest.Binary(s.t))
	cmd.Dir = s.dir
	output, err := cmd.CombinedOutput()
	if err == nil || !strings.Contains(string(output), "file too large") {
		s.t.Fatalf("tidewater %s: %v\n%s", line, err, output)
	}
	return string(output)
}

func TestAChangeOfKeyOnAFullDiskLosesNothingAndCanBeRepeated(t *testing.T) {
	s := running(t, 3)
	s.onFullDisk("0", "member key rotate --as bank1")
	s.run(0, "key 2, and key 1 is revoked", "member key rotate --as bank1")

	// With room for the key and not for the profile, the old key must go on working.
	profile, err := client.LoadProfile(filepath.Join(s.dir, "bank1"))
	s.must(err)
	profile.Seeds = slices.Repeat([]string{profile.Name + ".invalid:7400"}, 50)
	s.must(profile.Save())
	s.onFullDisk("1", "member key rotate --as bank1")
	s.ok("record put a 1 --as bank1")
	s.run(0, "key 3, and key 2 is revoked", "member key rotate --as bank1")

	// A crash leaves empty files.
	for _, name := range []string{"writer-pending.key", "writer-4.key"} {
		s.must(os.WriteFile(filepath.Join(profile.Dir, name), nil, 0o600))
	}
	s.run(0, "key 4, and key 3 is revoked", "member key rotate --as bank1")
	s.ok("record put a 2 --as bank1")

	s.onFullDisk("0", "member key add server --as bank1")
	s.onFullDisk("1", "member key add server --as bank1")
	s.run(0, "writes with key 5", "member key add server --as bank1")
}

func TestKeysMadeOnAFullDiskDoNotBlockTheNextTry(t *testing.T) {
	s := shell{t, t.TempDir()}
	const member, node = "member create me --name me --class bank", "node create n1 --name n1 --owner me --platform platform --address "
	s.onFullDisk("0", member)
	s.ok(member)
	address := strings.Repeat("h", 250) + ":7400" // so that the keys fit, and the card does not
	s.onFullDisk("0", node+address)
	s.onFullDisk("1", node+address)
	s.ok("%s", node+address)
}

func TestProposeFileTakesWhatADryRunPrints(t *testing.T) {
	s := running(t, 3)
	printed := s.ok("propose rules --kind code --more-than 1/3 --dry-run --json --as bank1")
	write := func(text string) { s.must(os.WriteFile(filepath.Join(s.dir, "action.json"), []byte(text), 0o600)) }
	write(printed)
	s.run(0, "more than 1/3", "propose file action.json --as bank1")
	write(`{"rules": {"code": {"more_than": {"numerator": null, "denominator": 3}, "lapse_seconds": 60}}}`)
	s.run(1, "numerator", "propose file action.json --as bank1")
	write(`{"action": {"nodes": {"retire": ["n1"]}}, "members": {"remove": ["bank1"]}}`)
	s.run(1, "both inside", "propose file action.json --as bank1")
}

func TestRemovingAMemberShowsItsHoldingsAndCanNameASuccessor(t *testing.T) {
	s := running(t, 12)
	s.must(os.WriteFile(filepath.Join(s.dir, "bill.txt"), []byte("cargo"), 0o600))
	s.ok("bill issue --number B1 --file bill.txt --holder bank5 --endorsee bank5 --as shipper1")
	const sale, holdings = "propose member --remove bank5 --successor bank5=bank4", "bills that it holds: 1 (shipper1/B1)"
	s.run(0, holdings, sale+" --dry-run --as bank1")
	id := s.field("proposal", sale+" --as bank1")
	s.run(0, holdings, "proposal %s --as bank2", id)
	for member := range strings.FieldsSeq("bank1 bank2 bank3 shipper1 shipper2 shipper3 shipper4") {
		s.run(0, "with the yes of bank4", "vote %s yes --as %s", id, member)
	}
	s.run(0, "applied", "vote %s yes --as bank4", id)
	s.run(0, "bank4 acts for it", "roster --as bank1")
	s.run(3, "knows no member", "record put a 1 --as bank5")
}
