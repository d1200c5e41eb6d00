package localnet_test

import (
	"testing"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/governance/governancetest"
	"tidewater.example/tidewater/internal/lab/localnet"
	"tidewater.example/tidewater/internal/lab/localnet/localnettest"
)

// Of seven members, four may change the members, and it takes five to change the nodes.
func TestNoMembersGetRoundAStricterRuleBeforeOrAfterTheRise(t *testing.T) {
	network := localnettest.Start(t, localnet.Options{Nodes: 3, Members: 7, Apply: 2})
	enact(t, network, governance.Action{Rules: governance.Rules{governance.KindNodes: {Count: 5, LapseSeconds: 3600}}})
	c, members := localnettest.Client(t, network, "bank1"), network.Genesis.Charter.Members
	id, _, err := c.Propose(within(t), "expel", governance.Motion{Action: governance.Action{Members: governance.MemberChange{Remove: []string{members[6].Name}}}})
	check(t, err)
	if progress := must(c.Progress(within(t), must(c.Proposal(within(t), client.Read{}, id))(t)))(t); len(progress.Cautions) != 1 {
		t.Errorf("its voters are told %q", progress.Cautions)
	}
	for _, m := range members[:3] {
		check(t, unguarded(t, network, m.Name, id))
	}
	if err := unguarded(t, network, members[3].Name, id); !failedBy(err, governance.RuleWeakerRule) || client.ResultOf(err) != client.NotNow {
		t.Fatalf("under version 2 the fourth vote gave %v", err)
	}
	enact(t, network, governancetest.RaiseVersion)
	for i, want := range []governance.State{governance.Open, governance.Applied} {
		check(t, unguarded(t, network, members[3+i].Name, id))
		if p := must(c.Proposal(within(t), client.Read{}, id))(t); p.State != want {
			t.Fatalf("with %d votes the proposal is %s", len(p.Yes), p.State)
		}
	}
}
