package join_test

import (
	"os"
	"path/filepath"
	"testing"
)

func TestStatesDamagedInTheSameRowsPastAnAcceptedLossMendWithNoBucket(t *testing.T) {
	c := startCluster(t, 3)
	c.write(1)
	c.acceptLossOf("value0")
	for _, name := range c.Nodes() {
		c.awaitLog(name, "a snapshot has been stored", 1)
	}
	c.write(200)
	c.stopStored(c.Nodes()...)
	c.spoilLowestRows()
	c.must(c.Start(c.Nodes()...))
	c.write(1)
	c.checkRecords()

	t.Log("the snapshots outlast that, and one is enough if every state is gone")
	c.must(c.Kill(c.Nodes()...))
	for _, name := range c.Nodes() {
		if c.must(os.RemoveAll(filepath.Join(c.DataDir(name), "state"))); name != "n3" {
			c.must(os.RemoveAll(filepath.Join(c.DataDir(name), "ledger", "archive", "rows")))
		}
	}
	c.must(c.Start(c.Nodes()...))
	c.checkRecords()
}
