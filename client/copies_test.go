package client_test

import (
	"slices"
	"testing"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/governance"
)

func TestARetireeCountsOnlyForWhatSomeVoterCanCheck(t *testing.T) {
	for _, test := range []struct {
		a, b  map[string]uint64
		first uint64
	}{
		{map[string]uint64{"old": 64}, map[string]uint64{"old": 0}, 64},
		{map[string]uint64{"old": 0}, map[string]uint64{"old": 0}, 0},
		{map[string]uint64{"old": 0}, nil, 70},
	} {
		hole := []governance.Span{{End: 128}}
		status := client.Status{Nodes: []client.NodeStatus{
			{Up: true, Account: client.Account{Name: "a", Role: "voter", Commit: 200, Holes: hole, Checkable: test.a}},
			{Up: true, Account: client.Account{Name: "b", Role: "voter", Commit: 200, Holes: hole, Checkable: test.b}},
			{Up: true, Account: client.Account{Name: "old", Role: "retired", Commit: 70}},
		}}
		if lost := status.Copies([]string{"a", "b"}).Lost; !slices.Equal(lost, []governance.Span{{First: test.first, End: 128}}) {
			t.Errorf("with %v and %v, it calls %v lost", test.a, test.b, lost)
		}
	}
}
