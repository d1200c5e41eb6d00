package state

import (
	"hash/maphash"
	"sync"
	"sync/atomic"
)

// change is one value of one row. Only older is ever modified, and only once no reader can follow it.
type change struct {
	slot     *slot
	end      uint64 // the size of the first state that shows it; 0 for a value read from the store
	value    []byte // nil if there is no such row
	previous []byte
	older    *change
}

// slot holds a row while it is in use or ahead of the store.
//
// Every change goes through its key's one slot, and a slot is evicted only when the store has its
// newest value. So while a slot is live and unloaded, the store is right about its key; and whoever
// holds a stale pointer finds the evicted mark, never an old value.
type slot struct {
	key  []byte
	head atomic.Pointer[change] // nil until loaded
	hash uint64

	// Guarded by the shard's lock.
	next   *slot
	wanted int16 // prefetches that no change has answered yet; only a hint
	swept  bool  // a sweep has passed since the last prefetch

	row int32 // the trailer's: one more than the row's index in the store write being gathered

	// Room for the usual case, which then costs one allocation.
	base     change // see found
	first    change // see newChange
	shortKey [40]byte
}

// evicted is the head of a slot that has left the table.
var evicted = new(change)

// shard is a lock and its hash chains, in one cache line.
type shard struct {
	mutex  sync.Mutex
	chains [7]*slot
}

// table is the overlay: the rows in memory, in front of the store.
type table struct {
	store  store
	seed   maphash.Seed
	shards []shard
}

func newTable(s store, small bool) *table {
	count := 1 << 14 // chains stay short up to a few hundred thousand rows
	if small {
		count = 16
	}
	return &table{store: s, seed: maphash.MakeSeed(), shards: make([]shard, count)}
}

// lock returns the locked shard and the chain for a hash.
func (t *table) lock(hash uint64) (*shard, **slot) {
	sh := &t.shards[hash&uint64(len(t.shards)-1)]
	sh.mutex.Lock()
	return sh, &sh.chains[hash>>32%uint64(len(sh.chains))]
}

func (s *slot) find(hash uint64, key []byte) *slot {
	for s != nil && (s.hash != hash || string(s.key) != string(key)) {
		s = s.next
	}
	return s
}

// newest returns a row's chain of changes, or nil if the store is the authority on it.
func (t *table) newest(key []byte) *change {
	hash := maphash.Bytes(t.seed, key)
	sh, chain := t.lock(hash)
	defer sh.mutex.Unlock()
	if s := (*chain).find(hash, key); s != nil {
		return s.head.Load()
	}
	return nil
}

// load returns the newest change of a row, after reading the store if need be.
func (t *table) load(key []byte) (*change, error) {
	for {
		s, _ := t.claim(key)
		if err := t.fill(s); err != nil {
			return nil, err
		}
		if head := s.head.Load(); head != evicted {
			return head, nil
		}
	}
}

// fill loads a slot, unless someone else has.
func (t *table) fill(s *slot) error {
	if s.head.Load() != nil {
		return nil
	}
	value, err := t.store.get(s.key)
	if err == nil {
		s.head.CompareAndSwap(nil, &change{slot: s, value: value})
	}
	return err
}

// found is fill for the one whose claim made the slot, given what it has read from the store since.
func (s *slot) found(value []byte) {
	s.base.slot, s.base.value = s, value
	s.head.CompareAndSwap(nil, &s.base)
}

// newChange returns room for a change. Only the ordered goroutine calls it. The slot's own room serves
// just once, since a view may still be passing through a change that has been undone.
func (s *slot) newChange() *change {
	if s.first.slot == nil {
		return &s.first
	}
	return new(change)
}

func (t *table) claim(key []byte) (s *slot, made bool) {
	hash := maphash.Bytes(t.seed, key)
	sh, chain := t.lock(hash)
	defer sh.mutex.Unlock()
	if s = (*chain).find(hash, key); s == nil {
		s, made = &slot{hash: hash, next: *chain}, true
		s.key, *chain = append(s.shortKey[:0], key...), s
	}
	s.wanted, s.swept = max(s.wanted, 0)+1, false
	return s, made
}

// release forgets what lies behind a change that the store has and that no view precedes.
func (t *table) release(c *change) {
	c.older = nil
	s := c.slot
	sh, chain := t.lock(s.hash)
	if s.wanted--; s.wanted <= 0 {
		s.evict(chain, c)
	}
	sh.mutex.Unlock()
}

// evict takes a slot out of its chain, unless the ordered goroutine has just changed it.
func (s *slot) evict(chain **slot, head *change) {
	if s.head.CompareAndSwap(head, evicted) {
		for *chain != s {
			chain = &(*chain).next
		}
		*chain, s.next = s.next, nil
	}
}

// sweep evicts rows that were fetched before the previous sweep and have no change beyond floor:
// those that were only read, or whose writes were denied or dropped.
func (t *table) sweep(floor uint64) {
	for i := range t.shards {
		sh := &t.shards[i]
		sh.mutex.Lock()
		for j := range sh.chains {
			for next := sh.chains[j]; next != nil; {
				s := next
				next = s.next
				if head := s.head.Load(); s.swept && (head == nil || head.end <= floor) {
					s.evict(&sh.chains[j], head)
				}
				s.swept = true
			}
		}
		sh.mutex.Unlock()
	}
}
