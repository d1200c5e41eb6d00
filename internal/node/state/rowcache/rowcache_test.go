package rowcache

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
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
	if size := unsafe.Sizeof(page{}); size != pageBytes {
		t.Fatalf("a page has %d bytes", size)
	}
}

// TestNeverAnswersWrongly runs a cache that overflows beside a map, with a warm-up and fills that race with writes.
func TestNeverAnswersWrongly(t *testing.T) {
	for _, keys := range []int{50, 5000, 40_000} {
		random, c, store := rand.New(rand.NewPCG(uint64(keys), 0)), newCache(t, 1<<20), map[string][]byte{}
		anyKey := func() []byte { n := random.IntN(keys); return fmt.Appendf(nil, "%*d", n%97/96*300, n) }
		anyValue := func() []byte {
			return fmt.Appendf(nil, "%*d", random.IntN(1+random.IntN(1+random.IntN(1500))), random.Uint32())
		}
		for range keys / 2 {
			store[string(anyKey())] = anyValue()
		}
		stale, put := maps.Clone(store), map[string]bool{}
		unshown := slices.Sorted(maps.Keys(store))
		var fills []func()
		var hits, absent int
		for range 300_000 {
			switch key := anyKey(); random.IntN(8) {
			case 0:
				store[string(key)] = [...][]byte{nil, anyValue(), anyValue(), anyValue()}[random.IntN(4)]
				c.Put(key, store[string(key)])
				put[string(key)] = true
			case 1:
				if len(fills) > 0 {
					fills[len(fills)-1]()
					fills = fills[:len(fills)-1]
				}
			case 2:
				if len(unshown) == 0 {
					c.Complete()
					break
				}
				c.ShownBefore([]byte(unshown[0]))
				c.Show([]byte(unshown[0]), stale[unshown[0]])
				unshown = unshown[1:]
			case 3:
				key = append(key, '?')
				fallthrough
			default:
				got, answer, ticket := c.Get(key)
				switch want := store[string(key)]; {
				case answer == Unchanged && put[string(key)]:
					t.Fatalf("with %d keys, row %q passes for unchanged", keys, key)
				case answer != Known:
					fills = append(fills, func() { c.Fill(key, want, ticket) })
				case !bytes.Equal(got, want):
					t.Fatalf("with %d keys, row %q is %q, want %q", keys, key, got, want)
				case got != nil:
					hits++
				default:
					absent++
				}
			}
		}
		if hits < 5000 || absent < 5000 {
			t.Errorf("with %d keys the cache found only %d rows, and ruled out %d", keys, hits, absent)
		}
	}
}

func TestRulesOutOnlyKeysThatTheWarmUpHasPassed(t *testing.T) {
	c := newCache(t, 0)
	c.ShownBefore([]byte("m"))
	for key, want := range map[string]Answer{"a": Known, "lz": Known, "m": Unchanged, "z": Unchanged} {
		if _, answer, _ := c.Get([]byte(key)); answer != want {
			t.Errorf("the answer for %q is %d, want %d", key, answer, want)
		}
	}
}

func TestSpentRowsGoFirst(t *testing.T) {
	const live, spent = 1000, 50_000 // a quarter of the cache, and ten times the cache
	for _, warming := range []bool{false, true} {
		c := newCache(t, 0)
		add := c.Put
		if warming {
			add = c.Show
		}
		for i := range live + spent {
			if number := i / (1 + spent/live); i%(1+spent/live) == 0 {
				add(fmt.Append(nil, "live", number), bytes.Repeat([]byte("1"), 100))
			} else {
				add(fmt.Append(nil, "spent", i), bytes.Repeat([]byte("0"), 100))
			}
		}
		kept := 0
		for number := range live {
			if _, answer, _ := c.Get(fmt.Append(nil, "live", number)); answer == Known {
				kept++
			}
		}
		// Show takes a key that the crowded filter matches for one that has been put since.
		if kept < live && !warming || kept < live/2 {
			t.Errorf("warming: %v; the cache has kept %d of %d live rows", warming, kept, live)
		}
	}
}

func TestClosedCacheKnowsNothing(t *testing.T) {
	c, err := New(0, endsInZero)
	if err != nil {
		t.Fatal(err)
	}
	c.Put([]byte("key"), []byte("value"))
	c.Complete()
	c.Close()
	c.Touch(1, func(int) []byte { return []byte("key") })
	c.Put([]byte("key"), []byte("value"))
	if _, answer, _ := c.Get([]byte("key")); answer != Unknown {
		t.Fatal("a closed cache answers")
	}
}
