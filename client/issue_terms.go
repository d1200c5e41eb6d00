package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"tidewater.example/tidewater/document"
	"tidewater.example/tidewater/trade"
)

// NewBill is a bill to issue. A DCSA transport document supplies its own number, says whether it is
// straight, and may say who its parties are on the ledger. Terms that contradict it are refused.
type NewBill struct {
	File     *document.Document
	Number   string
	Straight bool
	Holder   trade.Party
	Endorsee trade.Party // the consignee of a straight bill
	// Blank issues it to bearer. A bill with no Endorsee needs this if it is straight, or if its document
	// names a consignee or an endorsee.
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

// ErrUnfit is in an error of Complete that is about the file, or about the parties that it names or lacks. The bill is never
// issued anew on those terms. But an earlier release, which read less of a file, may have issued it, and IssueBill then gives that receipt.
var ErrUnfit = errors.New("the file cannot be issued as this bill")

type unfitError struct{ error }

func (e unfitError) Unwrap() []error { return []error{e.error, ErrUnfit} }

// Complete returns the terms on which the bill would be issued, with all that its document supplies.
// It asks no node. IssueBill does this itself.
func (b NewBill) Complete() (NewBill, error) {
	file := cmp.Or(b.File, new(document.Document))
	askedStraight := b.Straight
	for _, step := range [...]func(*NewBill, *document.Document) error{(*NewBill).takeNumber, (*NewBill).takeKind} {
		if err := step(&b, file); err != nil {
			return b, cmp.Or(file.Unfit, err)
		}
	}
	if b.Blank && !b.Endorsee.IsZero() {
		return b, errors.New("a blank bill has no consignee or endorsee")
	}
	err := b.takeParties(file)
	switch {
	case errors.Is(err, ErrNoHolder):
		return b, cmp.Or(file.Unfit, err)
	case errors.Is(err, ErrNoTitle): // A release that issued it saw no title in the file, and so no kind.
		b.Straight = askedStraight
	}
	if err = cmp.Or(file.Unfit, err); err != nil {
		return b, unfitError{err}
	}
	if i := slices.IndexFunc(file.References, func(r string) bool { return r != b.Number }); i >= 0 {
		return b, unfitError{fmt.Errorf("the number is given as %.80q, but the file holds a document whose transportDocumentReference is %.80q", b.Number, file.References[i])}
	}
	return b, nil
}

func (b *NewBill) takeNumber(file *document.Document) error {
	if b.Number == "" && file.Number == "" {
		return ErrNoNumber
	}
	number, err := trade.NormalizeNumber(cmp.Or(file.Number, b.Number))
	if given, _ := trade.NormalizeNumber(b.Number); err == nil && b.Number != "" && given != number {
		return fmt.Errorf("the number is given as %.80q, but the document's transportDocumentReference is %q", b.Number, file.Number)
	}
	b.Number = number
	return err
}

func (b *NewBill) takeKind(file *document.Document) error {
	names := func(role document.Role) bool {
		return slices.ContainsFunc(file.Parties, func(p document.Party) bool { return p.Role == role })
	}
	switch {
	case file.Number == "" && (b.Straight || b.Blank || !b.Endorsee.IsZero()): // It may be no DCSA document, so the caller's word stands.
	case file.Waybill && b.Blank:
		return errors.New("a sea waybill is no document of title, so it cannot be blank: name its consignee")
	case file.Waybill:
		b.Straight = true
	case file.ToOrder == nil:
		b.Straight = b.Straight || b.Endorsee.IsZero() && !b.Blank && names(document.Consignee) && !names(document.Endorsee)
	case b.Straight && *file.ToOrder:
		return fmt.Errorf("bill %s is to order by its isToOrder, so it is not straight, and has an endorsee where a straight one has a consignee", b.Number)
	default:
		b.Straight = !*file.ToOrder
	}
	return nil
}

func (b *NewBill) takeParties(file *document.Document) error {
	title, other := document.Endorsee, document.Consignee
	if b.Straight {
		title, other = other, title
	}
	// The party that has the title goes first, so that the order of the document's keys plays no part.
	var named *document.Party
	titled := false
	for _, role := range [...]document.Role{document.Holder, title, other} {
		for i, p := range file.Parties {
			if p.Role != role {
				continue
			}
			term := &b.Holder
			if role != document.Holder {
				term, named = &b.Endorsee, cmp.Or(named, &file.Parties[i])
			}
			switch {
			case p.OnLedger.IsZero() || role != document.Holder && b.Blank || role == other && (titled || term.IsZero()):
			case term.IsZero() || *term == p.OnLedger:
				*term, titled = p.OnLedger, role == title
			default:
				return fmt.Errorf("the document names %v as its %s, but the bill would go to %v", p.OnLedger, p.Role, *term)
			}
		}
	}
	switch {
	case b.Holder.IsZero():
		return ErrNoHolder
	case b.Blank || !b.Endorsee.IsZero():
		return nil
	case named != nil:
		return fmt.Errorf("the document names its %s, %q, but not which member is the bill's %s: %w", named.Role, named.Name, title, ErrNoTitle)
	case b.Straight:
		return fmt.Errorf("the bill is straight, but has no consignee: %w", ErrNoTitle)
	case file.Doubt != "":
		return fmt.Errorf("the document's field %s suggests that the bill is not to bearer: %w", file.Doubt, ErrNoTitle)
	}
	return nil
}

// completeIssue gives the issue of a bill its whole terms, and returns the bill's id, also with ErrUnfit.
func (c *Client) completeIssue(a *Action) (string, error) {
	b, err := NewBill{File: a.File, Number: a.Document, Straight: a.Straight, Holder: a.Holder, Endorsee: a.Endorsee, Blank: a.Blank}.Complete()
	if err != nil && !errors.Is(err, ErrUnfit) {
		return "", err
	}
	a.Straight, a.Holder, a.Endorsee = b.Straight, b.Holder, b.Endorsee
	id, invalid := trade.ID(c.actor(&a.Event), b.Number)
	return id, cmp.Or(invalid, err)
}

// mayRepeatIssue tells whether an issue may be saved already, and cannot be saved anew.
func (c *Client) mayRepeatIssue(ctx context.Context, a *Action, id string) (bool, error) {
	if a.File == nil { // No release can have read less of it.
		return false, nil
	}
	bill, err := c.Bill(ctx, Read{}, id)
	if hasRule(err, trade.RuleNotFound) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	if a.HasVersion && a.Version >= bill.Version || !a.HasVersion && bill.State == trade.Void {
		return false, nil
	}
	commits := func(file *document.Document) bool {
		commitment, _ := file.Commit(c.profile.SaltSecret, id)
		return commitment == bill.Commitment
	}
	mayBeReplaced := a.HasVersion && bill.Version > firstVoidVersion
	return mayBeReplaced || commits(a.File) || a.File.Transport != nil && commits(a.File.Transport), nil
}
