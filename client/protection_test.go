package client

import (
	"fmt"
	"strings"
	"testing"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/receipt"
)

func TestProtectionIsClaimedOnlyOnTheWordOfMostVotersAndOfTheNewest(t *testing.T) {
	for answers, want := range map[string]bool{ // each voter's commit point and word
		"9+ 9+ 9+ 9+": true, "9+ 9+ 8- 0-": true, "9+ 0- 0- 0-": true,
		"0- 0- 0- 0-": false, "99+ 9- 9- 9-": false, "9+ 9+ 9+ 10-": false, "9+ 9+ 9+ 9-": false,
	} {
		var status Status
		for answer := range strings.FieldsSeq(answers) {
			node := NodeStatus{Account: Account{Role: "voter", BearsDishonestMember: strings.HasSuffix(answer, "+")}}
			_, _ = fmt.Sscan(answer[:len(answer)-1], &node.Commit)
			status.Nodes = append(status.Nodes, node)
		}
		if status.judgeProtection(receipt.Lineage{}); status.BearsDishonestMember != want || (status.Weakness == "") != want {
			t.Errorf("%s gives %t: %s", answers, status.BearsDishonestMember, status.Weakness)
		}
	}
}

func TestProtectionIsNotClaimedWhileAnOddSetCouldGoOn(t *testing.T) {
	var voters []entry.Voter
	for i := range 6 {
		voters = append(voters, entry.Voter{Name: fmt.Sprint("n", i), Owner: fmt.Sprint("bank", i)})
	}
	for _, c := range []struct {
		first   int      // voters before the change, which is at position 50
		commits []uint64 // 0 for a node that is down
		want    bool
	}{
		{5, []uint64{40, 0, 60, 60, 60, 60}, false},
		{5, []uint64{40, 50, 60, 60, 60, 60}, false},
		{5, []uint64{40, 51, 60, 60, 60, 0}, true},
		{4, []uint64{0, 0, 60, 60, 60, 60}, true},
	} {
		var status Status
		for i, commit := range c.commits {
			status.Nodes = append(status.Nodes, NodeStatus{Account: Account{Name: voters[i].Name, Role: "voter", Commit: commit, BearsDishonestMember: commit == 60}})
		}
		status.judgeProtection(receipt.Lineage{First: entry.NodeSet{Voters: voters[:c.first]}, Links: []entry.Link{{Position: 50, Set: entry.NodeSet{Number: 1, Voters: voters}}}})
		if status.BearsDishonestMember != c.want || !c.want && !strings.Contains(status.Weakness, "(n0, n1)") {
			t.Errorf("%v gives %t: %s", c, status.BearsDishonestMember, status.Weakness)
		}
	}
}
