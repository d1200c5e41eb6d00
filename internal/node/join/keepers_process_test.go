package join_test

import (
	"errors"
	"slices"
	"strings"
	"sync"
	"testing"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/bucket"
	"tidewater.example/tidewater/internal/bucket/buckettest"
	"tidewater.example/tidewater/internal/lab/localnet/localnettest"
	"tidewater.example/tidewater/internal/node/nodedir"
	"tidewater.example/tidewater/internal/node/pack/packtest"
	"tidewater.example/tidewater/receipt"
)

// restartKeeping gives some nodes their buckets, and a keep_bytes. With 0 they are keepers.
func (c *cluster) restartKeeping(bytes int64, buckets map[string]bucket.Settings, names ...string) {
	c.stopStored(names...)
	for _, name := range names {
		c.setBucket(name, &nodedir.Bucket{Settings: buckets[name], KeepBytes: bytes})
	}
	c.must(c.Start(names...))
}

// checkDropsNothing waits until some nodes have uploaded their packs, and have heard that keepers are too few.
func (c *cluster) checkDropsNothing(names ...string) {
	c.t.Helper()
	c.awaitEach(func(n client.NodeStatus) bool {
		if n.Bucket.Remote > 0 {
			c.t.Fatalf("%s has dropped packs", n.Name)
		}
		return n.Bucket.Packs == fullPacks && n.Causes.Has("few-keepers")
	}, names...)
}

// checkEveryReceipt fetches a new receipt for each saved write, and verifies it.
func (c *cluster) checkEveryReceipt() {
	c.t.Helper()
	const readers = 8
	ctx, failures := c.context(), make([]error, readers)
	var reading sync.WaitGroup
	for reader := range readers {
		reading.Go(func() {
			for i := reader; i < len(c.saved) && failures[reader] == nil; i += readers {
				r, err := c.writer.Receipt(ctx, c.saved[i])
				if err == nil {
					_, err = receipt.Verify(r, c.Genesis.ID())
				}
				if failures[reader] = err; err != nil {
					return
				} else if _, body, _ := entry.ParseHeader(r.Entry); string(body) != string(c.writes[i].Body()) {
					failures[reader] = errors.New("a receipt is for another write")
				}
			}
		})
	}
	reading.Wait()
	c.must(errors.Join(failures...))
}

func TestTheHistoryOutlivesEveryBucketAndAMinority(t *testing.T) {
	server, buckets := buckettest.Real(t), map[string]bucket.Settings{}
	c := startWithFullPacks(t, 5)
	for _, name := range c.Nodes() {
		buckets[name] = server.NewBucket()
	}
	t.Log("every member wants to drop its packs, so none does")
	c.restartKeeping(1, buckets, c.Nodes()...)
	c.checkDropsNothing(c.Nodes()...)

	t.Log("beside three keepers, the other two drop all")
	c.restartKeeping(0, buckets, "n1", "n2", "n3")
	c.awaitDropped("n4", "n5")
	c.awaitReady(c.Nodes()...)
	c.run(0, "on the disks of at least 3 of the 5 voters", "status", "--as", c.Profile("bank1"))

	t.Log("under load, every bucket is deleted, and two of the keepers are wiped")
	defer c.keepWriting()()
	for _, b := range buckets {
		server.Delete(b)
		defer server.Make(b) // for the cleanup
	}
	c.wipe("n1", "n2")
	c.write(600)
	c.checkEveryReceipt()
	c.run(0, "Valid", "audit", c.export(), "--genesis", c.GenesisPath())
	if saved, err := c.writer.Write(c.context(), c.writes[0]); err != nil || !saved.Duplicate || saved.Position != c.saved[0] {
		t.Fatalf("resending the oldest write gives %+v (%v)", saved, err)
	}

	t.Log("the wiped keepers get it all back from the last one, which can then go too")
	c.must(c.Start("n1", "n2"))
	c.checkHolds("n1")
	c.checkHolds("n2")
	c.wipe("n3")
	c.checkEveryReceipt()
}

func TestPacksComeBackWhenTheKeepersShareShrinks(t *testing.T) {
	server := buckettest.Real(t)
	shared := server.NewBucket()
	buckets := map[string]bucket.Settings{"n1": shared, "n2": shared, "n3": shared, "n4": shared}
	c := startWithFullPacks(t, 4)
	c.restartKeeping(1, buckets, "n1", "n2")
	c.awaitDropped("n1", "n2")

	t.Log("two keepers that give up together drop nothing")
	c.restartKeeping(1, buckets, "n3", "n4")
	c.checkDropsNothing("n3", "n4")
	c.restartKeeping(0, buckets, "n3", "n4")
	c.awaitReady(c.Nodes()...)

	t.Log("the guard refuses to replace a keeper by a node that drops, and the members overrule it")
	admission, err := c.AddNode("n5", "bank4", "")
	c.must(err)
	c.setBucket("n5", &nodedir.Bucket{Settings: shared, KeepBytes: 1})
	c.must(errors.Join(c.Start("n5"), c.Advertise()))
	c.overrule("few-keepers", governance.Action{Nodes: governance.NodeChange{Add: []governance.Admission{admission}, Retire: []string{"n4"}}})
	c.awaitStatus(func(status *client.Status) bool {
		return slices.ContainsFunc(status.Nodes, func(n client.NodeStatus) bool { return strings.Contains(n.Keep, "half of the voters must first keep") })
	})

	t.Log("the others take the packs back, so those outlive the bucket, the last keeper and the retired one")
	c.awaitStatus(func(status *client.Status) bool { return status.History.Voters == 4 && !status.History.Short() })
	server.Delete(shared)
	c.must(c.Kill("n3", "n4"))
	c.checkEveryReceipt()
	server.Make(shared)
	c.must(c.Start("n3", "n4"))

	t.Log("with a second keeper, the retired one may go, and the others drop again")
	c.restartKeeping(0, buckets, "n1")
	c.awaitSafe("n4")
	c.awaitDropped("n2", "n5")
	if packtest.PackedUntil(c.DataDir("n1"), 0) < fullPacks<<smallPackHeight {
		t.Error("the new keeper lacks packs")
	}
}

// overrule passes an action to which the guard must object by a rule.
func (c *cluster) overrule(rule string, action governance.Action) {
	c.t.Helper()
	id, err := c.Pass(c.context(), action)
	if refusal, ok := errors.AsType[*client.Error](err); !ok || refusal.Rule != rule {
		c.t.Fatalf("the vote ends with %v", err)
	}
	for _, member := range c.Genesis.Charter.Members[:9] {
		_, _ = localnettest.Client(c.t, c.Network, member.Name).VoteAnyway(c.context(), id, true) // Those after the deciding one are refused.
	}
	c.must(c.AwaitApplied(c.context(), id))
}
