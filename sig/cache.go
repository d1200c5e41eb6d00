package sig

import (
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"filippo.io/edwards25519"
)

const (
	// usesToEarnTable is about as many checks as building a table costs, so keys that come and go
	// can at worst double the work, and a short-lived program builds none.
	usesToEarnTable = 100
	// usesIfExpected is enough for a key that was announced: once it is in use at all, it will be used much.
	usesIfExpected = 4
	// usesToWiden is about as many checks as a wide table needs to save what it cost.
	usesToWiden = 1 << 15
	// Of each grade.
	maxTables, maxWideTables = 96, 20
	maxCounted               = 4096
	// A table that takes this long shows that the processor is short, and has none to spare for a head start.
	slowBuild = 50 * time.Millisecond
)

var shared = &cache{limit: maxTables, wideLimit: maxWideTables}

// WideBytes is the most that wide tables take. On Linux they lie outside Go's heap.
const WideBytes = 110 << 20

// AllowWide lets the busiest keys have wide tables, which save a third of a check. It is off until then because of
// their memory. Call it in a program that checks thousands of signatures a second; see journal/decisions/cost-of-a-write.md.
func AllowWide() { shared.wideAllowed.Store(true) }

// cache holds the tables of the keys in use. Reading takes no lock, and no check waits for a table:
// one goroutine at a time builds them, and replaces the whole set.
type cache struct {
	limit, wideLimit int
	wideAllowed      atomic.Bool
	tables           atomic.Pointer[tableSet]

	mutex    sync.Mutex
	uses     map[PublicKey]int // of keys that have no table
	wanted   []PublicKey       // their tables are to be built
	busy     []PublicKey       // their wide tables are to be built after those
	building bool
}

type tableSet struct {
	generation uint64
	keys       map[PublicKey]*keyTable
}

type keyTable struct {
	*table    // of −A
	base      *table
	grade     *grade
	samples   atomic.Uint32 // one use in 256
	lastUsed  atomic.Uint64 // a generation, so that cores seldom write to it
	earnsFrom uint64        // the generation since which it has been earning a wide one; only add uses this
}

// lookup returns the tables for a key, or nil.
func (c *cache) lookup(key PublicKey) *keyTable {
	set := c.tables.Load()
	if set == nil {
		return nil
	}
	found := set.keys[key]
	if found != nil && found.lastUsed.Load() != set.generation {
		found.lastUsed.Store(set.generation)
	}
	return found
}

// Expect has tables built in the background for keys that are about to be used much, as far as there
// is room. Without its table a key's checks cost five times as much.
func Expect(keys []PublicKey) { shared.expect(keys) }

func (c *cache) expect(keys []PublicKey) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var held map[PublicKey]*keyTable
	if set := c.tables.Load(); set != nil {
		held = set.keys
	}
	for _, key := range keys {
		if held[key] == nil && len(held)+len(c.wanted) < c.limit {
			c.credit(key, max(0, usesToEarnTable-usesIfExpected-c.uses[key]))
			c.want(key)
		}
	}
}

// ExpectBusy is Expect for keys that will at once sign a flood. If AllowWide has been called, as many as
// there is room for then get wide tables, without having to earn them.
func ExpectBusy(keys []PublicKey) { shared.expectBusy(keys) }

func (c *cache) expectBusy(keys []PublicKey) {
	c.expect(keys)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.wideAllowed.Load() {
		c.busy = slices.Clone(keys[:min(len(keys), c.wideLimit)])
		c.startBuilding()
	}
}

// count notes a use of a key that has no table, and has one built when it is earned.
func (c *cache) count(key PublicKey) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.credit(key, 1); c.earned(key) && len(c.wanted) < c.limit {
		c.want(key)
	}
}

// widen has a key's table built again, which makes it a wide one.
func (c *cache) widen(key PublicKey) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.credit(key, usesToEarnTable)
	c.want(key)
}

// credit, earned, want and startBuilding need c.mutex.
func (c *cache) credit(key PublicKey, uses int) {
	if c.uses == nil || len(c.uses) >= maxCounted {
		c.uses = map[PublicKey]int{}
	}
	c.uses[key] += uses
}

func (c *cache) earned(key PublicKey) bool { return c.uses[key] >= usesToEarnTable }

func (c *cache) want(key PublicKey) {
	if !slices.Contains(c.wanted, key) {
		c.wanted = append(c.wanted, key)
	}
	c.startBuilding()
}

func (c *cache) startBuilding() {
	if !c.building {
		c.building = true
		go c.build()
	}
}

func (c *cache) build() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for len(c.wanted)+len(c.busy) > 0 {
		key := c.next()
		c.mutex.Unlock()
		narrow.base() // first, so that it is not taken for a slow build
		began, held := time.Now(), c.lookup(key)
		if negated, err := key.negated(); err == nil && (held == nil || held.grade == narrow) {
			c.add(key, negated)
		}
		c.mutex.Lock()
		delete(c.uses, key)
		slow := held == nil && time.Since(began) > slowBuild
		c.wanted = slices.DeleteFunc(c.wanted, func(other PublicKey) bool { return other == key || slow && !c.earned(other) })
		if slow {
			c.busy = nil
		}
	}
	c.building = false
}

// next returns the wanted key that has been used most without its table, or else takes a busy one. It needs c.mutex.
func (c *cache) next() (key PublicKey) {
	if len(c.wanted) == 0 {
		key, c.busy = c.busy[0], c.busy[1:]
		return key
	}
	return slices.MaxFunc(c.wanted, func(a, b PublicKey) int { return c.uses[a] - c.uses[b] })
}

// add builds a narrow table for a key that has none, and otherwise a wide one. If there are too many of that
// grade, the one that has been idle longest goes. But a wide table stays if it was used while the key earned its own,
// or busy keys would push each other out for ever.
func (c *cache) add(key PublicKey, negated *edwards25519.Point) {
	g, limit, held := narrow, c.limit, c.lookup(key)
	if held != nil {
		g, limit = wide, c.wideLimit
	}
	next := &tableSet{keys: map[PublicKey]*keyTable{}}
	if set := c.tables.Load(); set != nil {
		next.generation, next.keys = set.generation+1, maps.Clone(set.keys)
	}
	defer c.tables.Store(next)
	if idlest, lastUsed, count := next.idlest(g); count >= limit {
		if held != nil && lastUsed >= held.earnsFrom {
			held.earnsFrom = next.generation
			return
		}
		delete(next.keys, idlest)
	}
	added := &keyTable{table: newTable(negated, g.keyWidth), base: g.base(), grade: g, earnsFrom: next.generation}
	added.lastUsed.Store(next.generation)
	next.keys[key] = added
}

// idlest returns the key of a grade that was used longest ago, when that was, and how many keys have that grade.
func (s *tableSet) idlest(g *grade) (idlest PublicKey, lastUsed uint64, count int) {
	lastUsed = math.MaxUint64
	for key, table := range s.keys {
		if table.grade != g {
			continue
		}
		if count++; table.lastUsed.Load() < lastUsed {
			idlest, lastUsed = key, table.lastUsed.Load()
		}
	}
	return idlest, lastUsed, count
}
