package client

import (
	"testing"

	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/governance/governancetest"
)

// n3 signs by the leader's word, but has not answered the client.
func TestTheGuardDoesNotCountOnWhatANodeHasNotSaid(t *testing.T) {
	people := governancetest.NewWith(1, 12, 3, func(c *governance.Charter) {
		c.Codes = append(c.Codes, governance.Code{Version: "next", Apply: governance.MaxApplyVersion})
	})
	lost := []governance.Span{{First: 1, End: 3}}
	node := func(name, code string) NodeStatus {
		return NodeStatus{Up: true, Signs: true, Account: Account{
			Name: name, Role: "voter", Code: code, Platform: people.Platform.Public(), Supports: governance.MaxApplyVersion, Confirmed: true, Commit: 9, Holes: lost,
		}}
	}
	for rule, action := range map[string]governance.Action{
		RuleWouldHalt:   {Code: governance.CodeChange{Drop: []string{governancetest.Code}}},
		RuleHistoryHeld: {Lost: lost},
	} {
		p := explainProposal(&governance.Proposal{Motion: governance.Motion{Action: action}, State: governance.Open}, people.Genesis.Roster())
		status := &Status{Leader: "n1", Nodes: []NodeStatus{node("n1", "next"), node("n2", governancetest.Code), node("n3", "next")}}
		if risks := p.risks(status); risks.Objection != "" {
			t.Errorf("with every answer: %s", risks.Objection)
		}
		status.Nodes[2] = NodeStatus{Signs: true, Account: Account{Name: "n3", Role: "voter"}}
		if risks := p.risks(status); risks.rule != rule {
			t.Errorf("without the answer of n3 the rule is %q, not %q", risks.rule, rule)
		}
	}
}

func TestTheGuardKeepsTheOnlyHolderOfARangeThatHasReturned(t *testing.T) {
	people := governancetest.NewWith(1, 12, 3, func(c *governance.Charter) {
		c.Codes = append(c.Codes, governance.Code{Version: "next", Apply: governance.MaxApplyVersion})
	})
	lost := []governance.Span{{First: 1, End: 3}}
	node := func(name, code string, holes []governance.Span) NodeStatus {
		return NodeStatus{Up: true, Signs: true, Account: Account{
			Name: name, Role: "voter", Code: code, Platform: people.Platform.Public(), Supports: governance.MaxApplyVersion, Confirmed: true,
			Commit: 9, Holes: holes, Accepted: lost,
		}}
	}
	drop := governance.Action{Code: governance.CodeChange{Drop: []string{governancetest.Code}}}
	p := explainProposal(&governance.Proposal{Motion: governance.Motion{Action: drop}, State: governance.Open}, people.Genesis.Roster())
	status := &Status{Leader: "n1", Nodes: []NodeStatus{node("n1", "next", lost), node("n2", governancetest.Code, nil), node("n3", "next", lost)}}
	if p.risks(status).Objection == "" {
		t.Error("the only holder may be shut out")
	}
	status.Nodes[0].Holes = nil
	if risks := p.risks(status); risks.Objection != "" {
		t.Errorf("once another holds the range: %s", risks.Objection)
	}
}

func TestTheGuardDoesNotTakeADamagedRetireeForEmpty(t *testing.T) {
	people := governancetest.NewWith(1, 12, 3, func(c *governance.Charter) {
		c.Codes = append(c.Codes, governance.Code{Version: "next", Apply: governance.MaxApplyVersion})
	})
	lost := []governance.Span{{First: 1, End: 3}}
	var voters []NodeStatus
	for _, name := range []string{"n1", "n2", "n3"} {
		voters = append(voters, NodeStatus{Up: true, Signs: true, Account: Account{
			Name: name, Role: "voter", Code: "next", Platform: people.Platform.Public(), Supports: governance.MaxApplyVersion, Confirmed: true, Commit: 9, Holes: lost,
		}})
	}
	for _, action := range []governance.Action{{Lost: lost}, {Code: governance.CodeChange{Drop: []string{governancetest.Code}}}} {
		p := explainProposal(&governance.Proposal{Motion: governance.Motion{Action: action}, State: governance.Open}, people.Genesis.Roster())
		for _, c := range []struct {
			retiree NodeStatus
			rule    string
		}{
			{NodeStatus{Up: true, Account: Account{Keep: "the voters have holes"}}, RuleHistoryHeld},
			{NodeStatus{Up: true, Account: Account{Keep: "the voters have holes", Code: governancetest.Code, Commit: 9, Holes: lost}}, ""},
			{NodeStatus{Up: true, Account: Account{Code: governancetest.Code, Commit: 9, Holes: lost, DeniedPacks: 1}}, RuleHistoryHeld},
			{NodeStatus{}, ""},
			{NodeStatus{Unheard: true}, RuleHistoryHeld},
		} {
			c.retiree.Name, c.retiree.Role = "n4", "retired"
			if risks := p.risks(&Status{Leader: "n1", Nodes: append([]NodeStatus{c.retiree}, voters...)}); risks.rule != c.rule {
				t.Errorf("%+v beside %+v: the rule is %q, not %q", action, c.retiree, risks.rule, c.rule)
			}
		}
	}
}

func TestTheGuardLeavesHalfOfTheVotersKeepers(t *testing.T) {
	people := governancetest.New(1, 12, 4)
	people.NewNode("n5", "bank5")
	people.NewNode("n6", "shipper1")
	release := governance.Action{Code: governance.CodeChange{Accept: []governance.Code{{Version: "next", Apply: governance.MaxApplyVersion}}}}
	replace := people.ChangeNodes([]string{"n5"}, []string{"n1"})
	for _, c := range []struct {
		nodes   string // n1 to n4: a keeper, one that drops, or one that is off
		action  governance.Action
		refused bool
	}{
		{"kkdd", release, false}, {"kddd", release, true}, {"kodd", release, false},
		{"kkdd", replace, true}, {"kkkd", replace, false}, {"dkkd", replace, false}, {"okdd", replace, false}, {"dddd", replace, false},
		{"kkdd", people.ChangeNodes([]string{"n5", "n6"}, nil), true}, {"kkko", people.ChangeNodes([]string{"n5", "n6"}, []string{"n1", "n2"}), false},
	} {
		status := &Status{Leader: "n3"}
		for i, kind := range c.nodes {
			n := NodeStatus{Up: kind != 'o', Signs: true, Account: Account{
				Name: people.Genesis.FirstSet().Voters[i].Name, Role: "voter", Code: governancetest.Code, Platform: people.Platform.Public(),
				Supports: governance.MaxApplyVersion, Confirmed: true, Commit: 9,
			}}
			if kind == 'd' {
				n.Bucket = &BucketAccount{KeepBytes: 1}
			}
			status.Nodes = append(status.Nodes, n)
		}
		p := explainProposal(&governance.Proposal{Motion: governance.Motion{Action: c.action}, State: governance.Open}, people.Genesis.Roster())
		if risks := p.risks(status); p.after == nil || (risks.rule == RuleFewKeepers) != c.refused {
			t.Errorf("with %s, to %v: the objection is %q (%v)", c.nodes, c.action.Describe(), risks.Objection, p.obstacle)
		}
	}
}
