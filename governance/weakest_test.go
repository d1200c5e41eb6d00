package governance_test

import (
	"math/rand/v2"
	"strings"
	"testing"

	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/governance/governancetest"
)

const (
	seven     = six + " shipper2"
	threeMore = "shipper3 shipper4 insurer1"
)

var tenForNodes = setRule(governance.KindNodes, governance.Rule{Count: 10})

// waysRound returns what would let seven members meet a stricter rule for nodes.
func waysRound(c *governancetest.Consortium) map[string]governance.Action {
	var theft, packing governance.Action
	for member := range strings.FieldsSeq(threeMore) {
		theft.Members.Rekey = append(theft.Members.Rekey, rekey(c, member).Members.Rekey...)
		packing.Members.Admit = append(packing.Members.Admit, c.NewMember("own-"+member, governance.Bank).Card)
	}
	return map[string]governance.Action{
		"new keys": theft, "new members": packing, "a removal": remove("insurer3"),
		"a successor": succeed(remove("bank5"), "bank5", "bank1"), "a lower rule": setRule(governance.KindNodes, governance.Rule{Count: 7}),
	}
}

func TestFewerMembersThanARuleAsksForCannotMeetIt(t *testing.T) {
	c := governancetest.New(1, 12, 3)
	for name, action := range waysRound(c) {
		t.Run(name, func(t *testing.T) {
			w := worldOf(t, c)
			w.pass(tenForNodes)
			hash := w.propose(action)
			w.vote(hash, true, seven+" shipper3 shipper4")
			w.wantState(hash, "open")
			w.vote(hash, true, "insurer1")
			w.wantState(hash, "applied")
		})
	}
}

func TestAProposalThatIsOpenAtTheRiseToVersion3IsHeldToIt(t *testing.T) {
	w := worldOf(t, governancetest.NewWith(1, 12, 3, governancetest.AtVersion2))
	w.pass(tenForNodes)
	hash := w.propose(rekey(w.Consortium, "insurer3"))
	w.vote(hash, true, six)
	w.pass(changeCode(governance.CodeChange{ApplyVersion: 3}))
	if needs := w.proposal(hash).Needs; needs.Yes != 10 {
		t.Errorf("it is shown to need %v", needs)
	}
	w.vote(hash, true, "shipper2")
	w.wantState(hash, "open")
	w.vote(hash, true, threeMore)
	w.wantState(hash, "applied")
}

// Each rule is as strict as a rule can be, in its own way.
func TestTheOthersCanAlwaysReplaceALostKey(t *testing.T) {
	c := governancetest.New(1, 12, 3)
	for _, lost := range c.Members {
		w := worldOf(t, c)
		w.pass(setRule(governance.KindNodes, governance.Rule{Count: 11}))
		w.pass(setRule(governance.KindCode, governance.Rule{Count: 4, Minimums: map[governance.Class]int{governance.Bank: 4}}))
		w.pass(setRule(governance.KindAuditor, governance.Rule{Count: 5, Minimums: map[governance.Class]int{governance.Shipper: 3, governance.Insurer: 2}}))
		hash := w.propose(rekey(c, lost.Name))
		for _, m := range c.Members {
			if m.Name != lost.Name {
				w.vote(hash, true, m.Name)
			}
		}
		w.wantState(hash, "applied")
	}
}

func TestBeforeVersion3AProposalIsMadeOnlyIfAllVotesThatCloseItAreEnough(t *testing.T) {
	c := governancetest.NewWith(1, 9, 3, governancetest.AtVersion2)
	random, refused := rand.New(rand.NewPCG(1, 2)), 0
	for range 400 {
		r := c.Genesis.Roster()
		members, rules := r.Electorate(), governance.DefaultRules()
		for _, kind := range []governance.Kind{governance.KindMember, governance.KindNodes} {
			rules[kind] = governance.Rule{Count: 4 + random.IntN(5), LapseSeconds: 3600, Minimums: map[governance.Class]int{governance.Classes[random.IntN(3)]: 1}}
		}
		early := *r
		early.Rules = rules
		late := early
		late.ApplyVersion = 3
		action := remove("bank4")
		if random.IntN(2) == 0 {
			action = succeed(action, "bank4", "bank1")
		}
		own, all, enough := early.Needs(action), late.Needs(action), true
		for set := range 1 << len(members) {
			var yes []governance.Member
			for i, m := range members {
				if set>>i&1 == 1 {
					yes = append(yes, m)
				}
			}
			enough = enough && (!own.MetBy(yes) || all.MetBy(yes))
		}
		if err := early.CheckNeeds(action); enough != (err == nil) || late.CheckNeeds(action) != nil {
			t.Fatalf("it closes with %v, and takes %v: %v", own, all, err)
		} else if err != nil {
			refused++
		}
	}
	if refused == 0 || refused == 400 {
		t.Errorf("%d of 400 were refused", refused)
	}
}

func TestAProposalThatTheLeaderWouldNotLetPassIsNotSent(t *testing.T) {
	w := worldOf(t, governancetest.NewWith(1, 12, 3, governancetest.AtVersion2))
	w.pass(tenForNodes)
	if _, err := w.roster.PreviewProposal(remove("insurer3"), w.position); err == nil || !strings.Contains(err.Error(), "takes 10") {
		t.Errorf("its preview gave %v", err)
	}
}
