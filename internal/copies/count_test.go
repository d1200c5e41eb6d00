package copies

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestWhatTheCountSays(t *testing.T) {
	whole := func(name string) Holding { return Holding{Node: name, Commit: 1000, Following: true} }
	holed := func(name string) Holding {
		return Holding{Node: name, Commit: 1000, Holes: []Span{{End: 64}}, Following: true}
	}
	dropped := func(name string) Holding {
		return Holding{Node: name, Commit: 1000, Dropped: []Span{{End: 64}}, Following: true}
	}
	for want, c := range map[string]struct {
		holdings []Holding
		accepted []Span
	}{
		"No node in reach holds any of the history.": {},
		"Every entry is held by at least 3 of the 3 voters.": {
			holdings: []Holding{whole("a"), whole("b"), {Node: "c", Commit: 990, Following: true}},
		},
		"Every entry is held by at least 2 of the 3 voters.": {holdings: []Holding{whole("a"), whole("b")}},
		"Every entry is on the disks of at least 2 of the 3 voters. The buckets together are one more copy.": {
			holdings: []Holding{whole("a"), whole("b"), dropped("c")},
		},
		"Entries 0 to 63 are on the disks of only 1 of the 3 voters, and in buckets, which may all fail together. Keep the data and the buckets of a, b, c.": {
			holdings: []Holding{whole("a"), dropped("b"), dropped("c")},
		},
		"Entries 0 to 999 are held by only 1 of the 3 voters. Keep the data of a.": {
			holdings: []Holding{whole("a"), {Node: "b"}, {Node: "c"}},
		},
		"Entries 1000 to 999999 are held by only 1 of the 3 voters. Keep the data of a.": {
			holdings: []Holding{{Node: "a", Commit: 1_000_000}, whole("b"), whole("c")},
		},
		"Entries 0 to 63 are held by only 0 of the 3 voters. Keep the data of old.": {
			holdings: []Holding{holed("a"), holed("b"), holed("c"), {Node: "old", Commit: 500}},
		},
		"No node in reach holds entries 0 to 63. Start a node that does, retired or not, or fill them in from an export.": {
			holdings: []Holding{holed("a"), holed("b"), {Node: "c", Following: true}},
		},
		"No node in reach holds entries 32 to 63. Start a node that does, retired or not, or fill them in from an export.": {
			holdings: []Holding{holed("a"), holed("b"), {Node: "old", Commit: 32}},
		},
		"Every entry is held by at least 3 of the 3 voters. That leaves out entries 0 to 63, whose loss the members have accepted.": {
			holdings: []Holding{holed("a"), holed("b"), holed("c")}, accepted: []Span{{End: 64}},
		},
		"Entries 0 to 63 are held by only 1 of the 3 voters. Keep the data of a. Entries 0 to 63 are back, after their loss was accepted.": {
			holdings: []Holding{whole("a"), holed("b"), {Node: "c", Following: true}}, accepted: []Span{{End: 64}},
		},
	} {
		if got := Take(c.holdings, []string{"a", "b", "c"}, c.accepted).String(); got != want {
			t.Errorf("got  %s\nwant %s", got, want)
		}
	}
}

func holds(spans []Span, position uint64) bool {
	return slices.ContainsFunc(spans, func(s Span) bool { return s.First <= position && position < s.End })
}

// The twin counts position by position. The spans come in any order, and may overlap or run backwards.
func TestCountAgreesWithANaiveOne(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	spans := func() (list []Span) {
		for range random.IntN(4) {
			first := 2 + random.Uint64N(50)
			list = append(list, Span{First: first - 2, End: first + random.Uint64N(12) - 2}, Span{First: first, End: first - 1})
		}
		return list
	}
	voters := []string{"0", "1", "2"}
	for range 3000 {
		holdings, accepted := []Holding{{Node: "0", Commit: 100, Holes: spans()}}, spans()
		for i := range random.IntN(5) {
			holdings = append(holdings, Holding{Node: fmt.Sprint(i + 1), Commit: 100 - 30*random.Uint64N(3), Holes: spans(), Dropped: spans()})
		}
		count, fewest, left := Take(holdings, voters, accepted), len(voters), Without(holdings[0].Holes, accepted)
		for position := range uint64(100) {
			var disks, buckets, byAny int
			for i, h := range holdings {
				if position < h.Commit && !holds(h.Holes, position) {
					if byAny++; i < len(voters) && holds(h.Dropped, position) {
						buckets = 1
					} else if i < len(voters) {
						disks++
					}
				}
			}
			byVoters := disks + buckets
			counted := !holds(accepted, position) || byAny > 0
			if counted {
				fewest = min(fewest, byVoters)
			}
			if counted && disks < count.Disks || holds(count.Lost, position) != (counted && byAny == 0) ||
				holds([]Span{count.Scarcest}, position) && (!counted || byVoters != count.Copies || disks != count.Disks) ||
				holds(count.Returned, position) != (holds(accepted, position) && byAny > 0) ||
				holds(left, position) != (!holds(accepted, position) && holds(holdings[0].Holes, position)) {
				t.Fatalf("position %d of %+v without %v: got %#v, and %v left", position, holdings, accepted, count, left)
			}
		}
		if count.Copies != fewest {
			t.Fatalf("%+v without %v has %d copies, not %d", holdings, accepted, fewest, count.Copies)
		}
	}
}

func TestAbridgedHolesCoverTheTrueOnes(t *testing.T) {
	var holes []Span
	for i := range uint64(2 * MaxHoles) {
		holes = append(holes, Span{First: 2 * i, End: 2*i + 1})
	}
	if abridged := Abridge(holes); len(abridged) != MaxHoles || Without(holes, abridged) != nil {
		t.Fatalf("%d holes leave out %v", len(abridged), Without(holes, abridged))
	}
}
