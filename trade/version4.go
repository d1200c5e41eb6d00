package trade

import (
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/rules"
)

// Version 4 has holes in dual control, and its entries must go on replaying. What differs from version 5 is here, and in successor.go.

func (s *step) beforeVersion5() bool { return !s.has(governance.StrictControls) }

// fromVersion5 returns a denial that version 4 lacks. Under that version it is only the leader's objection. It must
// not be final, since a leader of an earlier release would save the write.
func (s *step) fromVersion5(denial *rules.Denial) error {
	if s.beforeVersion5() {
		s.sketcher.Object(denial)
		return nil
	}
	return denial
}

// checkApprover is Event.CheckApprover under the version in force.
func (s *step) checkApprover(e *Event, limits *governance.Limits) error {
	if s.beforeVersion5() {
		return e.checkApproverByName(limits, s.controls)
	}
	return e.CheckApprover(limits, s.controls)
}

// useApprovalOfRaisedBills is how version 4 approves a presentation with bills. It looks for the instruction whose bills
// are one version further on, so it can only ever use up another instruction than the one that was approved.
func (s *step) useApprovalOfRaisedBills() error {
	denial := rules.NotNow(RuleApplyVersion, "a presentation with bills can be approved only from version 5 of apply, which the members have yet to put in force by vote")
	other := s.event
	if other.Bills = raised(other.Bills); s.useApproval(other.FiledBody()) != nil {
		return denial
	}
	return s.fromVersion5(denial)
}
