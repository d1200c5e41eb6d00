package store

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/internal/lab/effort"
)

// model is the naive twin of a store.
type model map[string]string

// tiny makes a few hundred writes go through every tier, and merges take several steps.
func tiny() *tuning {
	return &tuning{flushEntries: 2, flushBytes: 1 << 20, tableKeys: 24, tablePages: 4, youngFanIn: 2, archiveFanIn: 2, cachedBytes: 1 << 30, byHand: true}
}

func testConfig(fs vfs.FS) Config {
	return Config{
		FS: fs, Dir: "rows", IndexPrefix: 'x', FilterBytes: 1500, OpenTables: 5, tuning: tiny(),
		IsFinal: func(key, value []byte) bool { return key[0] == 'r' || len(value)%3 == 0 },
	}
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func open(t testing.TB, config Config) *Store {
	t.Helper()
	s, err := Open(config)
	must(t, err)
	return s
}

const keysOfAKind = 80

// keyOf gives keys that are prefixes of each other, hold the least and the greatest byte, or are longer than a page.
func keyOf(n int) string {
	kind, n := string("bry\xffx"[n%5]), n/5
	switch n % 20 {
	case 0:
		return kind + strings.Repeat("\x00", n/20)
	case 1:
		return kind + strings.Repeat("\xff", 1+n/20)
	case 2:
		return fmt.Sprint(kind, strings.Repeat("long", 50*(1+n/20*n/20*2)), n)
	}
	return fmt.Sprint(kind, "member", n%3, "/", n)
}

func randomKey(random *rand.Rand) string { return keyOf(random.IntN(5 * keysOfAKind)) }

func randomValue(random *rand.Rand) string {
	size := random.IntN(200)
	switch random.IntN(100) {
	case 0:
		size = 60_000 + random.IntN(chunkBytes)*random.IntN(2)
	case 1, 2:
		size = pageBytes - 60 + random.IntN(70)
	case 3, 4, 5, 6, 7:
		size = 0
	}
	return strings.Repeat(fmt.Sprintf("%08x", random.Uint32()), size/8+1)[:size]
}

// testLists lie among the index rows that keyOf gives.
var testLists = []string{"x\x00\x01", "xmember1/", "xmember2/4", "xn"}

// change returns a random batch, and applies it to the model.
func (m model) change(random *rand.Rand) *Batch {
	var b Batch
	key := "b"
	for range random.IntN(12) {
		if other := randomKey(random); other[0] != 'x' {
			key = other
		}
		var postings []Posting
		for _, i := range random.Perm(len(testLists))[:max(0, random.IntN(7)-4)] {
			_, listed := m[testLists[i]+key]
			if postings = append(postings, b.Posting([]byte(testLists[i]), !listed)); listed {
				delete(m, testLists[i]+key)
			} else {
				m[testLists[i]+key] = ""
			}
		}
		if random.IntN(4) == 0 {
			b.Delete([]byte(key), postings...)
			delete(m, key)
		} else {
			m[key] = randomValue(random)
			b.Set([]byte(key), []byte(m[key]), postings...)
		}
	}
	return &b
}

func progressAt(size uint64) Progress { return Progress{size, fmt.Append(nil, "record ", size)} }

// compareScan fails the test at a wrong row, and returns the scan's own error.
func (m model) compareScan(t testing.TB, v *View, start, end string) error {
	t.Helper()
	want := slices.DeleteFunc(slices.Sorted(maps.Keys(m)), func(key string) bool { return key < start || end != "" && key >= end })
	err := v.Scan([]byte(start), []byte(end), func(key, value []byte) bool {
		if len(want) == 0 || string(key) != want[0] || string(value) != m[want[0]] {
			t.Fatalf("a scan from %.40q to %.40q gave %.40q = %.20q, where the model has %.40q", start, end, key, value, want[:min(1, len(want))])
		}
		want = want[1:]
		return true
	})
	if err == nil && len(want) > 0 {
		t.Fatalf("a scan from %.40q to %.40q missed %.40q", start, end, want[0])
	}
	return err
}

// compareLoad looks up every key that a test can write. It fails the test at a wrong row, and returns Load's own error.
func (m model) compareLoad(t testing.TB, s *Store) error {
	t.Helper()
	keys := make([][]byte, 5*keysOfAKind)
	for i := range keys {
		keys[i] = []byte(keyOf(i))
	}
	calls := make([]int, len(keys))
	err := s.Load(keys, func(i int, value []byte) {
		want, exists := m[string(keys[i])]
		if keys[i][0] == 'x' {
			want, exists = "", false
		}
		if calls[i]++; string(value) != want || (value != nil) != exists {
			t.Fatalf("Load gave %.40q = %.20q (%v), where the model has %.20q (%v)", keys[i], value, value != nil, want, exists)
		}
	})
	if err == nil && (slices.Min(calls) != 1 || slices.Max(calls) != 1) {
		t.Fatalf("Load answered each key %d to %d times", slices.Min(calls), slices.Max(calls))
	}
	return err
}

func (m model) compare(t testing.TB, s *Store) {
	t.Helper()
	must(t, m.compareLoad(t, s))
	v, err := s.View()
	must(t, err)
	defer v.Close()
	must(t, m.compareScan(t, v, "", ""))
}

// work does some of what the goroutines of a store would.
func work(s *Store, random *rand.Rand) error {
	for _, tier := range mergedTiers {
		for range random.IntN(3) {
			if _, err := s.mergeStep(tier); err != nil {
				return err
			}
		}
	}
	for random.IntN(8) > 0 && s.remover.removeOne() > 0 {
		continue
	}
	return nil
}

func settle(t testing.TB, s *Store) {
	t.Helper()
	must(t, s.Flush())
	for busy := true; busy; {
		busy = s.remover.removeOne() > 0
		for _, tier := range mergedTiers {
			did, err := s.mergeStep(tier)
			must(t, err)
			busy = busy || did
		}
	}
}

// heldView is a view that must keep showing what it did.
type heldView struct {
	*View
	rows model
}

// history plays random writes, merges, pins, views and restarts. It returns the tiers that it has seen a merge resumed in.
func history(t *testing.T, config Config, seed uint64, writes uint64) (resumed map[int]bool) {
	random, rows, pins, resumed := rand.New(rand.NewPCG(seed, 0)), model{}, map[uint64]model{}, map[int]bool{}
	s := open(t, config)
	var views []heldView
	for size := uint64(1); size <= writes; size++ {
		must(t, s.Write(rows.change(random), progressAt(size)))
		if config.tuning.byHand {
			must(t, work(s, random))
		}
		v, err := s.View()
		must(t, err)
		must(t, rows.compareScan(t, v, randomKey(random), randomKey(random)))
		if views = append(views, heldView{v, maps.Clone(rows)}); len(views) > 4 {
			i := random.IntN(len(views))
			must(t, views[i].rows.compareScan(t, views[i].View, randomKey(random), ""))
			views[i].Close()
			views = slices.Delete(views, i, i+1)
		}
		switch random.IntN(16) {
		case 0:
			must(t, s.Pin())
			if pins[size] = maps.Clone(rows); len(pins) > 2 {
				oldest := s.Pins()[0]
				must(t, s.Unpin(oldest))
				delete(pins, oldest)
			}
		case 1:
			if config.OpenTables > 0 { // The next store may remove files that these would have to open again.
				for _, v := range views {
					v.Close()
				}
				views = nil
			}
			must(t, s.Close())
			s = open(t, config)
			if got := s.Progress(); got.Size != size || !bytes.Equal(got.Record, progressAt(size).Record) {
				t.Fatalf("closed at %d, and opened at %v", size, got)
			}
			v, err := s.hold()
			must(t, err)
			for _, r := range v.runs {
				resumed[r.tier] = resumed[r.tier] || len(r.from) > 0
			}
			v.release()
			comparePins(t, s, pins)
		case 2, 3, 4:
			rows.compare(t, s)
		}
	}
	rows.compare(t, s)
	must(t, s.Scrub(t.Context(), 0))
	for _, v := range views {
		v.Close()
	}
	must(t, s.Close())
	return resumed
}

// comparePins reads each pin range by range, as a joiner does.
func comparePins(t testing.TB, s *Store, pins map[uint64]model) {
	t.Helper()
	if !slices.Equal(s.Pins(), slices.Sorted(maps.Keys(pins))) {
		t.Fatalf("the pins are %v, not %v", s.Pins(), slices.Sorted(maps.Keys(pins)))
	}
	for size, rows := range pins {
		v, err := s.OpenPin(size)
		must(t, err)
		ranges := v.Ranges(pageBytes, 5)
		var end []byte
		for i, r := range ranges {
			if !bytes.Equal(r.Start, end) || (len(r.End) == 0) != (i == len(ranges)-1) || len(r.End) > 0 && bytes.Compare(r.Start, r.End) >= 0 || i >= 5 {
				t.Fatalf("range %d of %d goes from %q to %q, after %q", i, len(ranges), r.Start, r.End, end)
			}
			end = r.End
			must(t, rows.compareScan(t, v, string(r.Start), string(r.End)))
		}
		v.Close()
	}
}

func TestAStoreAgreesWithAMap(t *testing.T) {
	effort.Long(t)
	t.Parallel()
	resumed := map[int]bool{}
	for seed := range uint64(12) {
		config := testConfig(vfs.NewMem())
		if config.OpenTables = 0; seed%4 == 3 { // many changes in memory
			config.tuning.flushEntries = 40
		}
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			for tier, seen := range history(t, config, seed, 500) {
				resumed[tier] = resumed[tier] || seen
			}
		})
	}
	for tier := range bottomTier + 1 {
		if !resumed[tier] {
			t.Errorf("no history restarted in the middle of a merge from tier %d", tier)
		}
	}
}

func TestAStoreOnARealDiskAgreesWithAMap(t *testing.T) {
	effort.Medium(t)
	for name, cachedBytes := range map[string]uint64{"through the page cache": 1 << 30, "past it": 0} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			config := testConfig(nil)
			config.Dir, config.tuning.byHand, config.tuning.cachedBytes, config.tuning.flushEntries = t.TempDir(), false, cachedBytes, 4
			config.OpenTables = 0
			history(t, config, 1, 150)
		})
	}
}
