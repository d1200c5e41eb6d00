package state

import (
	"testing"

	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/governance/governancetest"
)

func TestBeforeVersion3TheLeaderLetsNobodyRoundAStricterRule(t *testing.T) {
	count := func(kind governance.Kind, yes int) governance.Action {
		return governance.Action{Rules: governance.Rules{kind: {Count: yes, LapseSeconds: 3600}}}
	}
	removal := governance.Action{Members: governance.MemberChange{Remove: []string{"insurer3"}}}
	for _, version := range []func(*governance.Charter){governancetest.AtVersion1, governancetest.AtVersion2} {
		l := &testLeader{chain: newChainOf(t, nil, governancetest.NewWith(1, 12, 4, version))}
		decide := func(rule string, action governance.Action) {
			t.Helper()
			last := l.canvass(action)
			l.want(rule, last.Member, last.Write)
		}
		decide("", count(governance.KindNodes, 10))
		decide(governance.RuleWeakerRule, removal)
		decide(governance.RuleWeakerRule, count(governance.KindNodes, 7))

		decide("", count(governance.KindRules, 10))
		decide("", count(governance.KindMember, 10))
		decide("", removal)
	}
}

func TestTheLeaderDeclinesAProposalThatOnlyALapseWouldEnd(t *testing.T) {
	l := &testLeader{chain: newChainOf(t, nil, governancetest.NewWith(1, 12, 4, func(c *governance.Charter) {
		c.ApplyVersion, c.Codes[0].Apply = 2, 2
	}))}
	propose := func(rule, ref string) {
		t.Helper()
		removal := governance.Action{Members: governance.MemberChange{Remove: []string{"insurer3"}}}
		write, _ := governance.Propose(l.people.Genesis.ID(), "bank1", ref, governance.Motion{Action: removal})
		l.want(rule, "bank1", write)
	}
	propose("", "under-equal-rules")
	for _, kind := range []governance.Kind{governance.KindNodes, governance.KindRules, governance.KindMember} {
		last := l.canvass(governance.Action{Rules: governance.Rules{kind: {Count: 8, LapseSeconds: 3600}}})
		l.want("", last.Member, last.Write)
		if kind != governance.KindMember {
			propose(governance.RuleWeakerRule, "removal")
		}
	}
	propose("", "removal")
}
