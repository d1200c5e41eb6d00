package join_test

import (
	"os"
	"path/filepath"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/internal/bucket"
	"tidewater.example/tidewater/internal/bucket/buckettest"
)

// checkExportStandsIn deletes all buckets, gives an export to two nodes that have dropped their packs, and makes the buckets again.
func (c *cluster) checkExportStandsIn(server *buckettest.Server, buckets []bucket.Settings, stopped, running string) {
	export := c.export()
	c.must(c.Stop(stopped))
	c.run(0, "Filled in 0 entries", "node", "fill", c.NodeDir(stopped), "--from", export)
	for _, b := range buckets {
		server.Delete(b)
	}
	holdsAll := func(n client.NodeStatus) bool { return !n.Bucket.Up && len(n.Holes) == 0 }
	c.must(os.Symlink(export, filepath.Join(c.NodeDir(running), "export")))
	c.awaitLog(running, "filled in history from the export", 1)
	c.run(0, "no known hole", "node", "fill", c.NodeDir(stopped), "--from", export)
	c.must(c.Start(stopped))
	c.awaitEach(holdsAll, stopped, running)
	c.checkHolds(stopped)
	c.checkHolds(running)
	for _, b := range buckets {
		server.Make(b)
	}
}
