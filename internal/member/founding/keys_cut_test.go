package founding_test

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/sig"
)

func (s shell) open(profile string) *client.Client {
	c, err := client.Open(filepath.Join(s.dir, profile), client.Options{Timeout: time.Minute, Governing: true})
	s.must(err)
	s.t.Cleanup(func() { _ = c.Close() })
	return c
}

func (s shell) wantAbsent(path string) {
	s.t.Helper()
	if _, err := os.Stat(filepath.Join(s.dir, path)); err == nil {
		s.t.Errorf("%s is there", path)
	}
}

func TestChangesOfKeyBesideOtherRuns(t *testing.T) {
	s := running(t, 3)
	t.Run("one that was paused before it began", func(t *testing.T) {
		s := shell{t, s.dir}
		paused := s.open("bank1")
		s.ok("member key rotate --as bank1")
		s.ok("member key rotate --as bank1")
		if change, err := paused.ReplaceWriterKey(t.Context(), 1); err != nil || change.New != 2 {
			t.Errorf("it gives %+v, %v", change, err)
		}
		if paused.Profile().Save() == nil {
			t.Error("a revoked key was put back")
		}
		s.wantKeys("bank1", 3)
		s.ok("record put a 1 --as bank1")
	})
	t.Run("one that is paused in the middle", func(t *testing.T) {
		s := shell{t, s.dir}
		folder, err := os.Open(filepath.Join(s.dir, "bank1"))
		s.must(err)
		defer folder.Close()
		s.must(syscall.Flock(int(folder.Fd()), syscall.LOCK_EX))
		s.run(3, "another program", "member key rotate --as bank1")
		s.run(3, "another program", "found install bank1/genesis.json --seed 127.0.0.1:1 --as bank1")
	})
	t.Run("a revocation", func(t *testing.T) {
		s := shell{t, s.dir}
		s.ok("member key add server --as shipper1")
		s.ok("member key revoke 2 --as shipper1")
		s.run(0, "got key 2, which has been revoked since", "member key add server --as shipper1")

		// This run was killed just before it stored the settings.
		key, cut := sig.GenerateKey(), filepath.Join(s.dir, "cut")
		s.must(os.Mkdir(cut, 0o700))
		s.must(sig.WriteKeyFile(filepath.Join(cut, "writer-pending.key"), key))
		s.must(sig.WriteKeyFile(filepath.Join(cut, "writer-3.key"), key))
		_, _, err := s.open("shipper1").AddWriterKey(t.Context(), key)
		s.must(err)
		s.ok("member key revoke 3 --as shipper1")
		s.run(0, s.run(0, "writes with key 4", "member key add cut --as shipper1"), "member key add cut --as shipper1")
	})
}

func TestARotationFinishesThoughItsNewKeyHasBeenRevoked(t *testing.T) {
	s := running(t, 3)
	// This run was killed just before it revoked key 1.
	c, key := s.open("bank1"), sig.GenerateKey()
	number, _, err := c.AddWriterKey(t.Context(), key)
	s.must(err)
	p := c.Profile()
	p.WriterKey, p.WriterKeyNumber = key, number
	s.must(p.Save())
	s.must(os.WriteFile(filepath.Join(p.Dir, "writer-retiring.json"), []byte("1"), 0o600))

	s.ok("member key revoke 2 --as bank1")
	s.ok("member key rotate --as bank1")
	s.wantKeys("bank1", 3)
	s.ok("record put a 1 --as bank1")
}

func TestAdoptingKeysAfterAnEarlyRotationOrAKill(t *testing.T) {
	s := running(t, 3)
	s.ok("member create new --name bank1 --class bank --salt-from bank1")
	s.ok("found install bank1/genesis.json --as new")
	s.pass("member --rekey new", "shipper1", "insurer1")
	s.run(2, "key adopt", "member key rotate --as new")
	s.wantAbsent("new/writer-retiring.json")
	s.wantAbsent("new/writer-pending.key")

	// Release 0.2.0 left this file after such a rotation.
	s.must(os.WriteFile(filepath.Join(s.dir, "new", "writer-retiring.json"), []byte("1"), 0o600))
	unadopted := s.open("new").Profile()
	s.must(os.Rename(unadopted.GovernanceKeyPath(), filepath.Join(s.dir, "offline.key")))
	s.run(0, "has no governance key", "member key adopt --as new")
	s.must(os.Rename(filepath.Join(s.dir, "offline.key"), unadopted.GovernanceKeyPath()))
	s.ok("member key adopt --as new")
	for _, next := range []string{"adopt", "rotate"} { // after a kill that left the first copy
		s.must(sig.WriteKeyFile(unadopted.GovernanceKeyPath(), unadopted.GovernanceKey.(*sig.PrivateKey)))
		s.ok("member key %s --as new", next)
		s.wantAbsent("new/governance-0.key")
	}
	s.ok("record put a 1 --as new")
}
