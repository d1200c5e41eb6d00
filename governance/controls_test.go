package governance_test

import (
	"fmt"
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

func TestARevokedKeyKeepsItsLimitsUntilTheyAreMoved(t *testing.T) {
	for version := governance.DualControl.Version(); version <= governance.KeptLimits.Version(); version++ {
		w := newWorld(t, 12, 4)
		under := *w.roster
		under.ApplyVersion, w.roster = version, &under
		const last = governance.MaxWriterKeys + 2
		for key := uint32(1); key < last; key++ {
			w.must(w.write("bank1", governance.ChangeControls(fmt.Sprint("limit", key), limit(key, "bill"))))
			w.must(w.write("bank1", governance.AddKey(governancetest.ProveKey(w.Genesis.ID(), "bank1", sig.GenerateKey()))))
			w.must(w.write("bank1", governance.RevokeKey(key)))
		}
		move := governance.ChangeControls("move", limit(last-1))
		if version < governance.KeptLimits.Version() {
			w.wantDenied(w.write("bank1", move), "apply-version", "version 5")
		}
		w.must(w.write("bank1", governance.ChangeControls("other", limit(last, "credit"))))
		for number := uint32(1); number < last; number++ { // The two oldest have had to make room.
			if key, _ := w.roster.Key("bank1", number); key.Limits.MayWrite("bill.note") != (version == governance.KeptLimits.Version() && number > 2) {
				t.Errorf("under version %d, key %d has the limits %v", version, number, key.Limits)
			}
		}
		w.wantDenied(w.write("bank1", governance.ChangeControls("more", limit(last-1, "all"))), "key-revoked", "is revoked")
		if version == governance.KeptLimits.Version() {
			w.must(w.write("bank1", move))
		}
		w.wantDenied(w.write("bank1", governance.ChangeControls("again", limit(last-1))), "key-revoked", "is revoked")
	}
}

func TestARevokedKeyThatWasNeverLimitedKeepsItsRights(t *testing.T) {
	w := newWorld(t, 12, 4)
	for range 2 {
		w.must(w.write("bank1", governance.AddKey(governancetest.ProveKey(w.Genesis.ID(), "bank1", sig.GenerateKey()))))
	}
	for key := uint32(1); key <= 2; key++ { // The first is revoked before the member has controls.
		w.must(w.write("bank1", governance.RevokeKey(key)))
		w.must(w.write("bank1", governance.ChangeControls(fmt.Sprint("after", key), limit(3, "bill"))))
		if revoked, _ := w.roster.Key("bank1", key); revoked.Limits.MayWrite("credit.note") != (key == 2) {
			t.Errorf("key %d has the limits %v", key, revoked.Limits)
		}
	}
}
