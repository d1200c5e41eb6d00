package dossier

import (
	"errors"
	"fmt"

	"tidewater.example/tidewater/document"
	"tidewater.example/tidewater/trade"
)

// Verdict is what true evidence says of a bill's title. docs/dossiers.md explains each, and testdata/verdicts.json holds
// every interface to the same ones.
type Verdict string

// The verdicts. The first that applies is given.
const (
	OtherBill   Verdict = "other-bill"
	NotLive     Verdict = "not-live" // surrendered, ended or never issued
	Stale       Verdict = "stale"
	Unconfirmed Verdict = "unconfirmed"
	Locked      Verdict = "locked"
	GoodTitle   Verdict = "good-title"
)

// Errors for the verdicts, besides document.ErrNotLive and ErrStale.
var (
	ErrOtherBill   = errors.New("it is not of the bill that you have asked about")
	ErrUnconfirmed = errors.New("nothing shows that it is up to date")
	ErrLocked      = errors.New("the bill is not free")
)

// Judgement is a verdict with its reason.
type Judgement struct {
	Verdict Verdict `json:"verdict,omitempty"`
	// Lock is "pledged", "presented", "offered" or "taken" if the bill was not free, under any verdict.
	Lock string `json:"lock,omitempty"`

	reason error
}

// Err returns why the title is not good, or nil if it is.
func (j Judgement) Err() error {
	if j.Verdict != GoodTitle && j.reason == nil {
		return ErrUnconfirmed
	}
	return j.reason
}

// Moment is a bill as a proof or a read has shown it.
type Moment struct {
	Bill string
	trade.Claim
	OfferLapsed bool
	// Unfresh is nil if the moment is shown to be as recent as its reader demands, and otherwise holds ErrStale or ErrUnconfirmed.
	Unfresh error
}

// Judge gives the verdict for a reader that has asked about a bill by its normalized id, or about none.
func (m Moment) Judge(asked string) Judgement {
	lock := m.lock()
	switch {
	case asked != "" && asked != m.Bill:
		return Judgement{OtherBill, lock, fmt.Errorf("%w: it is of bill %s, and not of %s", ErrOtherBill, m.Bill, asked)}
	case m.Version == 0:
		return Judgement{NotLive, lock, fmt.Errorf("%w, or never was: bill %s had not been issued", document.ErrNotLive, m.Bill)}
	case m.State != trade.Active:
		return Judgement{NotLive, lock, fmt.Errorf("%w: it was issued as bill %s, but it is %v", document.ErrNotLive, m.Bill, m.State)}
	case errors.Is(m.Unfresh, ErrStale):
		return Judgement{Stale, lock, m.Unfresh}
	case m.Unfresh != nil:
		return Judgement{Unconfirmed, lock, m.Unfresh}
	case asked == "":
		return Judgement{Unconfirmed, lock, ErrNoBill}
	case lock != "":
		return Judgement{Locked, lock, fmt.Errorf("%w, but %s: %s", ErrLocked, lock, m.Summary(m.Bill))}
	}
	return Judgement{Verdict: GoodTitle}
}

func (m Moment) lock() string {
	switch {
	case m.State != trade.Active:
		return ""
	case m.Credit != "":
		return "presented"
	case m.Pledged:
		return "pledged"
	case m.Offer.IsZero() || m.OfferLapsed:
		return ""
	case m.Offer.Taken:
		return "taken"
	}
	return "offered"
}
