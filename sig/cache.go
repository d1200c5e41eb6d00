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
	maxTables      = 96
	maxCounted     = 4096
	// A table that takes this long shows that the processor is short, and has none to spare for a head start.
	slowBuild = 50 * time.Millisecond
)

var shared = &cache{limit: maxTables}

// cache holds the tables of the keys in use. Reading takes no lock, and no check waits for a table:
// one goroutine at a time builds them, and replaces the whole set.
type cache struct {
	limit  int
	tables atomic.Pointer[tableSet]

	mutex    sync.Mutex
	uses     map[PublicKey]int // of keys that have no table
	wanted   []PublicKey       // their tables are to be built
	building bool
}

type tableSet struct {
	generation uint64
	base       *table
	keys       map[PublicKey]*keyTable
}

type keyTable struct {
	*table                 // of −A
	lastUsed atomic.Uint64 // a generation, so that cores seldom write to it
}

// lookup returns the tables of the base point and of a key, or nil.
func (c *cache) lookup(key PublicKey) (base, negated *table) {
	set := c.tables.Load()
	if set == nil {
		return nil, nil
	}
	found := set.keys[key]
	if found == nil {
		return nil, nil
	}
	if found.lastUsed.Load() != set.generation {
		found.lastUsed.Store(set.generation)
	}
	return set.base, found.table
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

// count notes a use of a key that has no table, and has one built when it is earned.
func (c *cache) count(key PublicKey) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.credit(key, 1); c.earned(key) && len(c.wanted) < c.limit {
		c.want(key)
	}
}

// credit, earned and want need c.mutex.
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
	if !c.building {
		c.building = true
		go c.build()
	}
}

func (c *cache) build() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for len(c.wanted) > 0 {
		key := c.next()
		c.mutex.Unlock()
		began := time.Now()
		if negated, err := key.negated(); err == nil {
			c.add(key, negated)
		}
		c.mutex.Lock()
		delete(c.uses, key)
		slow := time.Since(began) > slowBuild
		c.wanted = slices.DeleteFunc(c.wanted, func(other PublicKey) bool { return other == key || slow && !c.earned(other) })
	}
	c.building = false
}

// next returns the wanted key that has been used most without its table. It needs c.mutex.
func (c *cache) next() PublicKey {
	return slices.MaxFunc(c.wanted, func(a, b PublicKey) int { return c.uses[a] - c.uses[b] })
}

var baseTable = sync.OnceValue(func() *table { return newTable(edwards25519.NewGeneratorPoint(), baseWidth) })

// add builds a key's table, in place of the one that has been idle longest if the cache is full.
func (c *cache) add(key PublicKey, negated *edwards25519.Point) {
	added := &keyTable{table: newTable(negated, keyWidth)}
	next := &tableSet{base: baseTable(), keys: map[PublicKey]*keyTable{}}
	if set := c.tables.Load(); set != nil {
		next.generation, next.keys = set.generation+1, maps.Clone(set.keys)
	}
	if len(next.keys) >= c.limit {
		idlest, since := PublicKey{}, uint64(math.MaxUint64)
		for other, table := range next.keys {
			if used := table.lastUsed.Load(); used < since {
				idlest, since = other, used
			}
		}
		delete(next.keys, idlest)
	}
	added.lastUsed.Store(next.generation)
	next.keys[key] = added
	c.tables.Store(next)
}
