// Package rowcache keeps a store's rows in a fixed amount of memory that the garbage collector never sees.
//
// The store reads past the page cache, so this is all that spares a row in use a wait for the disk.
package rowcache

import (
	"hash/maphash"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"
)

// A shard starts with one page, and doubles when one overflows, so a small store takes little memory.
const maxShardPages = 128

// Cache is safe for concurrent use.
type Cache struct {
	seed    maphash.Seed
	shards  []shard
	memory  []byte
	pages   []page // maxShardPages for each shard
	isSpent func(key, value []byte) bool

	// steps counts the halvings that Shrink has made, of one shard after another.
	steps int
	bytes int64 // that all shards may grow to
}

type shard struct {
	mutex  sync.Mutex
	pages  atomic.Int64 // in use
	limit  int64        // of pages; 0 once the cache is closed
	writes Ticket
	_      [32]byte // one shard to a cache line
}

// hash picks a shard with its top half, and a page and a tag with the rest.
type hash uint64

func (h hash) tag() uint16 { return max(uint16(h>>8)&^spentBit, deadTag+1) }

// Ticket lets a reader fill in the row that it has missed, unless it may have changed since.
type Ticket uint64

// New returns a cache that will grow to about size bytes. When it is full it lets go first of the
// rows that were read and that isSpent picks, and then of those that were written longest ago.
func New(size int64, isSpent func(key, value []byte) bool) (*Cache, error) {
	c := &Cache{seed: maphash.MakeSeed(), isSpent: isSpent, shards: make([]shard, max(1, size/(maxShardPages*pageBytes)))}
	count := len(c.shards) * maxShardPages
	var err error
	if c.memory, err = reserve(count * pageBytes); err != nil {
		return nil, err
	}
	// Not at Close, since touch takes no lock. Whoever uses a page keeps the shards alive.
	runtime.AddCleanup(&c.shards[0], free, c.memory)
	c.pages = unsafe.Slice((*page)(unsafe.Pointer(&c.memory[0])), count)
	for i := range c.shards {
		c.shards[i].pages.Store(1)
		c.shards[i].limit = maxShardPages
	}
	c.bytes = int64(len(c.memory))
	return c, nil
}

// Close gives the memory back. After it the cache knows nothing.
func (c *Cache) Close() {
	for i := range c.shards {
		s := &c.shards[i]
		s.mutex.Lock()
		s.limit = 0
		s.mutex.Unlock()
	}
	discard(c.memory)
}

// Shrink lowers the size to which the cache may grow. It halves as few shards as that takes, and empties
// those that are then too large. One goroutine at a time may call it, and none after Close.
func (c *Cache) Shrink(size int64) {
	for ; c.bytes > max(size, int64(len(c.shards))*pageBytes); c.steps++ {
		number := c.steps % len(c.shards)
		s := &c.shards[number]
		s.mutex.Lock()
		s.limit /= 2
		if c.bytes -= s.limit * pageBytes; s.pages.Load() > s.limit {
			c.page(number, 0).marks[0].tag = 0
			discard(c.memory[number*maxShardPages*pageBytes:][:maxShardPages*pageBytes])
			s.pages.Store(1)
		}
		s.mutex.Unlock()
	}
}

func (c *Cache) hashOf(key []byte) hash { return hash(maphash.Bytes(c.seed, key)) }

func (c *Cache) shardOf(h hash) int { return int(uint64(h>>32) * uint64(len(c.shards)) >> 32) }

// lock returns a key's shard, locked, and its page, which is nil once the cache is closed.
func (c *Cache) lock(h hash) (*shard, *page) {
	s := &c.shards[c.shardOf(h)]
	if s.mutex.Lock(); s.limit == 0 {
		return s, nil
	}
	return s, c.pageOf(s, h)
}

func (c *Cache) pageOf(s *shard, h hash) *page {
	return c.page(c.shardOf(h), int(int64(h)&(s.pages.Load()-1)))
}

func (c *Cache) page(shard, number int) *page { return &c.pages[shard*maxShardPages+number] }

// touchRows is how many rows touch takes.
const touchRows = 32

const lineBytes = 64

// touch starts to bring the rows with some hashes from memory, so that the waits for them overlap. It
// takes no lock, and ignores what it reads.
//
//go:norace
func (c *Cache) touch(hashes []hash) {
	var pages [touchRows]*page
	for i, h := range hashes {
		pages[i] = c.pageOf(&c.shards[c.shardOf(h)], h)
	}
	var sum uint16
	for _, p := range pages[:len(hashes)] {
		sum += p.marks[0].tag + p.marks[16].tag
	}
	var offsets [touchRows]int
	for i, h := range hashes {
		p, tag, j := pages[i], h.tag(), 0
		for count := min(int(p.marks[0].tag), maxRecords); j < count && p.marks[j+1].tag&^spentBit != tag; {
			j++
		}
		offsets[i] = min(int(p.marks[j].end), dataBytes-2*lineBytes) // where the row is, or would go
	}
	for i, p := range pages[:len(hashes)] {
		sum += uint16(p.data[offsets[i]] + p.data[offsets[i]+lineBytes] + p.data[offsets[i]+2*lineBytes-1])
	}
	runtime.KeepAlive(sum)
	runtime.KeepAlive(c)
}

// Get returns a copy of a row's value. If the cache lacks the row it returns nil; the caller then reads the
// store, and may pass what it finds to Fill.
func (c *Cache) Get(key []byte) ([]byte, Ticket) { return c.get(nil, c.hashOf(key), key) }

func (c *Cache) get(buffer []byte, h hash, key []byte) ([]byte, Ticket) {
	s, p := c.lock(h)
	defer s.mutex.Unlock()
	if p != nil {
		if i := p.find(h, key); i >= 0 {
			_, value := p.record(i)
			return append(buffer, value...), 0
		}
	}
	return nil, s.writes
}

// Buffer has room for any value that a cache holds.
type Buffer [maxRecordBytes]byte

// Load calls found for each key in turn, with its value in the buffer, or with nil if the cache lacks the row.
func (c *Cache) Load(keys [][]byte, buffer *Buffer, found func(i int, value []byte)) {
	var hashes [touchRows]hash
	for first := 0; first < len(keys); first += touchRows {
		some := keys[first:min(len(keys), first+touchRows)]
		for i, key := range some {
			hashes[i] = c.hashOf(key)
		}
		c.touch(hashes[:len(some)])
		for i, key := range some {
			value, _ := c.get(buffer[:0], hashes[i], key)
			found(first+i, value)
		}
	}
}

// Change is a row's new value. With nil the cache forgets the row.
type Change struct{ Key, Value []byte }

// Put records changes that the store has already taken.
func (c *Cache) Put(changes ...Change) {
	var hashes [touchRows]hash
	for some := range slices.Chunk(changes, touchRows) {
		for i := range some {
			hashes[i] = c.hashOf(some[i].Key)
		}
		c.touch(hashes[:len(some)])
		for i := range some {
			c.put(hashes[i], some[i].Key, some[i].Value)
		}
	}
}

func (c *Cache) put(h hash, key, value []byte) {
	s, p := c.lock(h)
	defer s.mutex.Unlock()
	if s.writes++; p == nil {
		return
	}
	if i := p.find(h, key); i >= 0 {
		if p.overwrite(i, value) {
			return
		}
		p.kill(i)
	}
	c.insert(s, h, key, value, false)
}

// Fill adds a row that was read from the store after Get gave the ticket.
func (c *Cache) Fill(key, value []byte, ticket Ticket) {
	h := c.hashOf(key)
	s, p := c.lock(h)
	defer s.mutex.Unlock()
	if p != nil && value != nil && s.writes == ticket && p.find(h, key) < 0 {
		c.insert(s, h, key, value, c.isSpent(key, value))
	}
}

// insert adds a row that is not in its page, unless it is too large.
func (c *Cache) insert(s *shard, h hash, key, value []byte, spent bool) {
	p, size := c.pageOf(s, h), recordBytes(key, value)
	if len(value) == 0 || size > maxRecordBytes || len(key) > maxKeyBytes {
		return
	}
	if !p.hasRoom(size) {
		// Moving a page's records costs as much as several rows do, so it should leave room for several.
		const spareBytes = dataBytes / 8
		for p.compact(); !p.hasRoom(size+spareBytes) && s.pages.Load() < s.limit; p = c.pageOf(s, h) {
			c.double(s, c.shardOf(h))
		}
		if !p.hasRoom(size) {
			p.evict(size + spareBytes)
		}
	}
	p.add(h, key, value, spent)
}

// double splits each page of a shard.
func (c *Cache) double(s *shard, number int) {
	half := int(s.pages.Load())
	s.pages.Add(int64(half))
	for i := range half {
		low, high := c.page(number, i), c.page(number, half+i)
		high.marks[0].tag = 0
		for j := range low.count() {
			if key, _ := low.record(j); !low.isDead(j) && c.pageOf(s, c.hashOf(key)) == high {
				copy(high.push(low.marks[j+1].tag, len(low.bytes(j))), low.bytes(j))
				low.kill(j)
			}
		}
		low.compact()
	}
}
