package trade

import (
	"fmt"
	"iter"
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
	return e.Describe()
}

// Describe says in one line what the event does.
func (e *Event) Describe() string {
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
	var text strings.Builder
	for plain, name := range phrases(ops[e.Op].description) {
		words, _ := e.words(name)
		text.WriteString(plain + words)
	}
	return text.String()
}

// phrases yields each run of plain text in a description, with the name in braces that follows it, if any.
func phrases(description string) iter.Seq2[string, string] {
	return func(yield func(plain, name string) bool) {
		for part := range strings.SplitSeq(description, "}") {
			if plain, name, _ := strings.Cut(part, "{"); !yield(plain, name) {
				return
			}
		}
	}
}

func knowsAllWords(description string) bool {
	for _, name := range phrases(description) {
		if _, known := new(Event).words(name); !known {
			return false
		}
	}
	return true
}

// words returns what a name in a description stands for.
func (e *Event) words(name string) (_ string, known bool) {
	title := Bill{Straight: e.Straight, Endorsee: e.Endorsee, Named: e.Named}
	switch name {
	case "":
		return "", true
	case "subject":
		return e.subject(), true
	case "holder":
		return e.Holder.String(), true
	case "transfer":
		return either(e.Holder.IsZero(), "", ", and transfer it to "+e.Holder.String()), true
	case "title":
		return title.Title(), true
	case "endorsement":
		return either(e.Endorsee.IsZero(), "in blank", strings.TrimPrefix(title.Title(), "endorsed ")), true
	case "purpose":
		return either(e.ForAmendment, "amendment", "delivery"), true
	case "surrenderer":
		return e.Surrenderer, true
	case "outcome":
		return either(e.Outcome == 0, "", ", which makes it "+e.Outcome.String()), true
	case "replacement":
		return e.describeReplacement(), true
	case "restored":
		return e.describeReturn(), true
	case "claim":
		return e.Claim.Summary(e.Document), true
	case "offer":
		return e.Offer.words() + ", for " + entry.DescribeDuration(time.Duration(e.LapseMillis)*time.Millisecond), true
	case "taken":
		return either(e.Holder.IsZero(), "the offer of "+e.subject()+", which stays with its holder until that says it has been paid",
			e.subject()+", which passes to "+e.Holder.String()), true
	case "beneficiary":
		return e.Beneficiary.String(), true
	case "limits":
		return fmt.Sprintf("a cap of %v and expiry %v", e.Cap, e.Expiry), true
	case "banks":
		return e.describeBanks(), true
	case "share":
		return e.Share.String(), true
	case "bills":
		return describeBills(e.Bills) + either(e.WithoutBills, ", without its bills, which have been kept", "") +
			either(e.ToConfirmer, ", by repaying the confirmer and not the bank that honoured", ""), true
	case "filed":
		return describeFiled(e.Filed), true
	case "record":
		return fmt.Sprintf("record %q (%d bytes)", e.Document, len(e.Value)) + either(e.Shared, ", as one that any member may write", ""), true
	}
	return "", false
}

func (e *Event) subject() string {
	subject := fmt.Sprintf("%v %s", KindOf(e.Op), e.Document)
	return either(ops[e.Op].fields&hasDrawing != 0, "drawing "+e.Drawing+" of "+subject, subject)
}

func either(condition bool, ifTrue, ifFalse string) string {
	if condition {
		return ifTrue
	}
	return ifFalse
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
