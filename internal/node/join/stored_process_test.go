package join_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/copies"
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

func TestStatesAreSafeBeforeTheMembersAcceptALoss(t *testing.T) {
	c := startCluster(t, 3)
	c.write(1)
	lost := c.lose("value0")
	c.eventually("a snapshot on every node", func() bool {
		stored, _ := filepath.Glob(filepath.Join(c.DataDir("*"), "ledger", "archive", "snapshots", "*"))
		return len(stored) == 3
	})
	c.write(200)
	c.stopStored(c.Nodes()...)
	c.spoilLowestRows()

	t.Log("without those snapshots no copy of the rows is left, and the nodes say so")
	kept := t.TempDir()
	for _, name := range c.Nodes() {
		c.must(os.Rename(filepath.Join(c.DataDir(name), "ledger", "archive", "snapshots"), filepath.Join(kept, name)))
	}
	c.must(c.Start(c.Nodes()...))
	refusal := "cannot make its state again, since no node in reach holds entries " + copies.Describe(lost)
	for _, name := range c.Nodes() {
		c.eventually("a refusal", func() bool { _, body := c.get(name, "/readyz"); return strings.Contains(body, refusal) })
	}
	c.run(3, refusal, "status", "--as", c.Profile("bank1"))

	t.Log("with one of them, all come back")
	c.must(os.Rename(filepath.Join(kept, "n2"), filepath.Join(c.DataDir("n2"), "ledger", "archive", "snapshots")))
	c.pass(governance.Action{Lost: c.awaitLoss()})
	c.checkRecords()
}
