package join_test

import (
	"slices"
	"testing"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/internal/bucket/buckettest"
	"tidewater.example/tidewater/internal/lab/known"
	"tidewater.example/tidewater/internal/protocol"
)

func TestBucketsUnderOneAccount(t *testing.T) {
	server := buckettest.Real(t)
	c := startWithBuckets(t, server.NewBucket(), server.NewBucket(), server.NewBucket())
	sharing := func(n client.NodeStatus) bool { return n.Causes.Has(protocol.CauseBucketShared) }
	status := c.awaitEach(func(n client.NodeStatus) bool { return n.Bucket.Remote == fullPacks || sharing(n) }, c.Nodes()...)
	known.Bug(t, "one-account-holds-all-buckets", func() error {
		if !slices.ContainsFunc(status.Nodes, sharing) {
			return known.Symptom("every node has dropped its old history, and one key can delete all of it")
		}
		return nil
	})
}
