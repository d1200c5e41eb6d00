package disaster

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/bucket"
	"tidewater.example/tidewater/internal/installed"
	"tidewater.example/tidewater/internal/lab/localnet/drill"
	"tidewater.example/tidewater/internal/lab/localnet/localnettest"
	"tidewater.example/tidewater/internal/member/audit"
	"tidewater.example/tidewater/internal/member/recovery"
	"tidewater.example/tidewater/receipt"
)

// These tests are of what is left over from the void history: nodes that were overlooked, packs, and the numbers of keys.

func (r *rig) admit(node governance.Admission) {
	r.must(r.Start(node.Report.Node))
	_, err := r.Pass(r.ctx, governance.Action{Nodes: governance.NodeChange{Observe: []governance.Admission{node}}})
	r.must(err)
	r.must(r.AwaitConfirmed(r.ctx, node.Report.Node))
}

// overlook stops a node, and hides its folder from the members.
func (r *rig) overlook(node string) (bringBack func()) {
	hidden := filepath.Join(r.Dir, "overlooked")
	r.must(errors.Join(r.Stop(node), os.Rename(r.NodeDir(node), hidden)))
	return func() { r.must(os.Rename(hidden, r.NodeDir(node))) }
}

func (r *rig) install(done *drill.Recovered, node string) error {
	order, err := audit.ReadFile(done.Order, receipt.ParseOrder)
	r.must(err)
	_, err = (&recovery.Installation{Genesis: r.Genesis, Order: order, Trust: done.Trust, Nodes: []string{r.NodeDir(node)}}).Run(r.ctx)
	return err
}

func TestAnOverlookedNodeCountsForNothing(t *testing.T) {
	t.Parallel()
	r := newRig(t, 4)
	export, _ := r.export(asItIs)
	r.awaitWrites(500)
	r.stop()
	r.pack("n4")
	bringBack := r.overlook("n4")
	r.destroy(r.Nodes()...)
	done, err := drill.Recover(r.ctx, r.Network, export)
	r.must(errors.Join(err, r.Up(r.ctx)))
	bringBack()
	r.must(r.Start("n4"))
	status, err := r.Await(r.ctx, func(s *client.Status) bool {
		return slices.ContainsFunc(s.Nodes, func(n client.NodeStatus) bool { return n.Name == "n4" && (n.Up || n.Ended) })
	})
	r.must(err)
	if _, ledger := r.export(asItIs); status.Commit > ledger.Size() {
		t.Errorf("the status counts %d entries, and the ledger has %d", status.Commit, ledger.Size())
	}

	// Release 0.4.0 would install the order in such a folder.
	r.must(errors.Join(r.Stop("n4"), os.Link(done.Order, filepath.Join(r.NodeDir("n4"), installed.File))))
	if said, _ := exec.CommandContext(r.ctx, localnettest.Binary(t), "node", "run", r.NodeDir("n4")).CombinedOutput(); !strings.Contains(string(said), "has made void") {
		t.Errorf("a node with the order and a void log says: %s", said)
	}
}

// The old disk was out of reach during the first recovery. Its void history has a change of nodes, and is longer than the true one.
// It has dropped its first pack, so a base could start at its state, and never meet the first order.
func TestASecondRecoveryPassesOverADiskWithAVoidChangeOfNodes(t *testing.T) {
	t.Parallel()
	r := newRig(t, 4)
	r.pack("n1")
	r.must(r.Up(r.ctx))
	export, _ := r.export(asItIs)
	joiner, err := r.AddNode("joiner", "bank4", "")
	r.must(errors.Join(err, r.Start("joiner")))
	id, err := r.Pass(r.ctx, governance.Action{Nodes: governance.NodeChange{Add: []governance.Admission{joiner}, Retire: []string{"n4"}}})
	r.must(errors.Join(err, r.AwaitApplied(r.ctx, id)))
	r.awaitWrites(3000)
	r.pack("n1")
	r.offload("n1")
	oldDisk := filepath.Join(t.TempDir(), "data")
	r.must(os.Rename(r.DataDir("n1"), oldDisk))
	r.destroy(r.Nodes()...)
	r.recover(export)

	r.destroy(r.Nodes()[1:]...)
	done, survivors := r.recover(oldDisk)
	if void := r.judge(done, survivors...); void < 3000 {
		t.Errorf("only %d of the receipts that the first recovery made void are void still", void)
	}
}

// A node uploads its newest pack first, so a disaster can leave a gap in its bucket.
func TestAVoidPackPastAGapIsPassedOver(t *testing.T) {
	t.Parallel()
	r, folder := newRig(t, 4), t.TempDir()
	export, _ := r.export(asItIs)
	for range 2 {
		r.must(r.Up(r.ctx))
		r.awaitWrites(300)
		r.pack("n4")
	}
	r.stop()
	archive := filepath.Join(r.DataDir("n4"), "ledger", "archive")
	all := r.packsIn(archive)
	newest := all[len(all)-1].Name.String()
	r.must(os.Rename(filepath.Join(archive, newest), filepath.Join(folder, newest)))
	r.destroy(r.Nodes()...)
	done, err := drill.Recover(r.ctx, r.Network, export)
	r.must(err)
	if standing, err := audit.StandingPacks(r.ctx, bucket.OpenFolder(folder, r.Genesis.ID()), done.Trust); err != nil || len(standing) > 0 {
		t.Errorf("past a base of %d entries, these packs stand: %v (%v)", done.Plan.Base.Size, standing, err)
	}
	later := all[len(all)-1].Name
	later.First, later.End = later.End, 2*later.End
	r.must(os.WriteFile(filepath.Join(folder, later.String()), []byte("unread, and so not known to be void"), 0o600))
	if standing, err := audit.StandingPacks(r.ctx, bucket.OpenFolder(folder, r.Genesis.ID()), done.Trust); err != nil || len(standing) != 1 || standing[0].Name != later {
		t.Errorf("with a later pack, these stand: %v (%v)", standing, err)
	}
}

func TestAVoidRotationIsMadeAgain(t *testing.T) {
	t.Parallel()
	r := newRig(t, 4)
	r.stop()
	as := func(member string, change func(*client.Client) (client.KeyChanged, error)) client.KeyChanged {
		c, err := client.Open(r.Profile(member), client.Options{Governing: true})
		r.must(err)
		defer c.Close()
		changed, err := change(c)
		r.must(err)
		return changed
	}
	rotate := func(c *client.Client) (client.KeyChanged, error) { return c.RotateWriterKey(r.ctx) }
	// The base ends after bank4 has added its new key, and before it revokes the old one.
	added := as("bank4", rotate).Saved.Receipt()
	export, _ := r.export(func(node audit.Node) audit.Node { return asOf{node, added.Anchor()} })
	as("bank2", rotate)
	as("bank3", rotate)
	as("bank3", rotate)
	r.destroy(r.Nodes()...)
	_, err := drill.Recover(r.ctx, r.Network, export)
	r.must(errors.Join(err, r.Up(r.ctx)))

	as("bank2", func(c *client.Client) (client.KeyChanged, error) { return c.AddProfile(r.ctx, t.TempDir()) })
	for member, want := range map[string][]uint32{"bank2": {2, 3}, "bank3": {2}, "bank4": {2}} {
		changed := as(member, rotate)
		c := localnettest.Client(t, r.Network, member)
		roster, err := c.Roster(r.ctx, client.Read{})
		r.must(err)
		listed, _ := roster.Member(member)
		if changed.Old != 1 || !slices.EqualFunc(listed.WriterKeys(), want, func(k governance.Key, number uint32) bool { return k.Number == number }) {
			t.Errorf("%s has revoked key %d, and has the keys %+v", member, changed.Old, listed.WriterKeys())
		}
		r.write(c, "after")
	}
}

// asOf shows the ledger as it was at an anchor.
type asOf struct {
	audit.Node
	anchor *receipt.Anchor
}

func (n asOf) Newest(context.Context) (*receipt.Anchor, error) { return n.anchor, nil }
