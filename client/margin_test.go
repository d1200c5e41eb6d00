package client

import (
	"strings"
	"testing"

	"tidewater.example/tidewater/internal/protocol"
)

// Each letter is a voter, and the first leads: '+' is well, 'd' is down, 'c' is cut off from the leader, 'f' is
// too far from the client, 's' has a stalled disk, 'h' lacks history, and 'w' waits for a commit.
func TestTheMarginCountsVotersThatCouldSign(t *testing.T) {
	for _, c := range []struct {
		voters, sets string
		margin       int
	}{
		{"+++++++", "", 3}, {"++++ccc", "", 0}, {"+++d", "", 0}, {"+ff", "", 1}, {"++s", "", 0}, {"s++", "", 0},
		{"+hh", "", 1}, {"+ss", "", -1}, {"w++", "", -1}, {"+dddd", "", -1},
		{"++++++", "012 345", 1}, {"+++++d", "012 345", 0}, {"++++dd", "012 345", -1},
	} {
		status := Status{Leader: "0"}
		var peers []PeerAccount
		for i, state := range c.voters {
			node := NodeStatus{Account: Account{Name: string(rune('0' + i)), Role: "voter", Leader: "0"}, Up: state != 'd' && state != 'f'}
			if code, ok := map[rune]protocol.CauseCode{'s': protocol.CauseDiskStalled, 'h': protocol.CauseHistoryPartial, 'w': protocol.CauseCommitStalled}[state]; ok {
				node.Causes.Add(code, "")
			}
			status.Nodes = append(status.Nodes, node)
			peers = append(peers, PeerAccount{Name: node.Name, Up: state != 'd' && state != 'c', Confirmed: true})
		}
		status.Nodes[0].Peers = peers[1:]
		for set := range strings.FieldsSeq(c.sets) {
			status.Nodes[0].Sets = append(status.Nodes[0].Sets, strings.Split(set, ""))
		}
		if status.countSigners(); status.Margin != c.margin {
			t.Errorf("%s in sets %q has a margin of %d, not %d", c.voters, c.sets, status.Margin, c.margin)
		}
	}
}
