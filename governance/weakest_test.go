package governance_test

import (
	"errors"
	"strings"
	"testing"

	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/lab/known"
)

// Nodes change by 10 votes of 12, and members by 7. The world checks no signature, so a vote under a name is one under its present key.
func TestFewerMembersThanARuleAsksForCannotMeetIt(t *testing.T) {
	const seven, others = six + " shipper2", "shipper3 shipper4 insurer1"
	w := newWorld(t, 12, 7)
	w.pass(setRule(governance.KindNodes, governance.Rule{Count: 10}))
	var theft governance.Action
	for member := range strings.FieldsSeq(others) {
		theft.Members.Rekey = append(theft.Members.Rekey, rekey(w.Consortium, member).Members.Rekey...)
	}
	known.Bug(t, "weakest-rule-governs", func() error {
		hash := w.propose(theft)
		if w.vote(hash, true, seven); w.proposal(hash).State == governance.Open {
			return nil
		}
		for member := range strings.FieldsSeq(others) {
			w.wantReader(w.NewKey("new governance "+member), member)
		}
		hash = w.propose(retire("n7"))
		w.vote(hash, true, seven+" "+others)
		w.wantState(hash, "passed")
		return errors.New("seven members gave themselves three others' keys, and passed what needs ten")
	})
}
