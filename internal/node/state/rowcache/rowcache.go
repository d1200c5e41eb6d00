// Package rowcache keeps a store's rows in a fixed amount of memory that the garbage collector never sees.
//
// The store reads past the page cache, so this is all that spares a row in use a wait for the disk.
package rowcache

import (
	"hash/maphash"
	"runtime"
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

func (h hash) tag() uint16 { return uint16(h>>8) &^ spentBit }

// Ticket lets a reader fill in the row that it has missed, unless it may have changed since.
type Ticket uint64

// New returns a cache that will grow to about size bytes. When it is full it lets go first of the
// rows that isSpent picks, and then of those that were written longest ago.
func New(size int64, isSpent func(key, value []byte) bool) (*Cache, error) {
	c := &Cache{seed: maphash.MakeSeed(), isSpent: isSpent, shards: make([]shard, max(1, size/(maxShardPages*pageBytes)))}
	count := len(c.shards) * maxShardPages
	var err error
	if c.memory, err = reserve(count * pageBytes); err != nil {
		return nil, err
	}
	// Not at Close, since Touch takes no lock. Whoever uses a page keeps the shards alive.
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

// TouchRows is how many rows Touch takes.
const TouchRows = 16

const lineBytes = 64

// Touch starts to bring the rows of some keys from memory, so that the waits for them overlap. It
// takes no lock, and ignores what it reads.
//
//go:norace
func (c *Cache) Touch(count int, key func(i int) []byte) {
	var pages [TouchRows]*page
	var tags [TouchRows]uint16
	for i := range count {
		h := c.hashOf(key(i))
		pages[i], tags[i] = c.pageOf(&c.shards[c.shardOf(h)], h), h.tag()
	}
	var sum uint16
	for _, p := range pages[:count] {
		sum += p.marks[0].tag + p.marks[16].tag + p.marks[32].tag
	}
	var offsets [TouchRows]int
	for i, p := range pages[:count] {
		for j := range min(int(p.marks[0].tag), maxRecords) {
			if p.marks[j+1].tag&^spentBit == tags[i] {
				offsets[i] = min(int(p.marks[j].end), dataBytes-2*lineBytes)
				break
			}
		}
	}
	for i, p := range pages[:count] {
		sum += uint16(p.data[offsets[i]] + p.data[offsets[i]+lineBytes])
	}
	runtime.KeepAlive(sum)
	runtime.KeepAlive(c)
}

// Get appends a row's value to buffer. If the cache lacks the row it returns nil; the caller then reads the
// store, and may pass what it finds to Fill.
func (c *Cache) Get(buffer, key []byte) ([]byte, Ticket) {
	h := c.hashOf(key)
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

// Put records a change that the store has already taken. Nil deletes the row.
func (c *Cache) Put(key, value []byte) {
	h := c.hashOf(key)
	s, p := c.lock(h)
	defer s.mutex.Unlock()
	if s.writes++; p == nil {
		return
	}
	if i := p.find(h, key); i >= 0 {
		p.remove(i)
	}
	c.insert(s, h, key, value)
}

// Fill adds a row that was read from the store after Get gave the ticket.
func (c *Cache) Fill(key, value []byte, ticket Ticket) {
	h := c.hashOf(key)
	s, p := c.lock(h)
	defer s.mutex.Unlock()
	if p != nil && value != nil && s.writes == ticket && p.find(h, key) < 0 {
		c.insert(s, h, key, value)
	}
}

// insert adds a row that is not in its page, unless it is too large.
func (c *Cache) insert(s *shard, h hash, key, value []byte) {
	p, size := c.pageOf(s, h), 1+len(key)+len(value)
	if len(value) == 0 || size > maxRecordBytes || len(key) > maxKeyBytes {
		return
	}
	for !p.hasRoom(size) && s.pages.Load() < s.limit {
		c.double(s, c.shardOf(h))
		p = c.pageOf(s, h)
	}
	for !p.hasRoom(size) {
		p.remove(max(p.oldestSpent(), 0))
	}
	p.add(h, key, value, c.isSpent(key, value))
}

// double splits each page of a shard.
func (c *Cache) double(s *shard, number int) {
	half := int(s.pages.Load())
	s.pages.Add(int64(half))
	for i := range half {
		low, high := c.page(number, i), c.page(number, half+i)
		old := *low
		low.marks[0].tag, high.marks[0].tag = 0, 0
		for j := range old.count() {
			key, value := old.record(j)
			h := c.hashOf(key)
			c.pageOf(s, h).add(h, key, value, old.isSpent(j))
		}
	}
}
