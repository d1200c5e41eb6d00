package join_test

import (
	"cmp"
	"os"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/minio/minio-go/v7"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/internal/bucket"
	"tidewater.example/tidewater/internal/bucket/buckettest"
	"tidewater.example/tidewater/internal/lab/known"
	"tidewater.example/tidewater/internal/protocol"
)

// keyVariable, if set, is the access key of every node that is started. NODE in it stands for the node's name.
const keyVariable = "TIDEWATER_TEST_KEY"

func accessKeyOf(node string) string {
	return strings.ReplaceAll(cmp.Or(os.Getenv(keyVariable), node), "NODE", node)
}

func TestBucketsUnderOneKey(t *testing.T) {
	checkBucketsCountOnce(t, buckettest.AccessKey, func(*cluster, *buckettest.Server, bucket.Settings) {})
}

func TestBucketsUnderOneAccount(t *testing.T) {
	checkBucketsCountOnce(t, buckettest.AccessKey+"-NODE", func(c *cluster, server *buckettest.Server, b bucket.Settings) {
		server.Give(b, buckettest.AccessKey)
		for o := range server.ListObjectsIter(t.Context(), path.Base(b.URL), minio.ListObjectsOptions{Recursive: true}) {
			if c.must(o.Err); strings.Contains(o.Key, "/nodes/") { // The node writes it again, under the new owner.
				c.must(server.RemoveObject(t.Context(), path.Base(b.URL), o.Key, minio.RemoveObjectOptions{}))
			}
		}
	})
}

// checkBucketsCountOnce has three nodes drop their packs under an account each. It then gives them new keys, and changes their buckets.
func checkBucketsCountOnce(t *testing.T, keys string, change func(*cluster, *buckettest.Server, bucket.Settings)) {
	server := buckettest.Real(t)
	buckets := []bucket.Settings{server.NewBucket(), server.NewBucket(), server.NewBucket()}
	c := startWithBuckets(t, buckets...)
	sharing := func(n client.NodeStatus) bool { return n.Causes.Has(protocol.CauseBucketShared) }
	status := c.awaitEach(func(n client.NodeStatus) bool { return n.Bucket.Remote == fullPacks || sharing(n) }, c.Nodes()...)
	t.Run("with an account for each", func(t *testing.T) {
		known.Bug(t, "one-admin-over-all-accounts", func() error {
			if !slices.ContainsFunc(status.Nodes, sharing) {
				return known.Symptom("every node has dropped its old history, and the server's administrator can delete all of it")
			}
			return nil
		})
	})

	t.Log("under one account, two nodes take the history back, and it outlives the buckets")
	c.must(c.Down())
	t.Setenv(keyVariable, keys)
	for _, b := range buckets {
		change(c, server, b)
	}
	c.must(c.Up(c.context()))
	c.awaitEach(sharing, c.Nodes()...)
	c.awaitEach(func(n client.NodeStatus) bool { return n.Bucket.Remote == 0 }, "n2", "n3")
	c.awaitEach(func(n client.NodeStatus) bool { return n.Whole }, "n2", "n3")
	for _, b := range buckets {
		server.Delete(b)
		server.Make(b)
	}
	c.checkHolds("n2")
	c.checkHolds("n3")
}
