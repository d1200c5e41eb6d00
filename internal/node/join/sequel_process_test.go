package join_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/bucket/buckettest"
	"tidewater.example/tidewater/internal/lab/localnet/drill"
	"tidewater.example/tidewater/internal/lab/localnet/localnettest"
	"tidewater.example/tidewater/internal/node/nodedir"
	"tidewater.example/tidewater/receipt"
	"tidewater.example/tidewater/trade"
)

// Every node is destroyed, and the newest pack in the one bucket ends within a request.
func TestARecoveryFromABucketKeepsTheRequestThatAPackCuts(t *testing.T) {
	settings := buckettest.Real(t).NewBucket()
	t.Setenv(smallPacksVariable, "1")
	c := startCluster(t, 3)
	var receipts []*receipt.Receipt
	var end uint64 // of the pack that cuts a request
	for batch := 0; end == 0; batch++ {
		writes, saved := make([]entry.Write, 150), make(chan *client.Saved, 150)
		for i := range writes {
			writes[i] = trade.AppendRecord(fmt.Sprint(batch, "-", i), fmt.Sprint(batch, "-", i), nil, false)
		}
		c.writer.Submit(c.context(), writes, func(_ int, s *client.Saved, _ error) { saved <- s })
		for range writes {
			s := <-saved
			if s == nil {
				t.Fatal("a write was not saved")
			}
			r := s.Receipt()
			if receipts = append(receipts, r); r.Position%(1<<smallPackHeight) == 0 && entry.UnitLength(r.Entry) == 0 {
				end = r.Position
			}
		}
	}
	c.write(100)
	c.stopStored("n1")
	c.setBucket("n1", &nodedir.Bucket{Settings: settings})
	c.must(c.Start("n1"))
	c.awaitUploaded(settings, 0, end)
	c.must(c.Kill(c.Nodes()...))
	for _, name := range c.Nodes() {
		counters, _ := filepath.Glob(filepath.Join(c.Dir, "platform", name+".*"))
		for _, path := range append(counters, c.NodeDir(name)) {
			c.must(os.RemoveAll(path))
		}
	}

	done, err := drill.Recover(c.context(), c.Network, settings.URL)
	c.must(err)
	if base := done.Plan.Base; base.Certified() <= end {
		t.Fatalf("the packs reach %d, and the base has %d entries, of which %d are certified", end, base.Size, base.Certified())
	}
	t.Setenv(smallPacksVariable, "") // An installation makes packs of the usual size.
	c.must(c.Up(c.context()))
	c.writer = localnettest.Client(t, c.Network, "bank1")
	c.write(1)
	for _, r := range receipts {
		if _, err := done.Trust.Verify(r); err != nil && r.Position <= end {
			t.Fatalf("the receipt for position %d: %v", r.Position, err)
		}
	}
	c.run(0, "", "audit", c.export(), "--as", c.Profile("auditor1"))
}
