package client

import (
	"fmt"
	"strings"
	"testing"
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
		if status.judgeProtection(); status.BearsDishonestMember != want || (status.Weakness == "") != want {
			t.Errorf("%s gives %t: %s", answers, status.BearsDishonestMember, status.Weakness)
		}
	}
}
