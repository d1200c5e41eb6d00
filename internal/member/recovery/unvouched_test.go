package recovery_test

import (
	"slices"
	"testing"

	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/member/recovery"
)

// Such a copy has the same bytes as one that was made earlier.
func TestALogThatEndsInZerosAwayFromItsCounter(t *testing.T) {
	h := newHistory(t, 40, cargo)
	n := h.countedNode(39)
	disk := h.disk(newPath(t), 20, 39)
	objects := func(last int, nodes ...string) bool {
		plan, base := h.mustKeep(last, disk)
		if !hasRisk(plan.Objections(), recovery.RiskLoss) {
			t.Error("the plan is sure where the log ended")
		}
		owner := h.signer()
		owner.Nodes = nodes
		return len(must(h.review(owner, plan, base))) > 0
	}
	if objects(39, n.Dir) {
		t.Error("the owner objects, though its counter shows that the copy is whole")
	}
	h.damage(disk, 35, zeroFromBlock)
	for counter, nodes := range map[string][]string{"at hand": {n.Dir}, "gone": nil, "blank": {h.node().Dir}, "a new one": {h.countedNode(30).Dir}} {
		if !objects(34, nodes...) {
			t.Errorf("the base lacks five saved writes, and an owner whose counter is %s has no objection", counter)
		}
	}
}

func TestSomeSignerFacesTheDoubtAboutEachLogsEnd(t *testing.T) {
	h := newHistory(t, 5, cargo)
	disk := h.disk(newPath(t), 2, 4)
	anotherObjects := func(signers ...int) bool {
		d := h.inputs([]string{"n6", "n7", "n8", "x", "n5"}) // The disk's owner comes last, and the others would suffice.
		d.Signers = func(*governance.Roster) []string { return h.namesOf(signers) }
		check(t, d.OpenPool(t.Context(), disk), "")
		defer d.Pool.Close()
		plan, base := h.plan(d)
		another := h.signer()
		if another.Profile.Name = h.Members[1].Name; !slices.Contains(plan.Signers, another.Profile.Name) {
			t.Fatal("the signers are", plan.Signers)
		}
		return hasRisk(must(h.review(another, plan, base)), recovery.RiskLoss)
	}
	h.NewNode("x", h.Members[4].Name)
	if anotherObjects() {
		t.Error("the plan does not leave the doubt to the disk's owner")
	}
	if !anotherObjects(1, 2, 3, 4) {
		t.Error("nobody objects if the owner need not sign")
	}
	h.remove(disk, "ledger-id")
	if h.remove(disk, "ledger", "ledger-id"); !anotherObjects() {
		t.Error("nobody objects if the owner is unknown")
	}
}
