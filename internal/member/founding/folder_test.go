package founding_test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/governance/governancetest"
	"tidewater.example/tidewater/internal/lab/effort"
	"tidewater.example/tidewater/internal/lab/localnet/localnettest"
	"tidewater.example/tidewater/internal/member/founding"
	"tidewater.example/tidewater/internal/node/nodedir"
	"tidewater.example/tidewater/sig"
)

const (
	createMember  = "member create new --name me --class bank"
	createAuditor = "member create new --name me --auditor"
	createNode    = "node create new --name n1 --owner me --platform platform --address localhost:7400"
)

// killAt starts a command, and kills it once it has made so many files.
func (s shell) killAt(files int, line string) {
	cmd := exec.CommandContext(s.t.Context(), localnettest.Binary(s.t), strings.Fields(line)...)
	cmd.Dir = s.dir
	s.must(cmd.Start())
	ended := make(chan bool, 1)
	go func() { ended <- cmd.Wait() == nil }()
	for len(ended) == 0 {
		if made, _ := filepath.Glob(s.dir + "/*/*"); len(made) >= files {
			_ = cmd.Process.Kill() // It may have finished.
			break
		}
	}
	<-ended
}

// wantCardOfItsKeys wants the folder to be whole.
func (s shell) wantCardOfItsKeys() {
	s.t.Helper()
	dir := filepath.Join(s.dir, "new")
	card, err := founding.ReadCard(dir)
	s.must(err)
	if card.Node != nil {
		n, err := nodedir.LoadIdentity(dir)
		s.must(err)
		if report := card.Node.Report; report.Key != n.SigningKey.Public() || report.TLSKey != n.TLSKey.Public() || !n.New() {
			s.t.Fatal("the card is not that of the new node")
		}
		return
	}
	p, err := client.LoadProfile(dir)
	s.must(err)
	if card.Auditor != nil && card.Auditor.Key != p.WriterKey.Public() ||
		card.Member != nil && *card.Member != governancetest.NewCard(p.Name, governance.Bank, p.GovernanceKey.(*sig.PrivateKey), p.WriterKey.(*sig.PrivateKey)) {
		s.t.Fatal("the card is not that of the profile")
	}
}

func TestACreateThatIsKilledHasFinishedOrCanBeRepeated(t *testing.T) {
	effort.Medium(t)
	for _, line := range []string{createMember, createAuditor, createNode} {
		for files := 1; files <= 6; files++ {
			s := shell{t, t.TempDir()}
			s.killAt(files, line)
			if _, err := founding.ReadCard(filepath.Join(s.dir, "new")); err != nil {
				s.ok("%s", line)
			}
			s.wantCardOfItsKeys()
		}
	}
}

func TestACreateThatFailsAfterItsKeysCanBeRepeated(t *testing.T) {
	for line, obstacle := range map[string]string{createMember + " --salt-from old": "network.json", createNode: "new"} {
		s := shell{t, t.TempDir()}
		s.ok("member create old --name me --class bank")
		obstacle = filepath.Join(s.dir, "new", obstacle)
		s.must(errors.Join(os.MkdirAll(obstacle, 0o700), os.WriteFile(filepath.Join(s.dir, "old", "network.json"), nil, 0o600)))
		s.run(2, "not a plain file", "%s", line)
		s.must(os.Remove(obstacle))
		s.ok("%s", line)
		s.wantCardOfItsKeys()
	}
}

func TestACreateReplacesNoKeysThatMayBeInUse(t *testing.T) {
	for _, names := range []string{"card.json", "writer-1.key", "profile.json", "tls.key", "card.unfinished card.json", "card.unfinished profile.json writer-2.key"} {
		for _, line := range []string{createMember, createNode} {
			s := shell{t, t.TempDir()}
			dir := filepath.Join(s.dir, "new")
			s.must(os.Mkdir(dir, 0o700))
			for name := range strings.FieldsSeq(names) {
				s.must(os.WriteFile(filepath.Join(dir, name), []byte("kept"), 0o600))
			}
			before, _ := os.ReadDir(dir)
			s.run(1, "already", "%s", line)
			if after, _ := os.ReadDir(dir); fmt.Sprint(after) != fmt.Sprint(before) {
				t.Errorf("%s made %v into %v", line, before, after)
			}
		}
	}
}
