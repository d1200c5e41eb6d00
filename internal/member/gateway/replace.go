package gateway

import (
	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/document"
	"tidewater.example/tidewater/receipt"
)

// Replacement splits, merges or switches bills.
type Replacement struct {
	Versioned
	Merge         []string         `json:"merge,omitempty" nullable:"false" doc:"The ids of more bills to end."`
	MergeVersions []uint64         `json:"merge_versions,omitempty" nullable:"false" doc:"Their versions, in the same order."`
	Files         []*File          `json:"files" nullable:"false" doc:"The document of each new bill."`
	Bills         []SuccessorTerms `json:"bills,omitempty" nullable:"false" doc:"The terms of each new bill, in the order of the files. They are needed unless the files are DCSA transport documents that name the member with the title."`
}

// SuccessorTerms are those of a bill that takes the place of others. It goes to the party that surrendered them.
type SuccessorTerms struct {
	Number   string `json:"number,omitempty" doc:"It is needed unless the file is a DCSA transport document."`
	Straight bool   `json:"straight,omitempty" doc:"Not to order."`
	Endorsee party  `json:"endorsee,omitzero" doc:"The endorsee, or the consignee of a straight bill."`
	Blank    bool   `json:"blank,omitempty" doc:"To bearer: any holder has the title."`
}

func (r *Replacement) fill(a *client.Action) (_ *File, err error) {
	if a.Bills, err = (client.Presentation{Bills: r.Merge, Versions: r.MergeVersions}).Named(); err != nil || len(r.Merge) != len(r.MergeVersions) {
		return nil, malformed(`"merge_versions" has the version of each bill in "merge", in the same order`)
	}
	for _, b := range r.Bills {
		a.NewBills = append(a.NewBills, client.NewBill{Number: b.Number, Straight: b.Straight, Endorsee: b.Endorsee.Party, Blank: b.Blank})
	}
	if _, err := r.Versioned.fill(a); err != nil {
		return nil, err
	}
	return together(nil, r.Files)
}

// IssuedReceipt is the receipt of one new bill of a replacement.
type IssuedReceipt struct {
	ID       string            `json:"id"`
	Checksum document.Checksum `json:"checksum"`
	Receipt  *receipt.Receipt  `json:"receipt" doc:"Keep it. It holds this bill's salt."`
}

func issuedOf(done *client.Done) (issued []IssuedReceipt) {
	for _, issue := range done.Issues {
		issued = append(issued, IssuedReceipt{issue.Event.Document, issue.File.Checksum, issue.Receipt()})
	}
	return issued
}
