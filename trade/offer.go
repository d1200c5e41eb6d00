package trade

import (
	"fmt"
	"time"

	"tidewater.example/tidewater/entry"
)

// MaxOfferTime is the longest that an offer can lock a bill.
const MaxOfferTime = 90 * 24 * time.Hour

// OfferTerms is what a holder says when it offers a bill.
type OfferTerms struct {
	To      Party `json:"to"`
	Endorse bool  `json:"endorse,omitempty"` // the title passes with the bill, to the recipient's order
	// AgainstPayment keeps the bill where it is, also once the offer is taken, until the holder says that it has been paid.
	AgainstPayment bool `json:"against_payment,omitempty"`
}

// Offer is a bill's latest offer, until its next versioned event. No entry marks a lapse, so compare Until with
// the time. The zero Offer is none.
type Offer struct {
	OfferTerms
	Until entry.Time `json:"until"` // its last moment
	Taken bool       `json:"taken,omitempty"`
	// Each side may agree to unwind an offer that is taken.
	HolderUnwinds    bool `json:"holder_unwinds,omitempty"`
	RecipientUnwinds bool `json:"recipient_unwinds,omitempty"`
}

// IsZero reports whether there is no offer.
func (t OfferTerms) IsZero() bool { return t.To.IsZero() }

// HasLapsed reports whether there is an offer, and its time is over.
func (o *Offer) HasLapsed(now entry.Time) bool { return !o.IsZero() && now > o.Until }

func (t OfferTerms) words() string {
	text := "to " + t.To.String()
	if t.Endorse {
		text += " with its title"
	}
	if t.AgainstPayment {
		text += " against payment"
	}
	return text
}

// Summary gives an offer in words, such as "to bank2 against payment until …".
func (o *Offer) Summary() string {
	text := fmt.Sprintf("%s until %v", o.words(), o.Until)
	switch {
	case o.HolderUnwinds:
		return text + " (taken, and its holder agrees to unwind it)"
	case o.RecipientUnwinds:
		return text + " (taken, and its recipient agrees to unwind it)"
	case o.Taken:
		return text + " (taken)"
	}
	return text
}

func (t OfferTerms) append(b []byte) []byte {
	return append(t.To.append(b), packFlags(t.Endorse, t.AgainstPayment))
}

func readOfferTerms(r *entry.Reader) (t OfferTerms) {
	if t.To = readParty(r); t.IsZero() {
		r.Failf("the offer names no recipient")
	}
	unpackFlags(r, &t.Endorse, &t.AgainstPayment)
	return t
}

func readOfferTime(r *entry.Reader) uint64 {
	milliseconds := r.Uint()
	if milliseconds == 0 || milliseconds > uint64(MaxOfferTime.Milliseconds()) {
		r.Failf("an offer lasts from 1 ms to %s", entry.DescribeDuration(MaxOfferTime))
	}
	return milliseconds
}

// appendIfAny appends nothing for no offer, so a flag must say whether there is one.
func (o *Offer) appendIfAny(b []byte) []byte {
	if o.IsZero() {
		return b
	}
	return append(entry.AppendTime(o.append(b), o.Until), packFlags(o.Taken, o.HolderUnwinds, o.RecipientUnwinds))
}

func readOffer(r *entry.Reader) Offer {
	o := Offer{OfferTerms: readOfferTerms(r), Until: entry.Time(r.Below(uint64(MaxExpiry) + 1))}
	unpackFlags(r, &o.Taken, &o.HolderUnwinds, &o.RecipientUnwinds)
	return o
}
