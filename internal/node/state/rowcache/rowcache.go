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
	pages   []shardMemory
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
	claim  byte     // is only ever written, which takes the line from other cores before the lock needs it
	_      [31]byte // one shard to a cache line
}

// hash picks a shard with its top half, and a page and a tag with the rest.
type hash uint64

func (h hash) tag() byte     { return max(byte(h>>16), deadTag+1) }
func (h hash) check() uint16 { return uint16(h) & checkBits }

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
	c.pages = unsafe.Slice((*shardMemory)(unsafe.Pointer(&c.memory[0])), len(c.shards))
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
			c.pages[number].heads[0] = head{}
			discard(c.memory[number*maxShardPages*pageBytes:][:maxShardPages*pageBytes])
			s.pages.Store(1)
		}
		s.mutex.Unlock()
	}
}

func (c *Cache) hashOf(key []byte) hash { return hash(maphash.Bytes(c.seed, key)) }

func (c *Cache) shardOf(h hash) int { return int(uint64(h>>32) * uint64(len(c.shards)) >> 32) }

// lock returns a key's shard, locked, and its page, which has no head once the cache is closed.
func (c *Cache) lock(h hash) (*shard, page) {
	s := &c.shards[c.shardOf(h)]
	if s.mutex.Lock(); s.limit == 0 {
		return s, page{}
	}
	return s, c.pageOf(s, h)
}

func (c *Cache) pageOf(s *shard, h hash) page {
	return c.page(c.shardOf(h), int(int64(h)&(s.pages.Load()-1)))
}

func (c *Cache) page(shard, number int) page {
	memory := &c.pages[shard]
	return page{&memory.heads[number], memory.data[number][:]}
}

// Get returns a copy of a row's value. If the cache lacks the row it returns nil; the caller then reads the
// store, and may pass what it finds to Fill.
func (c *Cache) Get(key []byte) ([]byte, Ticket) { return c.get(nil, c.hashOf(key), key) }

func (c *Cache) get(buffer []byte, h hash, key []byte) ([]byte, Ticket) {
	s, p := c.lock(h)
	defer s.mutex.Unlock()
	if p.head != nil {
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
		present := c.touch(hashes[:len(some)], false)
		for i, key := range some {
			var value []byte
			if present>>i&1 == 1 { // It is always safe to miss a row.
				value, _ = c.get(buffer[:0], hashes[i], key)
			}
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
		c.touch(hashes[:len(some)], true)
		for i := range some {
			c.put(hashes[i], some[i].Key, some[i].Value)
		}
	}
}

func (c *Cache) put(h hash, key, value []byte) {
	s, p := c.lock(h)
	defer s.mutex.Unlock()
	if s.writes++; p.head == nil {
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
	if p.head != nil && value != nil && s.writes == ticket && p.find(h, key) < 0 {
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
		*high.head = head{}
		for j := range int(low.count) {
			if key, _ := low.record(j); !low.isDead(j) && c.pageOf(s, c.hashOf(key)).head == high.head {
				copy(high.push(low.tags[j], low.marks[j+1], len(low.bytes(j))), low.bytes(j))
				low.kill(j)
			}
		}
		low.compact()
	}
}
