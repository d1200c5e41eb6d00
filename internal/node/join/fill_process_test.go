package join_test

import (
	"os"
	"path/filepath"
	"testing"
)

func TestFillFindsDamageThatTheNodeHadNotMet(t *testing.T) {
	c := startCluster(t, 3)
	c.write(300)
	c.write(1)
	c.checkAllHold()
	export := c.export()
	c.stopStored(c.Nodes()...)
	c.spoil(0, "n1")
	c.run(0, "Filled in 32 entries", "node", "fill", c.NodeDir("n1"), "--from", export)

	logs, err := filepath.Glob(filepath.Join(c.DataDir("n1"), "ledger", "*.log"))
	c.must(err)
	for _, log := range logs {
		c.must(os.Rename(log, log+".1"))
	}
	c.run(3, "log is missing", "node", "fill", c.NodeDir("n1"), "--from", export)
}
