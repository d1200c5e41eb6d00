package dossier

import (
	"fmt"
	"strings"

	"tidewater.example/tidewater/document"
	"tidewater.example/tidewater/receipt"
	"tidewater.example/tidewater/sealing"
	"tidewater.example/tidewater/trade"
)

// open returns the dossier's bill if that is sealed, and the dossier has its key. The history has been followed as the ledger has it.
func (d *Dossier) open(check func(*receipt.Receipt) (*receipt.Proved, error), f *Finding, file *document.Document) (*sealing.Document, error) {
	if !trade.IsSealed(f.Bill) || len(d.Key) == 0 {
		return nil, nil
	}
	first := f.events[0]
	if d.FirstIssue != nil {
		proved, err := check(d.Receipt(*d.FirstIssue))
		if err != nil {
			return nil, fmt.Errorf("the receipt of the first issue: %w", err)
		}
		first, _ = trade.ParseEvent(proved.Write) // what is no event has no label
	}
	opened, err := sealing.Open(f.Ledger, trade.KindBill, f.Bill, first.LabelOf(trade.KindBill, f.Bill), sealing.Key(d.Key))
	if err != nil {
		return nil, nil //nolint:nilerr // the verdict says so, and the rest of the finding is true
	}
	return opened, CheckNumber(opened.ClearID(), file)
}

// CheckNumber requires that a document which states its number is sealed under that. Nobody else could see that they differ.
func CheckNumber(id string, file *document.Document) error {
	_, number, _ := strings.Cut(id, "/")
	if stated, _ := trade.NormalizeNumber(file.Number); file.Number != "" && stated != number {
		return fmt.Errorf("%w: it was issued as bill %s, but its transportDocumentReference is %.80q", document.ErrMismatch, id, file.Number)
	}
	return nil
}

// show puts the bill's number and customers into the finding, and a stand-in for each token that its key does not open.
func (f *Finding) show(opened *sealing.Document) (readable bool) {
	id := f.Bill
	view := sealing.View(func(name sealing.Name) *sealing.Document {
		if name.Kind == trade.KindBill && name.ID == id {
			return opened
		}
		return nil
	})
	if f.Bill, f.Claim, readable = view.Claim(id, f.Claim); trade.IsSealed(id) {
		f.SealedID = id
	}
	for i, saved := range f.events {
		event, _ := view.Event(saved)
		_, after, _ := view.Claim(id, trade.Claim{Holder: f.History[i].Holder})
		f.History[i].Description, f.History[i].Holder = event.Describe(), after.Holder
	}
	f.events = nil
	return readable
}
