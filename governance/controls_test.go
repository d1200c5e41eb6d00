package governance_test

import (
	"slices"
	"testing"

	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/governance/governancetest"
	"tidewater.example/tidewater/sig"
	"tidewater.example/tidewater/trade"
)

func limit(key uint32, writes ...string) governance.ControlChange {
	return governance.ControlChange{Keys: []governance.KeyLimits{{Key: key, Limits: governance.Limits{Writes: writes}}}}
}

func TestControlsOutliveTheKeysThatTheyWereMadeFor(t *testing.T) {
	w := newWorld(t, 12, 4)
	demand := governance.ControlChange{Controls: &governance.Controls{NeedsApproval: governance.Events{"bill"}}}
	w.must(w.write("bank1", governance.ChangeControls("a", demand)))
	w.must(w.write("bank1", governance.ChangeControls("b", limit(1, "bill.note"))))
	w.must(w.write("bank1", governance.AddKey(governancetest.ProveKey(w.Genesis.ID(), "bank1", sig.GenerateKey()))))
	added, _ := w.roster.Key("bank1", 2)
	w.pass(rekey(w.Consortium, "bank1"))
	member, _ := w.roster.Member("bank1")
	for _, key := range append(member.WriterKeys(), added) {
		if key.Limits.MayWrite("bill.note") || key.Limits.MayApprove("bill.note") {
			t.Errorf("key %d is new, and may do more than read", key.Number)
		}
	}
	if other, _ := w.roster.Member("bank2"); !member.Controls.NeedsApproval.Has("bill.transfer") || other.Controls != nil {
		t.Errorf("bank1 demands %v, and bank2 %v", member.Controls, other.Controls)
	}
}

func TestWrongChangesOfControls(t *testing.T) {
	w := newWorld(t, 12, 4)
	try := func(change governance.ControlChange) error {
		return w.write("bank1", governance.ChangeControls("r", change))
	}
	w.wantDenied(try(governance.ControlChange{}), "malformed", "sets what needs approval")
	w.wantDenied(try(limit(0)), "malformed", "governance key")
	w.wantDenied(try(limit(2)), "unknown-key", "no key 2")
	w.wantDenied(try(limit(1, "Bill transfer")), "malformed", "list of events")
	w.wantDenied(try(limit(1, slices.Repeat([]string{"bill"}, 49)...)), "malformed", "at most 48")
	w.wantDenied(try(limit(1, slices.Repeat([]string{"bill.transfer"}, 40)...)), "malformed", "512 characters")
	var every []string
	for op := range trade.OpPutRecord + 1 {
		if trade.KindOf(op) != 0 {
			every = append(every, trade.EventName(op))
		}
	}
	w.must(try(limit(1, every...)))
	earlier := *w.roster
	earlier.ApplyVersion, w.roster = 3, &earlier
	w.wantDenied(try(limit(1)), "apply-version", "version 4")
}
