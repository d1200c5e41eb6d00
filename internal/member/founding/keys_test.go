package founding_test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/member/founding"
	"tidewater.example/tidewater/sig"
)

func (s shell) wantKeys(profile string, want int) {
	s.t.Helper()
	if list := s.ok("member key list --as %s", profile); strings.Count(list, "writer") != want {
		s.t.Fatalf("want %d writer keys, live or revoked, in:\n%s", want, list)
	}
}

func TestTheRepeatOfAChangeOfKeyIsTheSameWrite(t *testing.T) {
	s := running(t, 3)
	added := s.ok("member key add server --as bank1")
	s.run(0, added, "member key add server --as bank1")
	s.run(2, "holds a profile already", "member key add shipper1 --as bank1")

	// There is room for a key and a profile, but not for a receipt.
	_, repeat, _ := strings.Cut(s.onFullDisk("1", "member key rotate --receipt rotated.json --as bank1"), " member key ")
	rotated := s.run(0, "key 3, and key 1 is revoked", "member key %s", repeat)
	s.run(0, "key 4, and key 3 is revoked", "member key rotate --as bank1")
	s.run(0, rotated, "member key %s", repeat)
	s.run(2, "can now replace only key 4", "member key rotate --replace 2 --as bank1")
	s.wantKeys("bank1", 4)
	s.ok("record put a 1 --as server")
}

func TestAChangeOfKeyIsNotTakenForTheRepeatOfAnother(t *testing.T) {
	s := running(t, 3)
	s.ok("member key add server --as bank1")
	s.ok("member key revoke 2 --as bank1")
	rotated := s.run(0, "key 3, and key 1 is revoked", "member key rotate --as bank1")
	s.run(2, "can now replace only key 3", "member key rotate --replace 2 --as bank1")
	s.run(2, "holds a profile already", "member key add bank1 --as bank1")

	// Nor is it a server's profile once its governance key is elsewhere.
	s.must(os.CopyFS(filepath.Join(s.dir, "copy"), os.DirFS(filepath.Join(s.dir, "bank1"))))
	s.must(os.Remove(filepath.Join(s.dir, "copy", "governance-0.key")))
	s.run(2, "holds a profile already", "member key add copy --as bank1")

	s.must(os.Remove(filepath.Join(s.dir, "bank1", "writer-1.key")))
	s.run(0, rotated, "member key rotate --replace 1 --as bank1")
	s.wantKeys("bank1", 3)
}

func TestAProfileThatLostItsWriterKey(t *testing.T) {
	s := running(t, 3)
	s.ok("member key add server --as bank1")
	s.must(os.Remove(filepath.Join(s.dir, "server", "writer-2.key")))
	s.run(2, "name a new folder, and revoke key 2", "member key add server --as bank1")

	s.must(os.Remove(filepath.Join(s.dir, "bank1", "writer-1.key")))
	s.wantKeys("bank1", 2)
	s.ok("member key add other --as bank1")
	s.run(0, "key 4, and key 1 is revoked", "member key rotate --as bank1")
	s.ok("record put a 1 --as bank1")
}

func TestAMemberWithAllTheKeysThatItMayHaveCanRotateOne(t *testing.T) {
	s := running(t, 3)
	c, err := client.Open(filepath.Join(s.dir, "bank1"), client.Options{Timeout: time.Minute})
	s.must(err)
	defer c.Close()
	for range governance.MaxWriterKeys - 1 {
		_, _, err := c.AddWriterKey(t.Context(), sig.GenerateKey())
		s.must(err)
	}
	_, err = c.RotateWriterKey(t.Context())
	s.must(err)
	s.run(0, "key 18, and key 17 is revoked", "member key rotate --as bank1")
	s.ok("record put a 1 --as bank1")
}

func TestACardThatTheLedgerHasProvedNeedsNoProofInTheFile(t *testing.T) {
	s := running(t, 3)
	s.ok("member create new --name bank9 --class bank")
	card, err := founding.ReadCard(filepath.Join(s.dir, "new"))
	s.must(err)
	shown, err := json.Marshal(card.Member.WithoutProof())
	s.must(err)
	s.must(os.WriteFile(filepath.Join(s.dir, "action.json"), fmt.Appendf(nil, `{"members": {"admit": [%s]}}`, shown), 0o600))
	s.run(1, "does not prove its keys", "propose file action.json --as bank1")
	s.ok("propose member --add new --as bank1")
	s.ok("propose file action.json --as shipper1")
}
