package dossier

import (
	"cmp"
	"errors"
	"fmt"

	"tidewater.example/tidewater/document"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/receipt"
	"tidewater.example/tidewater/sealing"
	"tidewater.example/tidewater/trade"
)

// ErrHistory means that a dossier's receipts are true, but are not the unbroken history of its document.
var ErrHistory = errors.New("the history is not whole")

// Finding is what a dossier, or a lone certification, proves.
type Finding struct {
	Judgement

	Ledger   entry.ID          `json:"ledger"`
	Bill     string            `json:"bill"`
	SealedID string            `json:"sealed_id,omitempty"` // the id that the ledger has, if the bill is sealed
	Checksum document.Checksum `json:"checksum"`
	History  []Event           `json:"history"`
	// Replaces are the bills in whose place it was issued, and ReplacedBy those that have taken its own.
	Replaces   []string `json:"replaces,omitempty"`
	ReplacedBy []string `json:"replaced_by,omitempty"`

	// The Claim is the document's state at Time, which is that of the certification, or else of the last event.
	trade.Claim
	Time      entry.Time `json:"time"`
	Position  uint64     `json:"position"`
	Certified bool       `json:"certified"`
	Ref       string     `json:"ref,omitempty"` // of the certification

	events []trade.Event // those of History, as they were saved
}

// Event is one change of the bill.
type Event struct {
	Position    uint64          `json:"position"`
	Time        entry.Time      `json:"time"`
	Member      string          `json:"member"`
	Description string          `json:"description"`
	Approval    *trade.Approval `json:"approval,omitempty"`
	Holder      trade.Party     `json:"holder"` // afterwards
}

// Verify checks a dossier offline. check verifies one receipt, as a receipt.Trust does.
//
// It fails unless the verdict is GoodTitle. A finding that comes with an error is true all the same, and has another verdict.
func (d *Dossier) Verify(check func(*receipt.Receipt) (*receipt.Proved, error), demand Demand) (*Finding, error) {
	if err := cmp.Or(demand.normalize(), d.checkForm()); err != nil {
		return nil, err
	}
	var f Finding
	var bill trade.Bill
	var last *receipt.Proved
	var file *document.Document
	for i, proof := range d.History {
		var err error
		if last, err = check(d.Receipt(proof)); err != nil {
			return nil, fmt.Errorf("the receipt for position %d: %w", proof.Position, err)
		}
		if i == 0 {
			if bill.ID, file, err = f.match(d, last.Write); err != nil {
				return nil, err
			}
		}
		if err := f.add(&bill, last); err != nil {
			return nil, fmt.Errorf("%w at position %d: %w", ErrHistory, proof.Position, err)
		}
	}
	if d.Certification != nil {
		var err error
		if last, err = check(d.Receipt(*d.Certification)); err != nil {
			return nil, fmt.Errorf("the certification: %w", err)
		}
		if err := f.certify(last); err != nil {
			return nil, fmt.Errorf("%w: %w", ErrHistory, err)
		}
	}
	opened, err := d.open(check, &f, file)
	if err != nil {
		return nil, err
	}
	return &f, f.judge(last, demand, opened)
}

// Certifies tells whether an entry is the certification of a bill.
func Certifies(p *receipt.Proved) bool { return p.Write.Op == trade.OpCertify }

// VerifyCertification is Verify for the lone receipt of a certification, once that is proved. Its finding has no checksum or history.
func VerifyCertification(p *receipt.Proved, demand Demand) (*Finding, error) {
	if err := demand.normalize(); err != nil {
		return nil, err
	}
	event, err := trade.ParseEvent(p.Write)
	if err != nil || !Certifies(p) {
		return nil, fmt.Errorf("%w: it is no dossier and no certification, but a plain receipt, so ask for the file that 'tidewater bill dossier' writes", ErrStale)
	}
	f := &Finding{Ledger: p.Ledger, Bill: event.Document, Claim: event.Claim, Time: p.Time, Position: p.Position, Certified: true, Ref: event.Ref}
	return f, f.judge(p, demand, nil)
}

// judge ends a finding. opened is nil unless its bill is sealed, and has been opened.
func (f *Finding) judge(last *receipt.Proved, demand Demand, opened *sealing.Document) error {
	readable := f.show(opened)
	if f.SealedID != "" && demand.Bill == f.SealedID {
		demand.Bill = f.Bill
	}
	f.Judgement = Moment{Bill: f.Bill, Claim: f.Claim, OfferLapsed: f.Offer.HasLapsed(f.Time), Unreadable: !readable, Unfresh: demand.shownBy(last)}.Judge(demand.Bill)
	return f.Err()
}

func (f *Finding) add(bill *trade.Bill, p *receipt.Proved) error {
	if err := bill.Follow(p.Member, p.Time, p.Write); err != nil {
		return err
	}
	event, _ := trade.ParseEvent(p.Write) // Follow has parsed it
	f.Ledger, f.Bill, f.Claim, f.Time, f.Position = p.Ledger, bill.ID, bill.Claim(), p.Time, p.Position
	f.History = append(f.History, Event{p.Position, p.Time, p.Member, trade.Describe(p.Write), event.Approval, bill.Holder})
	if f.events = append(f.events, event); bill.State == trade.Replaced {
		for _, successor := range event.Issued {
			f.ReplacedBy = append(f.ReplacedBy, successor.ID)
		}
		return nil
	}
	for _, old := range event.Replaced() {
		f.Replaces = append(f.Replaces, old.ID)
	}
	return nil
}

// match returns the bill as which a write issues the dossier's document. It takes no issuance request for the document
// inside it, since a sender could put any fields around that.
func (f *Finding) match(d *Dossier, w entry.Write) (id string, _ *document.Document, _ error) {
	if w.Op != trade.OpIssueBill && w.Op != trade.OpReplace {
		return "", nil, fmt.Errorf("%w: a document's history has one issue, which comes first, and this is to %s", ErrHistory, trade.Describe(w))
	}
	file, err := document.Parse(d.Document)
	if err != nil {
		return "", nil, fmt.Errorf("%w: %w", document.ErrMismatch, err)
	}
	issue, matched, err := file.MatchIssue(w, d.Salt)
	if err == nil && matched != file {
		return "", nil, document.ErrWrapped
	}
	f.Checksum = file.Checksum
	return issue.Document, file, err
}

// certify takes a certification, which is of a number. That may have passed to another document.
func (f *Finding) certify(p *receipt.Proved) error {
	event, err := trade.ParseEvent(p.Write)
	switch claim := event.Claim; {
	case err != nil || event.Op != trade.OpCertify || event.Document != f.Bill:
		return fmt.Errorf("the entry at position %d is no certification of bill %s", p.Position, f.Bill)
	case claim.Version > f.Version && claim.Commitment != f.Commitment:
		f.State = trade.Void
	case claim != f.Claim:
		return fmt.Errorf("its events lead to version %d of bill %s, and not to what is certified of version %d", f.Version, f.Bill, claim.Version)
	}
	f.Certified, f.Ref, f.Time, f.Position = true, event.Ref, p.Time, p.Position
	return nil
}
