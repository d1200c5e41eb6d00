package state

import (
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/node/disk"
	"tidewater.example/tidewater/trade"
)

const warmBills = 3000

// eachBill saves a member's write on every bill, and waits until the store has them.
func (c *chain) eachBill(member string, write func(number int) entry.Write) {
	var writes []entry.Write
	for number := range warmBills {
		if writes = append(writes, write(number)); len(writes) == 500 {
			c.save(member, writes...)
			writes = nil
		}
	}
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
	c.Warm()
	s.warming.done.Wait()
	before := c.StoreStats().Reads
	c.eachBill("bank1", func(number int) entry.Write { return transfer(number, 1, "bank2") })
	if reads := c.StoreStats().Reads - before; reads > warmBills/10 {
		t.Errorf("%d transfers took %d reads", warmBills, reads)
	}
	c.checkAgainstTwin()
}

func TestTheFirstWriteEndsTheFillingOfTheCache(t *testing.T) {
	c, s := restarted(t)
	c.save("bank1", transfer(0, 1, "bank2"))
	check(t, s.fillCache())
	if row, _ := s.cache.Get(trade.BillKey(issue(1, "").Document)); row != nil {
		t.Error("the cache is filled while the cores are needed")
	}
}

func TestWarmingBringsBackNoRowThatHasChangedSinceItBegan(t *testing.T) {
	c, s := restarted(t)
	view := must(s.beginWarming())
	defer view.Close()
	c.eachBill("bank1", func(number int) entry.Write { return transfer(number, 1, "bank2") })
	check(t, s.warmRange(view, wantedByWrites[0]))
	for number := range warmBills {
		key := trade.Key(trade.KindBill, issue(number, "").Document)
		if history := must(trade.DecodeHistory(trade.KindBill, must(s.get(key)))); history.Version != 2 {
			t.Fatalf("bill %d is at version %d", number, history.Version)
		}
	}
}

// cachingFS counts the reads of tables that a page cache would have to pass on to the disk.
type cachingFS struct {
	vfs.FS
	mutex  sync.Mutex
	cached map[cachedPage]bool
	misses int
}

type cachedPage struct {
	file   string
	number int64
}

type cachingFile struct {
	vfs.File
	fs   *cachingFS
	name string
}

func (fs *cachingFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(name, options...)
	if err != nil || !strings.HasSuffix(name, ".table") {
		return file, err
	}
	return cachingFile{file, fs, name}, nil
}

func (f cachingFile) ReadAt(into []byte, offset int64) (int, error) {
	f.fs.mutex.Lock()
	defer f.fs.mutex.Unlock()
	before := len(f.fs.cached)
	for at := offset; at < offset+int64(len(into)); at += disk.PageBytes {
		f.fs.cached[cachedPage{f.name, at / disk.PageBytes}] = true
	}
	if len(f.fs.cached) > before {
		f.fs.misses++
	}
	return f.File.ReadAt(into, offset)
}

func (fs *cachingFS) missesOf(work func()) int {
	count := func() int {
		fs.mutex.Lock()
		defer fs.mutex.Unlock()
		return fs.misses
	}
	before := count()
	work()
	return count() - before
}

func TestAFewReadsAtTheStartSpareABacklogAllOfItsOwn(t *testing.T) {
	fs := &cachingFS{FS: vfs.NewMem(), cached: map[cachedPage]bool{}}
	c := newChain(t, fs.FS)
	c.eachBill("shipper1", func(number int) entry.Write { return issue(number, "bank1") })
	check(t, c.Close())
	c = c.resume(must(Open(configOn(fs, c.people))))
	defer c.Close()
	s := c.store.(*diskStore)
	s.config.CacheBytes = 1 // so that no run is copied to the row cache, as most of a large ledger is not
	atStart := fs.missesOf(func() {
		c.Warm()
		s.warming.done.Wait()
	})
	inBacklog := fs.missesOf(func() {
		for number := range warmBills {
			must(s.get(trade.BillKey(issue(number, "").Document)))
		}
	})
	if atStart > 20 || inBacklog > 0 {
		t.Errorf("the start took %d reads of the disk, and %d bills then took %d", atStart, warmBills, inBacklog)
	}
	c.eachBill("bank1", func(number int) entry.Write { return transfer(number, 1, "bank2") })
	c.checkAgainstTwin()
}
