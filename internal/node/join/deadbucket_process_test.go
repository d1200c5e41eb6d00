package join_test

import (
	"os"
	"path/filepath"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/internal/bucket"
	"tidewater.example/tidewater/internal/bucket/buckettest"
)

// checkExportStandsIn deletes all buckets, links an export into the folder of a node that has dropped its packs, and makes the buckets again.
func (c *cluster) checkExportStandsIn(server *buckettest.Server, buckets []bucket.Settings, name string) {
	export := c.export()
	for _, b := range buckets {
		server.Delete(b)
	}
	c.must(os.Symlink(export, filepath.Join(c.NodeDir(name), "export")))
	c.awaitLog(name, "filled in history from the export", 1)
	c.awaitEach(func(n client.NodeStatus) bool { return !n.Bucket.Up && len(n.Holes) == 0 }, name)
	c.checkHolds(name)
	for _, b := range buckets {
		server.Make(b)
	}
}
