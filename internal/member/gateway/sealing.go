package gateway

import (
	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/dossier"
	"tidewater.example/tidewater/sealing"
	"tidewater.example/tidewater/trade"
)

// sealingRoutes let another member read. A parcel holds a document's content and salt, so a read token opens none.
func sealingRoutes() []*route {
	const help = "Give the key of a sealed document to a member, for good, by a note"
	return []*route{
		event[Grant](trade.Definition{Op: trade.OpNoteBill, Kind: trade.KindBill, Verb: "grant", Operation: "grantBill", Help: help}),
		event[Grant](trade.Definition{Op: trade.OpNoteCredit, Kind: trade.KindCredit, Verb: "grant", Operation: "grantCredit", Help: help}),
		post(readScope, "/v1/parcels/make", "makeParcel", "Encrypt a dossier, or a document with its receipt, to one member.", (*call).makeParcel).on(pageLane),
		post(writeScope, "/v1/parcels/open", "openParcel", "Decrypt a parcel, and check that its evidence proves its document.", (*call).openParcel).on(pageLane).dryly(),
	}
}

// Grant lets a member read a sealed document.
type Grant struct {
	Acting
	ID string `json:"id" doc:"The id of the bill or credit: ISSUER/NUMBER."`
	To string `json:"to" doc:"The member. It cannot be shut out again."`
}

func (g *Grant) fill(a *client.Action) (*File, error) {
	if g.To == "" {
		return nil, malformed(`"to" is empty. Name the member that is to read the document`)
	}
	a.Document, a.GrantTo = g.ID, g.To
	return nil, nil
}

// NewParcel names what goes into a parcel, and who can open it.
type NewParcel struct {
	BillCheck
	To string `json:"to" doc:"The member that can open it."`
}

// Parcel is a parcel's file.
type Parcel struct {
	Base64 []byte `json:"base64" doc:"Send it by any channel."`
}

func (c *call) makeParcel(in *NewParcel) (*Parcel, error) {
	content := in.File.Base64
	if content == nil {
		content = in.File.JSON
	}
	p := sealing.Parcel{Evidence: content}
	if isDossier := dossier.Is(content); isDossier == (in.Receipt.Value != nil) || dossier.Is(in.Receipt.Value) {
		return nil, malformed(`give a dossier as the "file", or else a document with its "receipt"`)
	} else if !isDossier {
		if _, err := in.File.parse(); err != nil {
			return nil, err
		}
		p = sealing.Parcel{Evidence: in.Receipt.Value, Document: content}
	}
	if err := checkParcelValues(p); err != nil {
		return nil, err
	}
	packed, err := c.Client.MakeParcel(c.ctx, in.To, p)
	return &Parcel{packed}, err
}

// ReceivedParcel is a parcel that was made for the member.
type ReceivedParcel struct {
	File *Parcel `json:"file"`
}

// OpenedParcel is a document that its evidence proves. That says nothing of who holds a bill now, or of who sent it.
type OpenedParcel struct {
	Document  []byte `json:"document"`
	Evidence  []byte `json:"evidence" doc:"The file of the dossier, or of the document's receipt."`
	IsDossier bool   `json:"is_dossier"`
}

func (c *call) openParcel(in *ReceivedParcel) (*OpenedParcel, error) {
	p, err := c.Client.DecryptParcel(in.File.Base64)
	if err == nil {
		err = checkParcelValues(p)
	}
	if err != nil {
		return nil, err
	}
	opened, err := c.Client.CheckParcel(p)
	if err != nil {
		return nil, err
	}
	return &OpenedParcel{opened.Document, opened.Evidence, opened.IsDossier}, nil
}

// checkParcelValues holds what is inside a parcel to the limits of a request. Anybody can have made it.
func checkParcelValues(p sealing.Parcel) error {
	if isJSONOfTooManyValues(p.Evidence) || isJSONOfTooManyValues(p.Document) {
		return errTooManyValues
	}
	if d, err := dossier.Parse(p.Evidence); err == nil && isJSONOfTooManyValues(d.Document) {
		return errTooManyValues
	}
	return nil
}
