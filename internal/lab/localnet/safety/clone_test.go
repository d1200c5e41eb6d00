package safety

import (
	"context"
	"errors"
	"net"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/internal/lab/known"
	"tidewater.example/tidewater/internal/lab/localnet/localnettest"
	"tidewater.example/tidewater/internal/node/nodedir"
)

// lostWrite returns an error if nodes that lack the saved record commit a write.
func (r *rig) lostWrite(c *client.Client) error {
	if put(r.within(time.Minute), c, "key", "rival") != nil {
		return nil
	}
	return errors.New("a record that was saved has been created again by another member")
}

func TestKnownIssueAMachineThatIsRestoredWithItsCounterLosesAWrite(t *testing.T) {
	r := startRig(t)
	r.check(r.AwaitConfirmed(r.within(time.Minute), r.Nodes()...), r.Stop("n3"))
	image := r.copyOfN2(true)
	r.check(r.Start("n2"))
	r.save(r.client("bank1"), "key", "saved")
	r.check(r.Kill("n1", "n2"))

	r.replaceFolder(r.DataDir("n2"), filepath.Join(image, "data"))
	r.check(nodedir.EditSettings(r.NodeDir("n2"), func(s *nodedir.Settings) { s.Platform = image + "-platform" }), r.Start("n2", "n3"))
	known.Bug(t, "restored-with-counter", func() error { return r.lostWrite(r.client("bank3")) })
}

func TestKnownIssueACloneOnTheOtherSideOfASplitForksTheLedger(t *testing.T) {
	r := startRig(t)
	r.check(r.AwaitConfirmed(r.within(time.Minute), r.Nodes()...), r.Stop("n3"))
	clone := r.copyOfN2(true)
	r.cut("n1", "n3")
	r.cut("n2", "n3")
	r.check(r.Start("n2"))
	r.save(r.client("bank1", "n1", "n2"), "key", "saved")

	// On n3's side of the split, n2's address leads to the clone, and that of n1 nowhere.
	address, err := r.FreeAddress()
	var toN1 string
	r.check(err, nodedir.EditSettings(r.NodeDir("n3"), func(s *nodedir.Settings) { s.Dial["n2"], toN1 = address, s.Dial["n1"] }))
	r.check(nodedir.EditSettings(clone, func(s *nodedir.Settings) {
		s.Listen, s.Dial = address, map[string]string{"n1": toN1, "n3": r.Address("n3")}
	}))
	process := exec.Command(localnettest.Binary(t), "node", "run", clone)
	r.check(process.Start())
	defer func() { _, _ = process.Process.Kill(), process.Wait() }()
	r.check(r.Start("n3"))

	c, err := client.Open(r.Profile("bank3"), client.Options{Ephemeral: true, Dial: func(ctx context.Context, node, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", map[string]string{"n1": toN1, "n2": address, "n3": r.Address("n3")}[node])
	}})
	r.check(err)
	defer c.Close()
	known.Bug(t, "clone-beyond-a-split", func() error { return r.lostWrite(c) })
	r.save(r.client("bank2", "n1", "n2"), "later", "saved") // The other side goes on too.
}
