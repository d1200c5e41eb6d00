package state

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/entry"
	rowstore "tidewater.example/tidewater/internal/node/store"
	"tidewater.example/tidewater/trade"
)

const warmBills = 500

// eachBill saves a member's write on every bill, and waits until the store has them.
func (c *chain) eachBill(member string, write func(number int) entry.Write) {
	var writes []entry.Write
	for number := range warmBills {
		writes = append(writes, write(number))
	}
	c.save(member, writes...)
	c.settle(false)
}

// restarted returns a chain whose bills are in files, and not in its cache.
func restarted(t *testing.T) (*chain, *diskStore) {
	disk := vfs.NewMem()
	c := newChain(t, disk)
	c.eachBill("shipper1", func(number int) entry.Write { return issue(number, "bank1") })
	check(t, c.Close())
	c = c.resume(must(Open(configOn(disk, c.people))))
	t.Cleanup(func() { _ = c.Close() })
	return c, c.store.(*diskStore)
}

func TestAWarmedCacheSparesTheFirstWritesTheirReads(t *testing.T) {
	c, s := restarted(t)
	s.warm(time.Hour)
	s.warming.done.Wait()
	before := c.StoreStats().Reads
	c.eachBill("bank1", func(number int) entry.Write { return transfer(number, 1, "bank2") })
	if reads := c.StoreStats().Reads - before; reads > warmBills/10 {
		t.Errorf("%d transfers took %d reads", warmBills, reads)
	}
	c.checkAgainstTwin()
}

func TestWarmingBringsBackNoRowThatHasChangedSinceItBegan(t *testing.T) {
	c, s := restarted(t)
	view := must(s.beginWarming())
	defer view.Close()
	c.eachBill("bank1", func(number int) entry.Write { return transfer(number, 1, "bank2") })
	check(t, s.warmRange(view, rowstore.Range{}))
	for number := range warmBills {
		key := trade.Key(trade.KindBill, issue(number, "").Document)
		if history := must(trade.DecodeHistory(trade.KindBill, must(s.get(key)))); history.Version != 2 {
			t.Fatalf("bill %d is at version %d", number, history.Version)
		}
	}
}
