package governance_test

import (
	"slices"
	"strings"
	"testing"

	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/governance/governancetest"
)

// judge takes the nodes that are known to run a release. Nothing is known of the others.
func (w *world) judge(action governance.Action, release governance.Release, nodes string) error {
	w.t.Helper()
	after, err := w.roster.Preview(action)
	w.must(err)
	return w.roster.CheckMajorities(after, func(name string) (governance.Release, bool) {
		return release, slices.Contains(strings.Fields(nodes), name)
	})
}

func TestAVoteMustLeaveAMajorityThatIsKnownToGoOn(t *testing.T) {
	w := worldOf(t, governancetest.NewWith(1, 12, 5, governancetest.AtVersion2))
	w.pass(changeCode(governance.CodeChange{Accept: []governance.Code{{Version: "next", Apply: governance.MaxApplyVersion}}}))
	next := governance.Release{Code: "next", Platform: w.Platform.Public(), Supports: governance.MaxApplyVersion}
	old, overrated := next, next
	old.Code, overrated.Supports = governancetest.Code, 2

	drop := changeCode(governance.CodeChange{Drop: []string{old.Code}})
	w.must(w.judge(drop, next, "n1 n2 n3"))
	w.wantDenied(w.judge(drop, next, "n1 n2"), "would-halt", "only 2 of the 5")
	w.wantDenied(w.judge(drop, old, "n1 n2 n3 n4 n5"), "would-halt", "only 0 of the 5")
	w.wantDenied(w.judge(governancetest.RaiseVersion, overrated, "n1 n2 n3 n4 n5"), "would-halt", "only 0 of the 5")
	w.must(w.judge(retire("n1"), next, ""))

	w.pass(retire("n1", "n2"))
	w.must(w.transition())
	w.wantDenied(w.judge(governancetest.RaiseVersion, next, "n1 n2 n3"), "would-halt", "only 1 of the 3")
	w.wantDenied(w.judge(governancetest.RaiseVersion, next, "n4 n5"), "would-halt", "only 2 of the 5")
	w.must(w.judge(governancetest.RaiseVersion, next, "n1 n4 n5"))
}

func TestLeaversNeverOwnMoreVotersThanTheSetCanLose(t *testing.T) {
	w, none := worldOf(t, governancetest.NewWith(1, 12, 4, governancetest.AtVersion2)), governance.Release{}
	both := governance.Action{Members: remove("bank1", "bank2").Members, Nodes: retire("n1", "n2").Nodes}
	n5 := w.NewNode("n5", "insurer1").Admission
	both.Nodes.Add = []governance.Admission{n5}
	w.wantDenied(w.judge(both, none, ""), "would-halt", "would own 2 of the 4")

	w.must(w.judge(expel("bank1", "n1"), none, ""))
	w.pass(expel("bank1", "n1"))
	second := expel("bank2", "n2", n5)
	w.wantDenied(w.judge(second, none, ""), "would-halt", "would own 2 of the 4")
	w.must(w.transition())
	w.must(w.handover())
	w.must(w.judge(second, none, ""))
}

func TestNoNodeIsAdmittedToARosterThatCouldNoLongerBeRead(t *testing.T) {
	w, none := newWorld(t, 12, 4), governance.Release{}
	admit := governance.Action{Nodes: governance.NodeChange{Observe: []governance.Admission{w.NewNode("n5", "insurer1").Admission}}}
	w.must(w.judge(admit, none, ""))
	gone := governance.Peer{Name: "gone", Owner: "bank1", Role: governance.Retired, Address: strings.Repeat("x", governance.MaxRosterSize)} // stands for many
	w.roster.Nodes = append(slices.Clone(w.roster.Nodes), gone)
	w.wantDenied(w.judge(admit, none, ""), "would-halt", "the roster would have")
	w.must(w.judge(unprotected(retire("n1")), none, ""))
}
