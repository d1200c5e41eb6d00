package state

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/trade"
)

func TestRecentStatesMatchTheirTwinsAfterTheStoreHasPassedThem(t *testing.T) {
	forSeeds(t, func(t *testing.T, random *rand.Rand) {
		c := newChain(t, vfs.NewMem())
		c.log.recentBytes = benchShape.recentBytes
		twins := []twin{newTwin(c.people.Genesis)}
		for range 8 {
			c.buildToEnd(c.PrepareRequest(c.randomRequest(random)))
			last := twins[len(twins)-1]
			twins = append(twins, last.after(c.entries[last.size:c.settle(false)]))
		}
		for _, want := range twins {
			view, recent := c.ViewAt(want.size)
			if !recent {
				t.Fatalf("the state of %d entries has gone", want.size)
			}
			check(t, want.compare(view, 30))
			view.Release()
		}
	})
}

func TestAStateIsRecentForATimeAndSoManyBytes(t *testing.T) {
	c := newChain(t, nil)
	isRecent := func(size uint64) bool {
		view, recent := c.ViewAt(size)
		if recent {
			view.Release()
		}
		return recent
	}
	first := c.settle(false)
	c.now = c.now.Add(time.Hour) // a state that was the newest until now is recent, however old
	c.save("bank1", trade.PutRecord("key", 0, nil, false))
	second := c.settle(false)
	if !isRecent(first) || !isRecent(second) || isRecent(second-1) || isRecent(second+1) {
		t.Error("the recent states are not just those that end with a committed root entry")
	}
	c.now = c.now.Add(recentFor)
	if c.settle(false); isRecent(first) || !isRecent(second) {
		t.Error("a state does not go when its time is up")
	}
	c.save("bank1", trade.PutRecord("key", 1, make([]byte, c.log.recentBytes), false))
	if c.settle(false); isRecent(second) {
		t.Error("a state stays behind too many bytes")
	}
}
