package trade

import (
	"fmt"
	"strings"
	"time"

	"tidewater.example/tidewater/entry"
)

// Describe says in one line what a write does. The line is safe to print to a terminal.
func Describe(w entry.Write) string {
	e, err := ParseEvent(w)
	if err != nil {
		return fmt.Sprintf("invalid write (%v)", err)
	}
	text := e.describe()
	if e.For != "" {
		text = "in the name of " + e.For + ", " + text
	}
	if e.Approval != nil {
		text += fmt.Sprintf(" (filed by key %d, approved by key %d)", e.Approval.FiledBy, e.Approval.ApprovedBy)
	}
	return text
}

func (e *Event) describe() string {
	op := &ops[e.Op]
	subject := fmt.Sprintf("%v %s", op.kind, e.Document)
	if op.fields&hasDrawing != 0 {
		subject = fmt.Sprintf("drawing %s of %s", e.Drawing, subject)
	}
	var transferred string
	if !e.Holder.IsZero() {
		transferred = ", and transfer it to " + e.Holder.String()
	}
	title := Bill{Straight: e.Straight, Endorsee: e.Endorsee, Named: e.Named}
	switch e.Op {
	case OpIssueBill:
		return fmt.Sprintf("issue %s to %v: %s", subject, e.Holder, title.Title())
	case OpTransfer:
		return fmt.Sprintf("transfer %s to %v", subject, e.Holder)
	case OpEndorse:
		if e.Endorsee.IsZero() {
			return "endorse " + subject + " in blank" + transferred
		}
		return "endorse " + subject + " " + strings.TrimPrefix(title.Title(), "endorsed ") + transferred
	case OpSurrender:
		if e.ForAmendment {
			return "surrender " + subject + " for amendment"
		}
		return "surrender " + subject + " for delivery"
	case OpSurrenderForPaper:
		return "surrender " + subject + " for a switch to paper"
	case OpOffer:
		return fmt.Sprintf("offer %s %s, for %s", subject, e.Offer.words(), entry.DescribeDuration(time.Duration(e.LapseMillis)*time.Millisecond))
	case OpTake:
		if e.Holder.IsZero() {
			return "take the offer of " + subject + ", which stays with its holder until that says it has been paid"
		}
		return fmt.Sprintf("take %s, which passes to %v", subject, e.Holder)
	case OpDecline, OpRetract:
		return op.name + " the offer of " + subject
	case OpPaid:
		return fmt.Sprintf("say that %s has been paid for, so that it passes to %v", subject, e.Holder)
	case OpUnwind:
		return "agree to unwind the offer of " + subject + ", which ends once both sides have"
	case OpAcceptSurrender, OpRejectSurrender:
		return fmt.Sprintf("%s the surrender of %s by %s", op.name, subject, e.Surrenderer)
	case OpNoteBill, OpNoteCredit:
		return "add a note to " + subject
	case OpCertify:
		return "certify that " + e.Claim.Summary(e.Document)
	case OpIssueCredit:
		return fmt.Sprintf("issue %s in favour of %v, with a cap of %v and expiry %v", subject, e.Beneficiary, e.Cap, e.Expiry) + e.describeBanks()
	case OpAmend:
		return fmt.Sprintf("propose to amend %s, with a cap of %v and expiry %v", subject, e.Cap, e.Expiry)
	case OpCancel:
		return "propose to cancel " + subject
	case OpAcceptAmendment, OpRejectAmendment:
		return op.name + " the pending amendment or cancellation of " + subject
	case OpPresent:
		return fmt.Sprintf("present %s for %v%s", subject, e.Share, describeBills(e.Bills))
	case OpFileInstruction:
		return fmt.Sprintf("file %s, which does nothing until a second key approves it: %s", subject, describeFiled(e.Filed))
	case OpPutRecord:
		if e.Shared {
			return fmt.Sprintf("put record %q (%d bytes), as one that any member may write", e.Document, len(e.Value))
		}
		return fmt.Sprintf("put record %q (%d bytes)", e.Document, len(e.Value))
	}
	return op.name + " " + subject + transferred + describeBills(e.Bills)
}

// describeBanks leaves no bank out, since whoever approves a credit goes by these words, and those banks may honour under it.
func (p *CreditParties) describeBanks() (text string) {
	for _, part := range [...][2]string{{"nominated", p.Nominated}, {"advising", p.Advising}, {"confirming", p.Confirming}} {
		if part[1] != "" {
			text += fmt.Sprintf("; its %s bank is %s", part[0], part[1])
		}
	}
	return text
}

func describeBills(bills []BillVersion) string {
	var text strings.Builder
	separator := ", with "
	for _, bill := range bills {
		text.WriteString(separator + "bill " + bill.ID)
		separator = ", "
	}
	return text.String()
}
