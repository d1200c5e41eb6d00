package disaster

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/internal/bucket"
	"tidewater.example/tidewater/internal/lab/localnet"
	"tidewater.example/tidewater/internal/lab/localnet/drill"
	"tidewater.example/tidewater/internal/lab/localnet/localnettest"
	"tidewater.example/tidewater/internal/member/audit"
	"tidewater.example/tidewater/internal/node/pack"
)

// offload moves a stopped node's oldest pack into a folder that stands for its bucket, and returns the pack's new path.
func (r *rig) offload(node string) string {
	packs, _ := filepath.Glob(filepath.Join(r.DataDir(node), "ledger", "archive", "*"+pack.Suffix))
	moved := filepath.Join(r.t.TempDir(), filepath.Base(packs[0]))
	r.must(os.Rename(packs[0], moved))
	return moved
}

// pack stops a node once it has committed all that is saved so far. That puts those entries into a pack.
func (r *rig) pack(node string) { localnettest.StopStored(r.t, r.Network, node) }

// A pack seldom ends with a root entry, and the disk begins only where the pack ends.
func TestADiskAndItsDroppedPacksAreTheWholeHistory(t *testing.T) {
	t.Parallel()
	r := newRig(t, 4)
	r.pack("n4")
	r.must(errors.Join(r.Start("n4"), r.AwaitConfirmed(r.ctx, "n4")))
	r.awaitWrites(300)
	r.pack("n4")
	r.destroy("n1", "n2", "n3")
	done, survivors := r.recover(filepath.Dir(r.offload("n4")))
	if done.Plan.From != 0 {
		t.Fatal(done.Plan.DescribeStart())
	}
	r.judge(done, survivors...)
}

// A node may save its state seconds before it packs its log. So after a crash, some entries from before that state are in no pack.
func TestABaseThatStartsAtAStateKeepsWhatOnlyTheLogHad(t *testing.T) {
	t.Parallel()
	r := newIdleRig(t, localnettest.Start(t, localnet.Options{Nodes: 4}))
	c := localnettest.Client(t, r.Network, "bank1")
	write := func(count int) {
		for range count {
			r.write(c, fmt.Sprint(len(r.saved())))
		}
	}
	write(40)
	r.pack("n4")
	r.must(errors.Join(r.Start("n4"), r.AwaitConfirmed(r.ctx, "n4")))
	write(40)
	r.destroy("n1", "n2", "n3")
	// A stop saves the state at once. The ledger's folder is then put back as the crash had left it.
	folder, crashed := filepath.Join(r.DataDir("n4"), "ledger"), filepath.Join(t.TempDir(), "ledger")
	r.must(errors.Join(r.Kill("n4"), os.CopyFS(crashed, os.DirFS(folder)), r.Start("n4")))
	_, err := r.Await(r.ctx, func(s *client.Status) bool {
		return slices.ContainsFunc(s.Nodes, func(n client.NodeStatus) bool { return n.Up })
	})
	r.must(errors.Join(err, r.Stop("n4"), os.RemoveAll(folder), os.Rename(crashed, folder)))
	oldest := r.offload("n4")

	done, err := r.drill(r.ctx)
	if r.must(err); done.Plan.From == 0 {
		t.Fatal("the base begins at the genesis")
	}
	r.must(errors.Join(os.Rename(oldest, filepath.Join(r.DataDir("n5"), "ledger", "archive", filepath.Base(oldest))), r.Up(r.ctx)))
	write(1)
	_, err = r.Await(r.ctx, func(s *client.Status) bool {
		return !slices.ContainsFunc(s.Nodes, func(n client.NodeStatus) bool { return n.Up && !n.Whole })
	})
	r.must(err)
	r.judge(done)
}

// Nothing is deleted from a bucket. So one that the new nodes take over may keep packs of the entries that became void.
func TestVoidPacksArePassedOver(t *testing.T) {
	t.Parallel()
	r, mixed := newRig(t, 4), t.TempDir()
	upload := func(node string) {
		r.pack(node)
		archive := filepath.Join(r.DataDir(node), "ledger", "archive")
		for _, file := range r.packsIn(archive) {
			r.must(vfs.Copy(vfs.Default, filepath.Join(archive, file.Name.String()), filepath.Join(mixed, file.Name.String())))
		}
	}
	export, _ := r.export(asItIs)
	for range 2 { // The second pack begins past the base.
		r.must(r.Up(r.ctx))
		r.awaitWrites(2500)
		upload("n4")
	}
	r.destroy(r.Nodes()...)
	first, _ := r.recover(export)
	r.awaitWrites(1500)
	r.stop()
	upload("n5")

	packs, err := audit.OpenPacks(r.ctx, bucket.OpenFolder(mixed, r.Genesis.ID()), first.Trust)
	if err == nil {
		_, err = packs.Audit(r.ctx, r.Genesis, audit.Options{Scratch: t.TempDir(), Progress: func(uint64, uint64) {}})
	}
	if err != nil {
		t.Errorf("the audit: %v", err)
	}
	r.destroy(r.Nodes()...)
	second, err := drill.Recover(r.ctx, r.Network, mixed)
	if r.must(err); second.Plan.Base.Size <= first.Plan.Base.Size {
		t.Error("the second base lacks the first order")
	}
}
