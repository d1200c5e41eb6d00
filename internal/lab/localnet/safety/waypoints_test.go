package safety

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/lab/localnet"
	"tidewater.example/tidewater/internal/lab/localnet/localnettest"
	"tidewater.example/tidewater/internal/node/ledger"
	"tidewater.example/tidewater/trade"
)

// Without the certificates that are kept among the entries, a follower that this node feeds later could not
// commit as it goes. They are signed by a set that the node, having lost its state, does not know.
func TestAMendingNodeKeepsTheCertificatesOfLaterSets(t *testing.T) {
	r := &rig{Network: localnettest.Start(t, localnet.Options{Nodes: 4, Members: 4}), t: t}
	proposal, err := r.Pass(r.within(time.Minute), governance.Action{Nodes: governance.NodeChange{Retire: []string{"n4"}}})
	r.check(err, r.AwaitApplied(r.within(time.Minute), proposal))
	c := r.client(r.Members()[0])
	for round := range 40 {
		var writes []entry.Write
		for i := range 100 {
			writes = append(writes, trade.AppendRecord("many", fmt.Sprint(round, "-", i), nil, false))
		}
		results := make(chan error, len(writes))
		c.Submit(r.within(time.Minute), writes, func(_ int, _ *client.Saved, err error) { results <- err })
		for range writes {
			r.check(<-results)
		}
	}
	localnettest.StopStored(t, r.Network, "n1")
	dir := filepath.Join(r.DataDir("n1"), "ledger")
	lost, err := filepath.Glob(filepath.Join(dir, "archive", "*.pack"))
	r.check(err, os.Remove(lost[0]), os.RemoveAll(filepath.Join(r.DataDir("n1"), "state")), os.Remove(filepath.Join(r.NodeDir("n1"), "directory.json")))
	r.check(r.Up(r.within(time.Minute)), r.Stop("n1"))

	mended, err := ledger.Open(vfs.Default, dir, ledger.Options{})
	r.check(err)
	defer mended.Close()
	if first := mended.Waypoint(0); !mended.Whole() || first.Size > 2000 {
		t.Fatalf("the first certificate among %d entries is for %d; the holes are %v", mended.Size(), first.Size, mended.Missing())
	}
}
