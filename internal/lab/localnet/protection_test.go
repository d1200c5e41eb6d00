package localnet_test

import (
	"reflect"
	"strings"
	"testing"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/governance/governancetest"
	"tidewater.example/tidewater/internal/lab/localnet"
	"tidewater.example/tidewater/internal/lab/localnet/localnettest"
)

func TestStatusAndProposalsSayWhetherTheVotersBearADishonestMember(t *testing.T) {
	network := localnettest.Start(t, localnet.Options{Nodes: 4, Members: 4, Apply: 3})
	check(t, network.AwaitConfirmed(within(t), network.Nodes()...))
	c := localnettest.Client(t, network, "bank1")
	before := must(c.Status(within(t)))(t)
	if before.BearsDishonestMember || !strings.Contains(before.Weakness, "version 3 is in force") {
		t.Fatalf("under version 3 the status says %t: %s", before.BearsDishonestMember, before.Weakness)
	}
	enact(t, network, governancetest.RaiseVersion)
	if after := must(network.Await(within(t), func(s *client.Status) bool { return s.BearsDishonestMember }))(t); after.Term == before.Term {
		t.Fatal("the status claims protection before any election was proved")
	}

	retire := nodes(nil, "n4")
	if _, _, err := c.Propose(within(t), "silent", governance.Motion{Action: retire}); !failedBy(err, governance.RuleUnprotected) {
		t.Fatalf("a proposal that does not say what it gives up gives %v", err)
	}
	id, decider, err := network.Canvass(within(t), retire)
	check(t, err)
	p := must(localnettest.Client(t, network, decider).Proposal(within(t), client.Read{}, id))(t)
	if *p.BearsDishonestMember || !strings.Contains(strings.Join(p.Does, "; "), "give up the protection") {
		t.Fatalf("the other members see %q, and %t", p.Does, *p.BearsDishonestMember)
	}
	check(t, network.Vote(within(t), decider, id))
	if status := must(c.Status(within(t)))(t); status.BearsDishonestMember {
		t.Fatal("the status claims protection after the vote that gave it up")
	}
}

func TestNoProposalClaimsAProtectionThatOnlyWaits(t *testing.T) {
	network := localnettest.Start(t, localnet.Options{Nodes: 3})
	c := localnettest.Client(t, network, "bank1")
	canvass := func(action governance.Action, decide bool) string {
		id, decider, err := network.Canvass(within(t), action)
		if check(t, err); decide {
			check(t, network.Vote(within(t), decider, id))
		}
		return id
	}
	decided := canvass(governance.Action{Code: governance.CodeChange{Accept: []governance.Code{{Version: "next", Apply: governance.MaxApplyVersion}}}}, true)
	joiner := must(network.AddNode("n4", "bank4", ""))(t) // which never starts
	passed := canvass(governance.Action{Nodes: governance.NodeChange{Add: []governance.Admission{joiner}}}, true)
	open := canvass(governance.Action{Auditors: governance.AuditorChange{Remove: []string{"auditor1"}}}, false)
	for id, want := range map[string]*bool{decided: nil, passed: new(true), open: new(false)} {
		if p := must(c.Proposal(within(t), client.Read{}, id))(t); !reflect.DeepEqual(p.BearsDishonestMember, want) {
			t.Errorf("the %s proposal to %s says %s", p.State, p.Does, governance.MarshalFile(p))
		}
	}
}
