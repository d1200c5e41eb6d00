package state

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

var seeds = flag.Int("seeds", 6, "how many seeds each random test runs")

func forSeeds(t *testing.T, run func(t *testing.T, random *rand.Rand)) {
	for seed := range uint64(*seeds) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			run(t, rand.New(rand.NewPCG(seed, 0)))
		})
	}
}

// TestRandomHistoriesMatchTwin mixes stale prefetches, rollbacks, commits, a lagging store and old views.
func TestRandomHistoriesMatchTwin(t *testing.T) {
	forSeeds(t, func(t *testing.T, random *rand.Rand) {
		runRandomHistory(newChain(t, nil), random)
		runRandomHistory(newChain(t, vfs.NewMem()), random)
	})
}

func runRandomHistory(c *chain, random *rand.Rand) {
	type heldView struct {
		View
		want twin
	}
	var views []heldView
	var prepared []*Request
	var readers sync.WaitGroup
	committed, ends, roots := newTwin(c.people.Genesis), []uint64{1}, []uint64{1}
	for range 400 {
		switch random.IntN(14) {
		case 0, 1, 2, 3:
			prepared = append(prepared, c.PrepareRequest(c.randomRequest(random)))
		case 4, 5, 6, 7:
			if len(prepared) > 0 {
				c.buildToEnd(prepared[0])
				prepared, ends = prepared[1:], append(ends, c.Size())
			}
		case 8:
			ends, roots = append(ends, c.root(false)), append(roots, c.Size())
		case 9:
			if size := ends[random.IntN(len(ends))]; size >= committed.size {
				c.Rollback(size)
				c.cut(size)
				ends, roots = through(ends, size), through(roots, size)
				if c.Digest() != committed.after(c.entries[committed.size:]).digest() {
					c.t.Fatalf("the digest is wrong after a rollback to %d", size)
				}
			}
		case 10:
			size := max(committed.size, roots[len(roots)-1-random.IntN(min(2, len(roots)))])
			c.Commit(size)
			committed = committed.after(c.entries[committed.size:size])
			views = append(views, heldView{c.View(), committed})
		case 11:
			c.Durable(min(committed.size, random.Uint64N(2*committed.size)))
			c.waitForStore()
		case 12:
			c.log.trim(c.trailer.oldest.Load().end, c.log.end) // early, so that fetched rows go stale
		case 13:
			if len(views) > 0 {
				v, page := views[0], 5+random.IntN(40)
				views = views[1:]
				readers.Go(func() {
					defer v.Release()
					if err := v.want.compare(v.View, page); err != nil {
						c.t.Error(err)
					}
				})
			}
		}
	}
	readers.Wait()
	for _, v := range views {
		check(c.t, v.want.compare(v.View, 30))
		v.Release()
	}
	c.settle(false)
	c.checkAgainstTwin()

	follower := newChain(c.t, nil)
	check(c.t, follower.follow(c.entries[1:]...))
	if follower.Digest() != c.Digest() {
		c.t.Fatal("a follower's digest differs from the leader's")
	}
}

func through(sizes []uint64, limit uint64) []uint64 {
	for sizes[len(sizes)-1] > limit {
		sizes = sizes[:len(sizes)-1]
	}
	return sizes
}

func TestMemoryIsFreedOnceTheStoreHasIt(t *testing.T) {
	c, random := newChain(t, nil), rand.New(rand.NewPCG(1, 0))
	old := c.View()
	for range 20 {
		c.PrepareRequest(c.randomRequest(random)) // and dropped
		c.buildToEnd(c.PrepareRequest(c.randomRequest(random)))
		c.settle(false)
	}
	if c.Backlog() != 0 {
		t.Fatalf("an old view holds the store back by %d bytes", c.Backlog())
	}
	old.Release()
	c.settle(false)
	c.settle(false)
	if chunks := len(c.log.chunks.Load().chunks); chunks > int(c.log.keptChunks)+1 || c.log.end.chunk() < 2*c.log.keptChunks {
		t.Fatalf("%d of %d chunks stay in memory", chunks, c.log.end.chunk())
	}
}

func TestPrefetchSparesApplyAllReads(t *testing.T) {
	c := newChain(t, vfs.NewMem())
	c.save("shipper1", issue(1, "bank1"))
	c.settle(false)
	before := c.txn.misses
	c.save("shipper1", issue(2, "bank1"))
	c.save("bank1", note(1, "a"), transfer(1, 1, "bank2"))
	if misses := c.txn.misses - before; misses > 0 {
		t.Fatalf("apply read the store %d times", misses)
	}
}
