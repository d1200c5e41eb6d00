package join_test

import (
	"cmp"
	"os"
	"slices"
	"testing"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/internal/bucket"
	"tidewater.example/tidewater/internal/bucket/buckettest"
	"tidewater.example/tidewater/internal/lab/known"
	"tidewater.example/tidewater/internal/protocol"
)

// oneKeyVariable, if set, is the access key of every node that is started.
const oneKeyVariable = "TIDEWATER_TEST_ONE_KEY"

func accessKeyOf(node string) string { return cmp.Or(os.Getenv(oneKeyVariable), node) }

func TestBucketsUnderOneAccount(t *testing.T) {
	server := buckettest.Real(t)
	buckets := []bucket.Settings{server.NewBucket(), server.NewBucket(), server.NewBucket()}
	c := startWithBuckets(t, buckets...)
	sharing := func(n client.NodeStatus) bool { return n.Causes.Has(protocol.CauseBucketShared) }
	status := c.awaitEach(func(n client.NodeStatus) bool { return n.Bucket.Remote == fullPacks || sharing(n) }, c.Nodes()...)
	t.Run("with a key for each", func(t *testing.T) {
		known.Bug(t, "one-account-holds-all-buckets", func() error {
			if !slices.ContainsFunc(status.Nodes, sharing) {
				return known.Symptom("every node has dropped its old history, and one account can delete all of it")
			}
			return nil
		})
	})

	t.Log("with one key for all, two nodes take the history back, and it outlives the buckets")
	c.must(c.Down())
	t.Setenv(oneKeyVariable, buckettest.AccessKey)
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
