package gateway

import (
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/trade"
)

// NewOffer offers a bill.
type NewOffer struct {
	Versioned
	To             party  `json:"to" doc:"Who may take it: MEMBER or MEMBER:CUSTOMER."`
	Endorse        bool   `json:"endorse,omitempty" doc:"Pass the title with the bill, to the recipient's order."`
	PossessionOnly bool   `json:"possession_only,omitempty" doc:"Needed if the recipient does not get the title, and so cannot surrender the bill."`
	AgainstPayment bool   `json:"against_payment,omitempty" doc:"Keep the bill until you say that you have been paid. You cannot retract such an offer."`
	LapsesAfter    string `json:"lapses_after,omitempty" doc:"How long the offer lasts, such as 90m or 72h. The default is 24h, and the most is 2160h."`
}

func (o *NewOffer) fill(a *client.Action) (*File, error) {
	a.Offer = trade.OfferTerms{To: o.To.Party, Endorse: o.Endorse, AgainstPayment: o.AgainstPayment}
	a.PossessionOnly = o.PossessionOnly
	if o.LapsesAfter != "" {
		lasts, err := time.ParseDuration(o.LapsesAfter)
		if err != nil {
			return nil, malformed(`"lapses_after" is a time such as 90m or 72h, not %.40q`, o.LapsesAfter)
		}
		client.LapsingAfter(lasts)(a)
	}
	return o.Versioned.fill(a)
}

// Taking takes an offer.
type Taking struct {
	Versioned
	PossessionOnly bool `json:"possession_only,omitempty" doc:"Needed if you do not get the title, and so cannot surrender the bill."`
}

func (t *Taking) fill(a *client.Action) (*File, error) {
	a.PossessionOnly = t.PossessionOnly
	return t.Versioned.fill(a)
}
