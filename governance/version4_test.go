package governance_test

import (
	"strings"
	"testing"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/governance/governancetest"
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

func TestGivingUpTheProtectionMustBeSaid(t *testing.T) {
	w := newWorld(t, 12, 12)
	second := w.NewNode("n13", "bank1").Admission
	w.wantRefused(retire("n12"), "gives-up-protection", "11 voters are an odd number")
	w.wantRefused(expel("insurer3", "n12"), "gives-up-protection", "--unprotected")
	w.wantRefused(replace("n12", second), "gives-up-protection", "bank1 owns both n1 and n13")
	w.propose(replace("n1", second))
	w.propose(retire("n11", "n12"))

	w.wantState(w.pass(unprotected(retire("n12"))), "passed")
	w.wantRefused(retire("n10", "n11"), "gives-up-protection", "9 voters") // the twelve are still in force
	w.propose(setRule(governance.KindAuditor, governance.Rule{Count: 8, LapseSeconds: 3600}))
	w.must(w.transition())
	w.wantState(w.pass(retire("n10", "n11")), "passed") // it has been given up already

	old := worldOf(t, governancetest.NewWith(1, 12, 4, governancetest.AtVersion2))
	old.wantRefused(unprotected(retire("n4")), "apply-version", "no protection to give up")
	old.propose(retire("n4"))
}

func TestAProposalIsHeldToProtectionThatBeganAfterItWasMade(t *testing.T) {
	w := newWorld(t, 12, 7)
	late := w.propose(retire("n1"))
	w.pass(retire("n5", "n6", "n7"))
	w.must(w.transition())
	w.must(w.handover())
	w.wantState(w.carry(late), "rejected (no longer valid when it had the votes: gives-up-protection)")
}

func TestAnInterimSetBearsADishonestMemberIfTheVotedOneDoes(t *testing.T) {
	for version, interim := range map[int]int{3: 1, 4: 0} {
		w := worldOf(t, governancetest.NewWith(1, 12, 6, func(c *governance.Charter) { c.ApplyVersion = version }))
		w.pass(expel("bank1", "n1", w.NewNode("n7", "insurer1").Admission))
		if sets := w.roster.NextSets(func(string) bool { return false }); len(sets) != 1+interim {
			t.Errorf("under version %d the leader may choose among %v", version, sets)
		}
	}
}
