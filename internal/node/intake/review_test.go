package intake

import (
	"testing"

	"tidewater.example/tidewater/governance/governancetest"
	"tidewater.example/tidewater/internal/node/state"
	"tidewater.example/tidewater/trade"
)

func TestNoRuleOfAnotherStateIsToldUnderTheVerdictsPosition(t *testing.T) {
	people := governancetest.New(1, 12, 3)
	own := state.NewInMemory(people.Genesis, state.NewMemoryStore())
	units, err := own.PrepareEntries([][]byte{people.Genesis.Entry()}, true)
	if err != nil {
		t.Fatal(err)
	}
	if err := own.Apply(units[0], nil); err != nil {
		t.Fatal(err)
	}
	own.Commit(1)
	view := own.View()
	defer view.Release()
	request := people.Request("bank1", 1, trade.Transfer("shipper1/B", 0, trade.Party{Member: "bank2"})) // only an issue builds on version 0
	review := func(before uint64, claim Exception) Exception {
		b := &Batch{Verdict: Verdict{Before: before}}
		return b.Review(view.DryRun(), request, 0, claim)
	}

	other := Exception{Why: Refused, Rule: "not-holder"}
	found := review(1, other)
	if found.Why != Refused || found.Rule == other.Rule {
		t.Fatalf("in the state that the leader judged, the node tells %+v and not its own rule", found)
	}
	if e := review(0, found); e != found {
		t.Errorf("a rule that holds in both states gives %+v", e)
	}
	if e := review(0, other); e.Why != Unreached {
		t.Errorf("a rule that only the later state has shown gives %+v", e)
	}
	if e := review(2, other); e.Why != Unreached {
		t.Errorf("a rule that only the state of a node that trails has shown gives %+v", e)
	}

	// The leader judged a write after the entries of the writes before it in its batch.
	conflict := Exception{Write: 1, Why: Earlier, Position: 1}
	second := func(exceptions ...Exception) Exception {
		b := &Batch{Verdict: Verdict{Before: 1, Exceptions: exceptions}}
		return b.Review(view.DryRun(), request, 0, conflict)
	}
	if e := second(conflict); e.Why != Unreached {
		t.Errorf("a conflict with an earlier write of the batch is replaced by %+v, from the state before that write", e)
	}
	if e := second(Exception{Why: NotNow}, conflict); e.Rule != found.Rule {
		t.Errorf("behind a write that made no entry, the node tells %+v and not its own rule", e)
	}
}
