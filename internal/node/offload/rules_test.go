package offload

import (
	"slices"
	"strings"
	"testing"

	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/copies"
	"tidewater.example/tidewater/internal/node/ledger"
)

// nodes reads names such as a1, a voter of member a. One that ends in j is a joiner's, and one in r a retired node's.
func nodes(names string) (listed []governance.Peer) {
	for name := range strings.FieldsSeq(names) {
		role, other := map[byte]governance.Role{'j': governance.Joiner, 'r': governance.Retired}[name[len(name)-1]]
		if !other {
			role = governance.Voter
		}
		listed = append(listed, governance.Peer{Name: name, Owner: name[:1], Role: role})
	}
	return listed
}

func TestWhenANodeMayDropAPack(t *testing.T) {
	span := ledger.Span{First: 100, End: 200}
	for _, test := range []struct {
		name, listed, holders, users string // the first listed node asks
		want                         bool
	}{
		{"a majority", "a1 b1 c1 d1 e1", "b1 c1", "", true},
		{"half", "a1 b1 c1 d1 e1 f1", "b1 c1", "", false},
		{"a majority on one member's word", "a1 b1 c1", "b1", "", false},
		{"the same, from two of its nodes", "a1 b1 b2 c1 d1", "b1 b2", "", false},
		{"a holder that shares the bucket", "a1 b1 c1 d1 e1", "b1 c1", "c1", false},
		{"holders that are no voters", "a1 b1 c1 d1 ej fr", "b1 ej fr", "", false},
		{"a joiner's own copy", "aj b1 c1 d1 e1", "b1 c1", "", false},
		{"a joiner beside the node that it replaces", "aj a1 b1 c1", "a1 b1 c1", "a1", true},
	} {
		listed, holdings := nodes(test.listed), map[string]copies.Holding{}
		for i, p := range listed[1:] { // Each of the others just misses the span, in one way or the other.
			holdings[p.Name] = []copies.Holding{{Commit: 199}, {Commit: 300, Holes: []copies.Span{{First: 199, End: 250}}}, {}}[i%3]
		}
		for name := range strings.FieldsSeq(test.holders) {
			holdings[name] = copies.Holding{Commit: 300, Holes: []copies.Span{{End: 100}, {First: 200, End: 250}}}
		}
		if got := plentiful(span, listed[0].Name, rivals(listed[0], strings.Fields(test.users), listed), listed, holdings); got != test.want {
			t.Errorf("with %s, plentiful is %t", test.name, got)
		}
	}
}

func TestNoTwoVotersRelyOnOneBucket(t *testing.T) {
	listed := nodes("a1 a2 a3j a0r b1 b0j c1")
	for chosen := range 1 << len(listed) {
		var users, owners []string
		for i, p := range listed {
			if chosen>>i&1 == 1 {
				users = append(users, p.Name)
			}
		}
		voters := 0
		for _, p := range listed {
			if slices.Contains(users, p.Name) && p.Role != governance.Retired && !yields(p.Name, rivals(p, users, listed)) {
				if owners = append(owners, p.Owner); p.Role == governance.Voter {
					voters++
				}
			}
		}
		if working := len(slices.DeleteFunc(users, func(name string) bool { return name == "a0r" })); voters > 1 || len(slices.Compact(owners)) != min(working, 1) {
			t.Errorf("of %v, %d voters rely on the bucket, and nodes of %v", users, voters, owners)
		}
	}
}
