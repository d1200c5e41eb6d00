package state

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/internal/lab/bubble"
	"tidewater.example/tidewater/internal/lab/effort"
	"tidewater.example/tidewater/trade"
)

// sizeAfterPowerCut returns the size from which a start would replay, once the machine has come to rest.
func (c *chain) sizeAfterPowerCut(disk *vfs.MemFS) uint64 {
	synctest.Wait()
	m := must(Open(configOn(disk.CrashClone(vfs.CrashCloneCfg{}), c.people)))
	defer m.Close()
	if m.Size() != c.Saved() {
		c.t.Fatalf("the disk has size %d, and the machine says %d", m.Size(), c.Saved())
	}
	return m.Size()
}

func TestTheStateIsSavedOnRequest(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		disk := vfs.NewCrashableMem()
		c := newChain(t, disk)
		c.save("shipper1", issue(1, "bank1"))
		first := c.settle(false)
		if got := c.sizeAfterPowerCut(disk); got != 0 {
			t.Fatalf("size %d was saved for no reason", got)
		}
		c.SaveThrough(first + 1)
		if got := c.sizeAfterPowerCut(disk); got != first {
			t.Fatalf("the disk has size %d, not %d", got, first)
		}
		if second := c.settle(false); c.sizeAfterPowerCut(disk) != second {
			t.Fatalf("the request was forgotten before size %d was durable", second)
		}
	})
}

func TestAQuietStateIsSaved(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		disk := vfs.NewCrashableMem()
		c := newChain(t, disk)
		c.save("shipper1", issue(1, "bank1"))
		size := c.settle(false)
		time.Sleep(saveEvery + trailerTick)
		if got := c.sizeAfterPowerCut(disk); got != size {
			t.Fatalf("the disk has size %d, not %d", got, size)
		}
	})
}

// setRecords gives some records a value of a length, a few to a request.
func (c *chain) setRecords(count, length int, round string) {
	for i := range count {
		c.save("bank1", trade.AppendRecord(fmt.Sprint("key", i), fmt.Sprint(round, i), make([]byte, length), true))
		if i%100 == 99 {
			c.settle(false)
		}
	}
	c.settle(false)
}

const largeValue = 64_000

// Few entries and few new bytes can stand for a long replay.
func TestReplacingLargeRowsSavesTheState(t *testing.T) {
	effort.Medium(t)
	bubble.Run(t, func(t *testing.T) {
		disk := vfs.NewCrashableMem()
		c := newChain(t, disk)
		const count = saveBytes/largeValue + 300
		c.setRecords(count, largeValue, "large")
		before := c.Size()
		c.SaveThrough(before)
		synctest.Wait()
		c.setRecords(count, 1, "blank")
		if synctest.Wait(); c.Saved() <= before {
			t.Fatal("a start would replace every row again")
		}
	})
}

func TestRowsAreFetchedAheadInProportionToTheEntries(t *testing.T) {
	const count = 300
	c, disk := newChain(t, nil), vfs.NewMem()
	c.setRecords(count, largeValue, "large")
	follower := c.resume(must(Open(configOn(disk, c.people))))
	defer follower.Close()
	check(t, follower.follow(c.entries...))
	check(t, follower.Advance())
	follower.waitForStore()

	c.setRecords(count, 1, "blank")
	blanking := c.entries[follower.Size():]
	spaces, held := map[*workspace]bool{}, 0
	for _, u := range must(follower.PrepareEntries(blanking, false)) {
		if w := u.signed.space; !spaces[w] {
			spaces[w], held = true, held+len(w.rows.bytes)
		}
	}
	if held > 2<<10*count {
		t.Errorf("%d small writes hold %d bytes of rows", count, held)
	}
	check(t, follower.follow(blanking...)) // The root entries check the digest.
}
