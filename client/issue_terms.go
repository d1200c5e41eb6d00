package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"tidewater.example/tidewater/document"
	"tidewater.example/tidewater/trade"
)

// NewBill is a bill to issue. A DCSA transport document supplies its own number, says whether it is straight, and may
// say who its parties are on the ledger. Any other file needs a Number, and an Endorsee or Blank. Terms that contradict
// the file are refused.
type NewBill struct {
	File     *document.Document
	Number   string
	Straight bool
	Holder   trade.Party
	Endorsee trade.Party // the consignee of a straight bill
	// Blank issues it to bearer. Nothing else does, whatever the document says.
	Blank bool
}

// Action returns the action that issues the bill.
func (b NewBill) Action() Action {
	event := trade.Event{Op: trade.OpIssueBill, Document: b.Number, Straight: b.Straight, Holder: b.Holder, Endorsee: b.Endorsee}
	return Action{Event: event, File: b.File, Blank: b.Blank}
}

// Errors of Complete that mean that the caller has to say more.
var (
	ErrNoNumber = errors.New("the document is not a DCSA transport document, so its number must be given")
	ErrNoHolder = errors.New("the bill's first holder must be named")
	ErrNoTitle  = errors.New("name the member that has the title, or ask for a blank bill, which any holder can surrender")
)

// ErrUnfit is in an error of Complete if the terms are whole, but the file speaks against them. The bill is never issued
// anew. But an earlier release, which read less of a file, may have issued it on those terms, and IssueBill then gives that receipt.
var ErrUnfit = errors.New("the file cannot be issued as this bill")

type unfitError struct{ error }

func (e unfitError) Unwrap() []error { return []error{e.error, ErrUnfit} }

// Complete returns the terms on which the bill would be issued, with all that its document supplies.
// It asks no node. IssueBill does this itself.
func (b NewBill) Complete() (NewBill, error) { return b.CompleteAmong(document.Replacements{}) }

// CompleteAmong is Complete for one of the new bills of a write that replaces bills. The numbers must be normalized.
func (b NewBill) CompleteAmong(write document.Replacements) (NewBill, error) {
	file := cmp.Or(b.File, new(document.Document))
	for _, step := range [...]func(*NewBill, *document.Document) error{(*NewBill).takeNumber, (*NewBill).takeKind, (*NewBill).takeHolder, (*NewBill).takeTitle} {
		if err := step(&b, file); err != nil {
			return b, cmp.Or(file.Unfit, err)
		}
	}
	if err := cmp.Or(file.Unfit, b.contradictionIn(file), file.Replacements.Check(b.Number, write)); err != nil {
		return b, unfitError{err}
	}
	return b, nil
}

func (b *NewBill) takeNumber(file *document.Document) error {
	switch {
	case b.Number != "" || file.DCSA:
	case file.Number != "":
		return fmt.Errorf("%w: it cites bill %.80q, but %s", ErrNoNumber, file.Number, lacksOf(file))
	default:
		return ErrNoNumber
	}
	number, err := trade.NormalizeNumber(cmp.Or(file.Number, b.Number))
	if given, _ := trade.NormalizeNumber(b.Number); err == nil && b.Number != "" && given != number {
		return fmt.Errorf("the number is given as %.80q, but the document's transportDocumentReference is %q", b.Number, file.Number)
	}
	b.Number = number
	return err
}

func lacksOf(file *document.Document) string {
	const shown = 3
	if more := len(file.Lacks) - shown; more > 0 {
		return fmt.Sprintf("lacks %s and %d more of the fields that DCSA requires", strings.Join(file.Lacks[:shown], ", "), more)
	}
	return fmt.Sprintf("lacks %s, which DCSA requires", strings.Join(file.Lacks, ", "))
}

func (b *NewBill) takeKind(file *document.Document) error {
	switch {
	case file.Number == "": // It may be no DCSA message at all, so the caller's word stands.
	case file.Waybill && b.Blank:
		return errors.New("a sea waybill is no document of title, so it cannot be blank: name its consignee")
	case file.Waybill:
		b.Straight = true
	case file.ToOrder == nil:
	case b.Straight && *file.ToOrder:
		return fmt.Errorf("bill %s is to order by its isToOrder, so it is not straight, and has an endorsee where a straight one has a consignee", b.Number)
	default:
		b.Straight = !*file.ToOrder
	}
	return nil
}

func (b *NewBill) takeHolder(file *document.Document) error {
	if b.Holder = cmp.Or(b.Holder, memberAs(document.Holder, file)); b.Holder.IsZero() {
		return ErrNoHolder
	}
	return nil
}

// takeTitle takes a title from a document only if that names a member. A document that seems to name nobody may
// do so in free text, in any language, so its silence never makes a bill blank.
func (b *NewBill) takeTitle(file *document.Document) error {
	switch {
	case b.Blank && !b.Endorsee.IsZero():
		return errors.New("a blank bill has no consignee or endorsee")
	case b.Blank || !b.Endorsee.IsZero():
		return nil
	case !file.DCSA && file.Number != "":
		return fmt.Errorf("the file does not give the title, since it is no whole transport document and %s: %w", lacksOf(file), ErrNoTitle)
	case !file.DCSA:
		return fmt.Errorf("the file does not give the title, since it is not a DCSA transport document: %w", ErrNoTitle)
	}
	title, other := b.roles()
	member := memberAs(title, file)
	for _, p := range file.Parties {
		if p.Role == other || p.Role == title && member.IsZero() {
			return fmt.Errorf("the document names its %s, %q, so it is not plain which member is the bill's %s: %w", p.Role, p.Name, title, ErrNoTitle)
		}
	}
	switch {
	case file.Doubt != "":
		return fmt.Errorf("the document's field %.200q may say who has the title, and is not read: %w", file.Doubt, ErrNoTitle)
	case b.Straight && member.IsZero():
		return fmt.Errorf("the bill is straight, but has no consignee: %w", ErrNoTitle)
	case member.IsZero():
		return fmt.Errorf("the document is to order, and names no member as its endorsee: %w", ErrNoTitle)
	}
	b.Endorsee = member
	return nil
}

// roles returns the role that has the title to a bill of this kind, and the one that has it to a bill of the other kind.
func (b *NewBill) roles() (title, other document.Role) {
	if b.Straight {
		return document.Consignee, document.Endorsee
	}
	return document.Endorsee, document.Consignee
}

// memberAs returns the member that a file gives a role, or nobody.
func memberAs(role document.Role, file *document.Document) trade.Party {
	for _, p := range file.Parties {
		if p.Role == role && !p.OnLedger.IsZero() {
			return p.OnLedger
		}
	}
	return trade.Party{}
}

// contradictionIn returns what a file says against whole terms.
func (b *NewBill) contradictionIn(file *document.Document) error {
	title, other := b.roles()
	for _, p := range file.Parties {
		term := b.Endorsee
		if p.Role == document.Holder {
			term = b.Holder
		}
		overruled := term.IsZero() || p.Role == other && !memberAs(title, file).IsZero()
		if !overruled && !p.OnLedger.IsZero() && p.OnLedger != term {
			return fmt.Errorf("the document names %v as its %s, but the bill would go to %v", p.OnLedger, p.Role, term)
		}
	}
	if i := slices.IndexFunc(file.References, func(r string) bool { return r != b.Number }); i >= 0 {
		return fmt.Errorf("the number is given as %.80q, but the file holds a document whose transportDocumentReference is %.80q", b.Number, file.References[i])
	}
	return nil
}

// completeIssue gives the issue of a bill its whole terms, and returns the bill's id, also with ErrUnfit.
func (s actionSaver) completeIssue(a *Action) (string, error) {
	b, err := NewBill{File: a.File, Number: a.Document, Straight: a.Straight, Holder: a.Holder, Endorsee: a.Endorsee, Blank: a.Blank}.Complete()
	if err != nil && !errors.Is(err, ErrUnfit) {
		return "", err
	}
	a.Straight, a.Holder, a.Endorsee = b.Straight, b.Holder, b.Endorsee
	id, invalid := trade.ID(s.actor(&a.Event), b.Number)
	return id, cmp.Or(invalid, err)
}

// mayRepeatIssue tells whether an issue may be saved already, and cannot be saved anew.
func (s actionSaver) mayRepeatIssue(ctx context.Context, a *Action, id string) (bool, error) {
	bill, err := s.ledger.Bill(ctx, Read{}, id)
	if hasRule(err, trade.RuleNotFound) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	if a.HasVersion && a.Version >= bill.Version || !a.HasVersion && bill.State == trade.Void {
		return false, nil
	}
	commits := func(file *document.Document) bool {
		commitment, _ := file.Commit(s.profile.SaltSecret, id)
		return commitment == bill.Commitment
	}
	mayBeReplaced := a.HasVersion && bill.Version > firstVoidVersion
	return mayBeReplaced || commits(a.File) || a.File.Transport != nil && commits(a.File.Transport), nil
}

// checkFiledIssue answers for the instruction, if any, under which an issue was filed before the client had an objection
// to it. A second key can still save that issue, so it must not be called refused.
func (s actionSaver) checkFiledIssue(ctx context.Context, a *Action, id string, objection error) error {
	e := a.Event
	e.Document, e.Version = id, 0
	var present uint64
	switch bill, err := s.ledger.Bill(ctx, Read{}, id); {
	case hasRule(err, trade.RuleNotFound):
	case err != nil:
		return err
	case bill.State == trade.Void:
		e.Version, present = bill.Version, bill.Version
	default:
		present = bill.Version
	}
	if a.HasVersion {
		e.Version = a.Version
	}
	if e.Version != 0 {
		e.Label = trade.Label{}
	}
	for _, file := range slices.Compact([]*document.Document{a.File, cmp.Or(a.File.Transport, a.File)}) {
		e.Commitment, _ = file.Commit(s.profile.SaltSecret, id)
		in, err := s.ledger.Instruction(ctx, Read{}, trade.InstructionID(s.profile.Name, e.FiledBody()))
		if hasRule(err, trade.RuleNotFound) {
			continue
		} else if err != nil {
			return err
		}
		if in.State == trade.InstructionApproved {
			return errorf(Unknown, RuleNoAnswer, "the issue has just been approved, as instruction %s: the same call again gives its receipt", in.ID)
		} else if e.Version < present { // another issue has used its version
			return nil
		}
		filed := in.notApproved()
		filed.Reason = fmt.Sprintf("%s; it would not be filed now (%v)", filed.Reason, objection)
		return filed
	}
	return nil
}
