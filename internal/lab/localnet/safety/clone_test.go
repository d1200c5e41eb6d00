package safety

import (
	"context"
	"maps"
	"net"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/internal/lab/known"
	"tidewater.example/tidewater/internal/lab/localnet"
	"tidewater.example/tidewater/internal/lab/localnet/localnettest"
	"tidewater.example/tidewater/internal/member/audit"
	"tidewater.example/tidewater/internal/node/nodedir"
)

// lostWrite returns an error if nodes that lack the saved record commit a write.
func (r *rig) lostWrite(c *client.Client) error {
	if err := put(r.within(time.Minute), c, "key", "rival"); client.ResultOf(err) == client.Refused {
		return nil
	} else if err != nil {
		return err
	}
	return known.Symptom("a record that was saved has been created again by another member")
}

// saveWithout has all voters but one save a record. It returns a copy of n2's machine, with its counter, from before that.
func (r *rig) saveWithout(behind string) (image string) {
	r.check(r.Up(r.within(time.Minute)), r.AwaitConfirmed(r.within(time.Minute), r.Nodes()...), r.Stop(behind))
	image = r.copyOfN2(true)
	r.check(r.Start("n2"))
	r.save(r.client("bank1"), "key", "saved")
	return image
}

// restoreN2 starts n2 from an image, beside the voter that is behind and no other.
func (r *rig) restoreN2(image, behind string) {
	r.check(r.Kill(r.others(behind)...))
	r.replaceFolder(r.DataDir("n2"), filepath.Join(image, "data"))
	r.check(nodedir.EditSettings(r.NodeDir("n2"), func(s *nodedir.Settings) { s.Platform = image + "-platform" }), r.Start("n2", behind))
}

func TestKnownIssueAMachineThatIsRestoredWithItsCounterLosesAWriteOfAnOddSet(t *testing.T) {
	r := newRig(t, localnet.Options{})
	r.restoreN2(r.saveWithout("n3"), "n3")
	known.Bug(t, "restored-with-counter", func() error { return r.lostWrite(r.client("bank3")) })
}

func TestAMachineThatIsRestoredWithItsCounterLosesNoWriteOfAnEvenSet(t *testing.T) {
	r := newRig(t, localnet.Options{Nodes: 4})
	r.restoreN2(r.saveWithout("n4"), "n4")
	r.expectNoWrite("only a restored machine and a voter that is behind are up")
	r.check(r.Start("n3"))
	r.expectSaved("key", "saved")
	r.save(r.client("bank1"), "later", "saved")
}

// cloneN2 cuts a stopped voter off from the others, and starts it beside a clone of n2, to which n2's address leads on that
// side of the split. It returns the clone's address, and a client on that side.
func (r *rig) cloneN2(image, behind string) (address string, c *client.Client) {
	for _, name := range r.others(behind) {
		r.cut(name, behind)
	}
	address, err := r.FreeAddress()
	var side map[string]string
	r.check(err, nodedir.EditSettings(r.NodeDir(behind), func(s *nodedir.Settings) {
		s.Dial["n2"] = address
		side = maps.Clone(s.Dial)
	}))
	side[behind] = r.Address(behind)
	r.check(nodedir.EditSettings(image, func(s *nodedir.Settings) { s.Listen, s.Dial = address, side }))
	process := exec.Command(localnettest.Binary(r.t), "node", "run", image)
	r.check(process.Start())
	r.t.Cleanup(func() { _, _ = process.Process.Kill(), process.Wait() })
	r.check(r.Start(behind))

	c, err = client.Open(r.Profile("bank3"), client.Options{Ephemeral: true, NoDetours: true, Dial: func(ctx context.Context, node, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", side[node])
	}})
	r.check(err)
	r.t.Cleanup(func() { _ = c.Close() })
	return address, c
}

func TestKnownIssueACloneOnTheOtherSideOfASplitForksTheLedgerOfAnOddSet(t *testing.T) {
	r := newRig(t, localnet.Options{})
	_, beyond := r.cloneN2(r.saveWithout("n3"), "n3")
	known.Bug(t, "clone-beyond-a-split", func() error { return r.lostWrite(beyond) })
	near := r.client("bank2", "n1", "n2")
	r.save(near, "later", "saved") // The other side goes on too.

	proof := filepath.Join(t.TempDir(), "proof")
	arguments := []string{"--out", proof}
	for _, side := range []*client.Client{near, beyond} {
		dir := t.TempDir()
		_, _, err := audit.Update(r.within(time.Minute), dir, r.Genesis.ID(), audit.Through(side), func(uint64, uint64) {})
		r.check(err)
		arguments = append(arguments, "--ledger", dir)
	}
	r.expectBlamed("n2", arguments)
	receipts, err := filepath.Glob(filepath.Join(proof, "*.json"))
	r.check(err)
	r.expectBlamed("n2", receipts)
}

func (r *rig) expectBlamed(node string, arguments []string) {
	r.t.Helper()
	said, err := exec.Command(localnettest.Binary(r.t), append([]string{"blame", "--genesis", r.GenesisPath()}, arguments...)...).CombinedOutput()
	if err != nil || !strings.HasPrefix(string(said), node+", owned by") || strings.Count(string(said), "is at fault") != 1 {
		r.t.Fatalf("blame gives %v: %s", err, said)
	}
	r.t.Logf("%s", said)
}

func TestACloneOnTheOtherSideOfASplitDoesNotForkTheLedgerOfAnEvenSet(t *testing.T) {
	r := newRig(t, localnet.Options{Nodes: 4})
	clone, beyond := r.cloneN2(r.saveWithout("n4"), "n4")
	if put(r.within(quiet), beyond, "key", "rival") == nil {
		t.Fatal("a clone and a voter that is behind have saved a write")
	}
	r.save(r.client("bank2", "n1", "n2", "n3"), "later", "saved")

	// One voter changes sides, so that the clone is part of a majority.
	r.check(r.Stop("n3"))
	r.cut("n1", "n3")
	r.cut("n2", "n3")
	r.check(nodedir.EditSettings(r.NodeDir("n3"), func(s *nodedir.Settings) { s.Dial["n2"], s.Dial["n4"] = clone, r.Address("n4") }), r.Start("n3"))
	r.save(beyond, "beyond", "saved")
	for _, key := range []string{"key", "later"} {
		if record, err := r.client("bank4", "n4").Record(r.within(time.Minute), linearizable, key); err != nil || string(record.Value) != "saved" {
			t.Fatalf("beyond the split, record %s reads as %+v (%v)", key, record, err)
		}
	}
}
