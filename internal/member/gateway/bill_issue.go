package gateway

import "tidewater.example/tidewater/client"

// NewBill is a bill to issue.
type NewBill struct {
	Acting
	File     *File   `json:"file" doc:"The bill itself."`
	Number   string  `json:"number,omitempty" doc:"It is needed unless the file is a DCSA transport document with every field that DCSA requires."`
	Straight bool    `json:"straight,omitempty" doc:"Not to order. A DCSA transport document says so itself."`
	Holder   party   `json:"holder,omitzero" doc:"The first holder: MEMBER or MEMBER:CUSTOMER. It is needed unless the document says which member that is."`
	Endorsee party   `json:"endorsee,omitzero" doc:"The endorsee, or the consignee of a straight bill. An issue needs this or blank, unless its file is a DCSA transport document that names the member with the title."`
	Blank    bool    `json:"blank,omitempty" doc:"To bearer, whomever the document names: any holder has the title."`
	Version  *uint64 `json:"version,omitempty" doc:"To issue a void bill's number again: the version at which it became void. The default, 0, is for a new number."`
}

func (b *NewBill) fill(a *client.Action) (*File, error) {
	a.Blank = b.Blank
	a.Document, a.Straight, a.Holder, a.Endorsee = b.Number, b.Straight, b.Holder.Party, b.Endorsee.Party
	if b.Version != nil {
		client.AtVersion(*b.Version)(a)
	}
	return b.File, nil
}
