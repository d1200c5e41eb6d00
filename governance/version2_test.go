package governance_test

import (
	"fmt"
	"slices"
	"testing"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/governance/governancetest"
	"tidewater.example/tidewater/rules"
)

func (w *world) wantVoters(want string) {
	w.t.Helper()
	if got := fmt.Sprint(governance.Names(w.roster.Current)); got != "["+want+"]" {
		w.t.Fatalf("the voters are %s, not %s", got, want)
	}
}

func (w *world) wantRefused(action governance.Action, rule, words string) {
	w.t.Helper()
	_, err := w.tryPropose(action)
	w.wantDenied(err, rule, words)
}

func TestAProposalThatIsUndoneInPartSaysSo(t *testing.T) {
	for outcome, edit := range map[string]func(*governance.Charter){
		"applied (except for what proposal %s undid of its change of voters)":                              func(*governance.Charter) {},
		"lapsed (proposal %s changed the target before it began; whatever that did not undo still stands)": released,
	} {
		w := worldOf(t, governancetest.NewWith(1, 12, 7, edit))
		for i, name := range []string{"n8", "n9", "n10"} {
			w.NewNode(name, w.Members[7+i].Name)
		}
		first := w.pass(w.ChangeNodes([]string{"n8", "n9", "n10"}, []string{"n5", "n6", "n7"}))
		second := w.pass(retire("n10"))
		w.must(w.transition())
		w.must(w.handover())
		w.wantVoters("n1 n2 n3 n4 n8 n9")
		w.wantState(first, fmt.Sprintf(outcome, governance.ProposalID(second)))
	}
}

func TestAProposalThatExpelsNeverLapsesOnceItHasPassed(t *testing.T) {
	w := newWorld(t, 12, 7)
	first := w.pass(expel("bank5", "n5", w.NewNode("n8", "bank1").Admission))
	w.pass(retire("n8"))
	w.wantState(first, "passed (except for")
}

func TestAReleaseIsNotRelabelledByTheVoteThatRaisesApply(t *testing.T) {
	w := worldOf(t, governancetest.NewWith(1, 12, 7, released))
	relabel := governance.CodeChange{Drop: []string{"test"}, Accept: []governance.Code{{Version: "test", Apply: governance.MaxApplyVersion}}, ApplyVersion: governance.MaxApplyVersion}
	w.wantState(w.pass(changeCode(relabel)), "rejected (no longer valid when it had the votes: apply-version)")
	relabel.ApplyVersion = 0
	w.wantState(w.pass(changeCode(relabel)), "applied")
	w.wantState(w.pass(governancetest.RaiseVersion), "applied")
}

func TestNothingIsDroppedWhileTheVotersChange(t *testing.T) {
	w := newWorld(t, 12, 7)
	w.pass(changeCode(governance.CodeChange{Accept: []governance.Code{{Version: "next", Apply: governance.MaxApplyVersion}}}))
	drop := changeCode(governance.CodeChange{Drop: []string{"test"}})
	w.wantRefused(governance.Action{Code: drop.Code, Nodes: retire("n7").Nodes}, "would-halt", "while the voters change")
	w.pass(retire("n7"))
	w.wantRefused(drop, "would-halt", "while the voters change")
	w.must(w.transition())
	w.wantRefused(drop, "would-halt", "while the voters change")
	w.must(w.handover())

	w.pass(unprotected(retire("n6")))
	other := w.propose(retire("n5"))
	w.wantState(w.pass(governance.Action{Code: drop.Code, Nodes: promote("n6").Nodes}), "applied")
	w.wantState(other, "lapsed")
}

func TestALeaversNodeGoesAheadOfAStuckJoiner(t *testing.T) {
	w := newWorld(t, 12, 3)
	stuck := w.pass(add(w.NewNode("n4", "bank1").Admission, w.NewNode("n6", "bank4").Admission)) // an odd set
	expulsion := w.pass(expel("bank3", "n3", w.NewNode("n5", "bank5").Admission))
	if sets := w.roster.NextSets(func(string) bool { return false }); len(sets) != 1 {
		t.Fatalf("with no joiner ready, too few voters would be left for %v", sets)
	}
	transition := func(set entry.NodeSet) error {
		return w.change(func(tx rules.Txn) (*governance.Roster, error) {
			return governance.Transition(tx, w.roster, w.position, set)
		})
	}
	set := w.roster.NextSets(func(name string) bool { return name == "n5" })[1]
	if transition(entry.NodeSet{Number: set.Number, Voters: w.roster.Target.Voters[1:]}) == nil {
		t.Fatal("a leader dropped a voter that nobody retired")
	}
	w.must(transition(set))
	w.must(w.handover())
	w.wantRoles("n3:retired n4:joiner n5:voter")
	w.wantState(expulsion, "applied")
	w.wantState(stuck, "passed")
	w.must(w.transition())
	w.must(w.handover())
	w.wantVoters("n1 n2 n4 n5 n6")
	w.wantState(stuck, "applied")
}

func TestASuccessorMustAgreeAndEndsTheLeaversKeys(t *testing.T) {
	w, none := newWorld(t, 12, 3), governance.Action{}
	w.wantRefused(succeed(none, "bank4", "bank5"), "member-present", "has not left")
	w.wantRefused(succeed(remove("bank4"), "bank4", "shipper1"), "wrong-class", "of its class")
	w.wantRefused(succeed(remove("bank4", "bank5"), "bank4", "bank5"), "member-left", "bank5 has left")
	newcomer := succeed(remove("bank4"), "bank4", "bank6")
	newcomer.Members.Admit = []governance.Card{w.NewMember("bank6", governance.Bank).Card}
	w.wantRefused(newcomer, "unknown-member", "admit it first")

	sale := succeed(remove("bank4"), "bank4", "bank5")
	unwanted, wanted := w.propose(sale), w.propose(sale)
	w.vote(unwanted, false, "bank5")
	w.wantState(unwanted, "rejected (voted down)")
	w.vote(wanted, true, "bank1 bank2 bank3 bank4 shipper1 shipper2 shipper3 shipper4")
	w.wantState(wanted, "open")
	w.vote(wanted, true, "bank5")
	if _, reads := w.roster.Reader(w.Member("bank4").WriterKey); reads || w.roster.Actor("bank4") != "bank5" {
		t.Fatalf("%s acts for bank4, whose own key reads: %v", w.roster.Actor("bank4"), reads)
	}
	w.wantRefused(rekey(w.Consortium, "bank4"), "member-succeeded", "never has keys again")

	w.pass(succeed(succeed(remove("bank5"), "bank5", "bank1"), "bank4", "bank1"))
	if got := w.roster.Predecessors("bank1"); !slices.Equal(got, []string{"bank4", "bank5"}) || w.roster.Predecessors("bank5") != nil {
		t.Fatalf("bank1 acts for %v", got)
	}
}

func TestAcceptedLossesAreJoinedAndLieInThePast(t *testing.T) {
	w := newWorld(t, 12, 7)
	lose := func(first, end uint64) governance.Action {
		return governance.Action{Lost: []governance.Span{{First: first, End: end}}}
	}
	w.pass(setRule(governance.KindRules, governance.Rule{Count: 9}))
	w.position = 1000
	if needs := w.proposal(w.pass(lose(500, 600))).Needs.Yes; needs != 9 {
		t.Fatalf("it needed %d votes", needs)
	}
	w.pass(lose(100, 200))
	w.pass(lose(200, 300))
	if got := fmt.Sprint(w.roster.Lost); got != "[positions 100 to 299 positions 500 to 599]" {
		t.Fatal(got)
	}
	w.wantRefused(lose(150, 250), "no-change", "already accepted")
	w.wantRefused(lose(7, 7), "malformed", "holds none")
	w.wantRefused(lose(900, 2000), "not-history", "has only")

	w = worldOf(t, governancetest.NewWith(1, 12, 3, released))
	w.wantRefused(lose(0, 1), "apply-version", "needs version 2")
	w.wantRefused(succeed(remove("bank4"), "bank4", "bank5"), "apply-version", "needs version 2")
}
