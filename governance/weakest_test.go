package governance_test

import (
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
