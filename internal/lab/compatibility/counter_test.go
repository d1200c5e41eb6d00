package compatibility

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/internal/lab/effort"
	"tidewater.example/tidewater/internal/node/ledger"
	"tidewater.example/tidewater/internal/node/nodedir"
	"tidewater.example/tidewater/internal/node/platform"
)

func TestACounterOf030KeepsItsTrustAndItsExtent(t *testing.T) {
	home := must(nodedir.Load(filepath.Join(unpack(t, stored030), "net/nodes/n1")))
	stamp := must(ledger.PeekStamp(vfs.Default, filepath.Join(home.DataDir, "ledger"), ledger.Options{}))
	for range 2 {
		counter := must(platform.OpenNodeCounter(vfs.Default, home.Genesis, home))
		must(counter.Begin())
		older := platform.Stamp{Start: stamp.Start, Sync: stamp.Sync / 2}
		if reach := counter.Lost(platform.Stamp{}, true); !counter.Trusts(stamp) || counter.Trusts(older) || reach.Term == 0 || reach.Size < 100 {
			t.Errorf("its disk, with stamp %v, is trusted: %t; its reach is %+v", stamp, counter.Trusts(stamp), reach)
		}
		check(t, counter.Close())
	}
}

func TestDisksOf010WaitForAVoterThatIsGoneUntilTheirOperatorsVouch(t *testing.T) {
	effort.Long(t)
	n := revive(t, "testdata/networks/0.1.0.tar.gz", "0.2.0")
	check(t, n.Start("n1", "n2"))
	must(n.Await(n.ctx, func(status *client.Status) bool {
		waiting := 0
		for _, node := range status.Nodes {
			for _, cause := range node.Causes {
				if strings.Contains(cause.Detail, "with those of n3") && strings.Contains(cause.Detail, "--for disk") {
					waiting++
				}
			}
		}
		return waiting == 2
	}))
	if n.command(n.binary, "record put too soon --as net/members/bank1 --timeout 1s").Run() == nil {
		t.Fatal("two disks that may be other nodes' have saved a write")
	}
	check(t, n.Stop("n1", "n2"))
	n.run("node vouch net/nodes/n1 --for disk")
	n.run("node vouch net/nodes/n2 --for disk")
	check(t, n.Start("n1", "n2"))
	check(t, n.AwaitConfirmed(n.ctx, "n1", "n2"))
	n.run("record put after vouching --as net/members/bank1")
	check(t, n.Start("n3"))
	n.checkOldReceipts()
}
