// Package rowcache keeps a store's rows in a fixed amount of memory that the garbage collector never sees.
//
// A read of a log-structured store costs many times what the rest of a write does, whether or not it
// finds a row. So the cache answers both ways. Each page keeps a Bloom filter of the keys that it has
// no room for; once the cache has been shown every row up to it, a key that is in neither does not exist.
package rowcache

import (
	"bytes"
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

	// Every row has been shown, or every row before a key.
	complete    atomic.Bool
	shownBefore atomic.Pointer[[]byte]
}

type shard struct {
	mutex  sync.Mutex
	pages  atomic.Int64 // in use
	writes Ticket
	closed bool
	_      [39]byte // one shard to a cache line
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
	}
	return c, nil
}

// Close gives the memory back. After it the cache knows nothing.
func (c *Cache) Close() {
	for i := range c.shards {
		s := &c.shards[i]
		s.mutex.Lock()
		s.closed = true
		s.mutex.Unlock()
	}
	discard(c.memory)
}

// Capacity returns about how many keys the filters can tell from absent ones.
func (c *Cache) Capacity() int { return len(c.pages) * filterWords * 16 }

func (c *Cache) hashOf(key []byte) hash { return hash(maphash.Bytes(c.seed, key)) }

func (c *Cache) shardOf(h hash) int { return int(uint64(h>>32) * uint64(len(c.shards)) >> 32) }

// lock returns a key's shard, locked, and its page, which is nil once the cache is closed.
func (c *Cache) lock(h hash) (*shard, *page) {
	s := &c.shards[c.shardOf(h)]
	if s.mutex.Lock(); s.closed {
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

// Answer is how much the cache can say of a row.
type Answer byte

// The answers.
const (
	Unknown   Answer = iota
	Unchanged        // only that it has not been put since New
	Known
)

// Get returns a copy of a row's value, or nil if there is no such row. If the cache does not know,
// the caller reads the store, and may pass what it finds to Fill.
func (c *Cache) Get(key []byte) (value []byte, answer Answer, ticket Ticket) {
	h := c.hashOf(key)
	s, p := c.lock(h)
	defer s.mutex.Unlock()
	if p == nil {
		return nil, Unknown, 0
	}
	switch i := p.find(h, key); {
	case i >= 0:
		_, value = p.record(i)
		return bytes.Clone(value), Known, 0
	case p.mayHaveLetGo(h):
		return nil, Unknown, s.writes
	case c.hasBeenShown(key):
		return nil, Known, s.writes
	}
	return nil, Unchanged, s.writes
}

func (c *Cache) hasBeenShown(key []byte) bool {
	if c.complete.Load() {
		return true
	}
	next := c.shownBefore.Load()
	return next != nil && bytes.Compare(key, *next) < 0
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
	c.insert(s, h, key, value, true)
}

// Fill adds a row that was read from the store after Get gave the ticket.
func (c *Cache) Fill(key, value []byte, ticket Ticket) {
	h := c.hashOf(key)
	s, p := c.lock(h)
	defer s.mutex.Unlock()
	if p != nil && value != nil && s.writes == ticket && p.find(h, key) < 0 {
		c.insert(s, h, key, value, true)
	}
}

// Show adds a row that was in the store at some time since New. Its value may be stale: a key that
// has been Put since is in its page or in the filter, and is left alone.
func (c *Cache) Show(key, value []byte) {
	h := c.hashOf(key)
	s, p := c.lock(h)
	defer s.mutex.Unlock()
	if p != nil && p.find(h, key) < 0 && !p.mayHaveLetGo(h) {
		c.insert(s, h, key, value, false)
	}
}

// ShownBefore declares that every row before a key has been shown or put. It keeps the key.
func (c *Cache) ShownBefore(key []byte) { c.shownBefore.Store(&key) }

// Complete declares that every row of the store has been shown or put.
func (c *Cache) Complete() { c.complete.Store(true) }

// insert leaves a key, which is not in its page, either there or in the filter. Unless it is in use,
// it takes the place only of spent rows.
func (c *Cache) insert(s *shard, h hash, key, value []byte, inUse bool) {
	p, size := c.pageOf(s, h), 1+len(key)+len(value)
	if value == nil || size > maxRecordBytes || len(key) > maxKeyBytes {
		p.letGo(h)
		return
	}
	for !p.hasRoom(size) && s.pages.Load() < maxShardPages {
		c.double(s, c.shardOf(h))
		p = c.pageOf(s, h)
	}
	spent := c.isSpent(key, value)
	for !p.hasRoom(size) {
		i := p.oldestSpent()
		if !inUse && (spent || i < 0) {
			p.letGo(h)
			return
		}
		i = max(i, 0)
		victim, _ := p.record(i)
		p.letGo(c.hashOf(victim))
		p.remove(i)
	}
	p.add(h, key, value, spent)
}

// double splits each page of a shard. Both halves inherit its filter.
func (c *Cache) double(s *shard, number int) {
	half := int(s.pages.Load())
	s.pages.Add(int64(half))
	for i := range half {
		low, high := c.page(number, i), c.page(number, half+i)
		old := *low
		low.marks[0].tag, high.absent = 0, old.absent
		for j := range old.count() {
			key, value := old.record(j)
			h := c.hashOf(key)
			c.pageOf(s, h).add(h, key, value, old.isSpent(j))
		}
	}
}
