package gateway

import (
	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/trade"
)

func billRoutes() []*route {
	return []*route{
		get("/v1/bills/show", "showBill", "Read a bill.", func(c *call, in *documentQuery) (*client.Bill, error) {
			return c.Client.Bill(c.ctx, in.read(), in.ID)
		}),
		history(trade.KindBill, "billHistory"),
	}
}

// Transfer gives a bill to a new holder.
type Transfer struct {
	Versioned
	To party `json:"to" doc:"The new holder: MEMBER or MEMBER:CUSTOMER."`
}

func (t *Transfer) fill(a *client.Action) (*File, error) {
	a.Holder = t.To.Party
	return t.Versioned.fill(a)
}

// Endorsement passes the title to a bill.
type Endorsement struct {
	Versioned
	To     party `json:"to,omitzero" doc:"The new endorsee. Give this or blank."`
	Blank  bool  `json:"blank,omitempty" doc:"Endorse it in blank, so that whoever holds it has the title."`
	Named  bool  `json:"named,omitempty" doc:"To the endorsee alone, not to its order. This ends the chain."`
	Holder party `json:"holder,omitzero" doc:"Transfer it to this party in the same write."`
}

func (e *Endorsement) fill(a *client.Action) (*File, error) {
	if e.To.IsZero() != e.Blank {
		return nil, malformed(`an endorsement has either "to" or "blank": true`)
	}
	a.Endorsee, a.Blank, a.Named, a.Holder = e.To.Party, e.Blank, e.Named, e.Holder.Party
	return e.Versioned.fill(a)
}

// Release ends a pledge.
type Release struct {
	Versioned
	To party `json:"to,omitzero" doc:"Transfer the bill to this party in the same write."`
}

func (r *Release) fill(a *client.Action) (*File, error) { return (*Transfer)(r).fill(a) }

// Surrender hands a bill back.
type Surrender struct {
	Versioned
	ForAmendment bool `json:"for_amendment,omitempty" doc:"Otherwise it is for delivery."`
}

func (s *Surrender) fill(a *client.Action) (*File, error) {
	a.ForAmendment = s.ForAmendment
	return s.Versioned.fill(a)
}

// Acceptance accepts a surrender.
type Acceptance struct {
	Versioned
	KeepsNumber bool `json:"keeps_number,omitempty" doc:"Needed to make a bill void that has been paid for: you will issue it again only under this number. For new numbers, replace it."`
}

func (c *Acceptance) fill(a *client.Action) (*File, error) {
	a.KeepsNumber = c.KeepsNumber
	return c.Versioned.fill(a)
}

// Certification asks for a receipt of a bill's present state. A repeat gives the first, whatever has happened since.
type Certification struct {
	Acting
	ID string `json:"id" doc:"The bill's id: CARRIER/NUMBER."`
}

func (c *Certification) fill(a *client.Action) (*File, error) {
	a.Document = c.ID
	return nil, nil
}
