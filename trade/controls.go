package trade

import (
	"fmt"
	"slices"
	"strings"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/rules"
)

// EventName returns what a governance.Events calls an op, such as "bill.transfer".
func EventName(op entry.Op) string { return KindOf(op).String() + "." + OpName(op) }

// CheckEvents refuses an item that covers no event. The ledger takes one, but a misspelt demand for approval would guard nothing.
func CheckEvents(lists ...governance.Events) error {
	var names []string
	for op := range entry.FirstGovernanceOp {
		if kind := KindOf(op); kind != 0 && kind != KindInstruction {
			names = append(names, EventName(op))
		}
	}
	for _, item := range slices.Concat(lists...) {
		if !slices.ContainsFunc(names, governance.Events{item}.Has) {
			return fmt.Errorf("%.40q is no event: use all, bill, credit, record, or one of %s", item, strings.Join(names, ", "))
		}
	}
	return nil
}

// acts returns the names of all that an event does, each of which its key must be allowed to write. One that also moves the bill is a transfer too.
func (e *Event) acts() []string {
	names, counts := []string{EventName(e.Op)}, ops[e.Op].approval
	if counts&transferIfMoved != 0 && !e.Holder.IsZero() {
		names = append(names, EventName(OpTransfer))
	}
	if counts&endorseIfTitlePasses != 0 && e.Offer.Endorse {
		names = append(names, EventName(OpEndorse))
	}
	return names
}

// guardedAs returns the names under which an event may need approval. Every way in which a holder can pass
// a bill to another counts as a transfer, or one key could take the way that the member had forgotten.
func (e *Event) guardedAs() []string {
	names, counts := e.acts(), ops[e.Op].approval
	if counts&asTransfer != 0 || counts&asTransferIfBills != 0 && len(e.Bills) > 0 {
		names = append(names, EventName(OpTransfer))
	}
	if counts&asSurrender != 0 {
		names = append(names, EventName(OpSurrender))
	}
	if counts&asIssueAndAccept != 0 {
		names = append(names, EventName(OpIssueBill), EventName(OpAcceptSurrender))
	}
	return names
}

// givesTitleOrGoods tells whether an event can part with what a bill is worth, and leave its holder as it is. A demand for
// transfers covers such an event too. It is not in guardedAs, so that a member which demands
// approval of the event under its own name can leave that to a key which approves no transfers.
func (e *Event) givesTitleOrGoods() bool { return ops[e.Op].approval&coveredByTransfers != 0 }

// demanded returns the names under which a member's controls demand approval of an event.
func (e *Event) demanded(controls *governance.Controls) []string {
	return slices.DeleteFunc(e.guardedAs(), func(name string) bool { return controls == nil || !controls.NeedsApproval.Has(name) })
}

// CheckWriter says why limits do not let their holder write the event, or file it for approval.
func (e *Event) CheckWriter(limits *governance.Limits) error {
	for _, name := range e.acts() {
		if !limits.MayWrite(name) {
			return fmt.Errorf("may not write %s (it may write: %v)", name, limits.Writes)
		}
	}
	return nil
}

// CheckApprover says why limits do not let their holder approve the event, under its member's controls.
func (e *Event) CheckApprover(limits *governance.Limits, controls *governance.Controls) error {
	if e.givesTitleOrGoods() && len(e.demanded(controls)) == 0 && limits.MayApprove(EventName(OpTransfer)) {
		return nil
	}
	return e.checkApproverByName(limits, controls)
}

func (e *Event) checkApproverByName(limits *governance.Limits, controls *governance.Controls) error {
	needed := e.demanded(controls)
	if len(needed) == 0 && !slices.ContainsFunc(e.guardedAs(), limits.MayApprove) {
		needed = e.acts()
	}
	for _, name := range needed {
		if !limits.MayApprove(name) {
			return fmt.Errorf("may not approve %s (it may approve: %v)", name, limits.Approves)
		}
	}
	return nil
}

// checkControls holds an admitted write to the controls of the member that signs it, given the other rules' answer.
// Their denial comes before a call for approval, so that nobody is asked to approve what cannot be saved.
func (s *step) checkControls(others error) error {
	e := &s.event
	switch {
	case KindOf(e.Op) == KindInstruction:
		return others
	case e.Approval != nil && s.beforeVersion5() && e.Op == OpPresent && len(e.Bills) > 0:
		return worse(s.useApprovalOfRaisedBills(), others)
	case e.Approval != nil:
		return worse(s.useApproval(e.FiledBody()), others)
	}
	if err := e.CheckWriter(s.limitsOf(s.signingKey)); err != nil {
		return worse(s.notPermitted(s.signingKey, err), others)
	}
	if demanded := e.demanded(s.controls); others == nil && len(demanded) > 0 {
		return s.needsApproval(strings.Join(demanded, " and "))
	}
	return others
}

// checkOneKey is the last word on a write that has no approval, and that all other rules allow.
func (s *step) checkOneKey() error {
	if s.controls != nil && s.event.givesTitleOrGoods() && s.controls.NeedsApproval.Has(EventName(OpTransfer)) {
		return s.fromVersion5(s.needsApproval("bill.transfer, which covers " + EventName(s.event.Op)))
	}
	if filed := s.checkUnfiled(); filed != nil {
		return s.fromVersion5(filed)
	}
	return nil
}

func (s *step) needsApproval(events string) *rules.Denial {
	return rules.NotNow(RuleNeedsApproval, "%s demands that a second key approves %s, so the write must be filed as an instruction; upgrade a command or gateway that does not do that", s.signer, events)
}

func (s *step) limitsOf(number uint32) *governance.Limits {
	key, _ := s.roster.Key(s.signer, number)
	return key.Limits
}

// notPermitted is never final, since the same write may come under another key, or the limits may change.
func (s *step) notPermitted(key uint32, why error) error {
	return rules.NotNow(RuleNotPermitted, "key %d of %s %v, and only the governance key can change that", key, s.signer, why)
}
