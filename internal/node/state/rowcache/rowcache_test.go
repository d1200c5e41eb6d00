package rowcache

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
	"unsafe"
)

// endsInZero picks the rows that count as spent.
func endsInZero(_, value []byte) bool { return value[len(value)-1] == '0' }

func newCache(t testing.TB, size int64) *Cache {
	c, err := New(size, endsInZero)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	return c
}

func TestLayout(t *testing.T) {
	if size := unsafe.Sizeof(shardMemory{}); size != maxShardPages*pageBytes {
		t.Fatalf("a shard has %d bytes", size)
	}
}

// TestNeverAnswersWrongly runs a cache that overflows and shrinks beside a map, with fills that race with writes.
func TestNeverAnswersWrongly(t *testing.T) {
	for _, keys := range []int{50, 5000, 40_000} {
		random, c, store := rand.New(rand.NewPCG(uint64(keys), 0)), newCache(t, 2<<20), map[string][]byte{}
		anyKey := func() []byte { n := random.IntN(keys); return fmt.Appendf(nil, "%*d", n%97/96*300, n) }
		anyValue := func() []byte {
			return fmt.Appendf(nil, "%*d", random.IntN(1+random.IntN(1+random.IntN(1500))), random.Uint32())
		}
		for range keys / 2 {
			store[string(anyKey())] = anyValue()
		}
		var fills []func()
		var buffer Buffer
		hits := 0
		for step := range int64(300_000) {
			c.Shrink(2<<20 - 6*step)
			switch key := anyKey(); random.IntN(8) {
			case 0:
				store[string(key)] = [...][]byte{nil, anyValue(), anyValue(), anyValue()}[random.IntN(4)]
				c.Put(Change{key, store[string(key)]})
			case 1:
				if len(fills) > 0 {
					fills[len(fills)-1]()
					fills = fills[:len(fills)-1]
				}
			default:
				switch got, ticket := c.Get(key); {
				case got == nil:
					want := store[string(key)]
					fills = append(fills, func() { c.Fill(key, want, ticket) })
				case !bytes.Equal(got, store[string(key)]):
					t.Fatalf("with %d keys, row %q is %q, want %q", keys, key, got, store[string(key)])
				default:
					hits++
					c.Load([][]byte{key}, &buffer, func(_ int, value []byte) {
						if !bytes.Equal(value, got) {
							t.Fatalf("row %q is loaded as %q, want %q", key, value, got)
						}
					})
				}
			}
		}
		if hits < 5000 {
			t.Errorf("with %d keys the cache found only %d rows", keys, hits)
		}
	}
}

func TestAShrunkCacheStaysWithinItsSize(t *testing.T) {
	c := newCache(t, 8<<20)
	for _, size := range []int64{8 << 20, 5 << 20, 1 << 20} {
		c.Shrink(size)
		for i := range 100_000 {
			c.Put(Change{fmt.Append(nil, i), bytes.Repeat([]byte("1"), 100)})
		}
		var used int64
		for i := range c.shards {
			used += c.shards[i].pages.Load() * pageBytes
		}
		if used > size || used < size*3/4 {
			t.Errorf("a full cache of %d bytes uses %d", size, used)
		}
	}
}

func TestSpentRowsGoFirst(t *testing.T) {
	const live, spent = 1000, 50_000 // a quarter of the cache, and ten times the cache
	c := newCache(t, 0)
	for i := range live + spent {
		if number := i / (1 + spent/live); i%(1+spent/live) == 0 {
			c.Put(Change{fmt.Append(nil, "live", number), bytes.Repeat([]byte("1"), 100)})
		} else {
			key := fmt.Append(nil, "spent", i)
			_, ticket := c.Get(key)
			c.Fill(key, bytes.Repeat([]byte("0"), 100), ticket)
		}
	}
	for number := range live {
		if value, _ := c.Get(fmt.Append(nil, "live", number)); value == nil {
			t.Fatalf("the cache has let go of live row %d", number)
		}
	}
}

func TestClosedCacheKnowsNothing(t *testing.T) {
	c, err := New(0, endsInZero)
	if err != nil {
		t.Fatal(err)
	}
	c.Put(Change{[]byte("key"), []byte("value")})
	c.Close()
	c.Put(Change{[]byte("key"), []byte("value")})
	if value, _ := c.Get([]byte("key")); value != nil {
		t.Fatal("a closed cache answers")
	}
}
