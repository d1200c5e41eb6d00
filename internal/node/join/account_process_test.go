package join_test

import (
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

// keyPrefixVariable, if set, gives every node that is started a key of one account.
const keyPrefixVariable = "TIDEWATER_TEST_KEY_PREFIX"

func accessKeyOf(node string) string { return os.Getenv(keyPrefixVariable) + node }

func TestBucketsUnderOneAccount(t *testing.T) {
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

	t.Log("with different keys of one account, two nodes take the history back, and it outlives the buckets")
	c.must(c.Down())
	t.Setenv(keyPrefixVariable, buckettest.AccessKey+"-")
	for _, b := range buckets {
		server.Give(b, buckettest.AccessKey)
		for o := range server.ListObjectsIter(t.Context(), path.Base(b.URL), minio.ListObjectsOptions{Recursive: true}) {
			if c.must(o.Err); strings.Contains(o.Key, "/nodes/") { // The node writes it again, under the new owner.
				c.must(server.RemoveObject(t.Context(), path.Base(b.URL), o.Key, minio.RemoveObjectOptions{}))
			}
		}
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
