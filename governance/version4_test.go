package governance_test

import (
	"strings"
	"testing"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
)

func TestOnlyAnEvenSetWithOneVoterForEachOwnerBearsADishonestMember(t *testing.T) {
	for owners, want := range map[string]bool{
		"a b c": false, "a b c d": true, "a b c a": false, "a b c d e": false, "a b c d e f": true, "a b c d e e": false,
	} {
		var set entry.NodeSet
		for owner := range strings.FieldsSeq(owners) {
			set.Voters = append(set.Voters, entry.Voter{Owner: owner})
		}
		if got := governance.BearsDishonestMember(set); got != want {
			t.Errorf("voters owned by %s: got %t", owners, got)
		}
	}
}
