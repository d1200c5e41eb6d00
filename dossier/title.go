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
	NotLive     Verdict = "not-live"   // surrendered, ended or never issued
	Unreadable  Verdict = "unreadable" // it is sealed, and its number or a party cannot be read
	Stale       Verdict = "stale"
	Wrapped     Verdict = "wrapped" // the file holds the bill's document, and nothing proves the rest of it
	Unconfirmed Verdict = "unconfirmed"
	Locked      Verdict = "locked"
	GoodTitle   Verdict = "good-title"
)

// Errors for the verdicts, besides document.ErrNotLive and ErrStale.
var (
	ErrOtherBill   = errors.New("it is not of the bill that you have asked about")
	ErrOnlyInside  = errors.New(`only the "document" inside it is proved, and anyone may have written its other fields: read and check that document alone`)
	ErrUnconfirmed = errors.New("nothing shows that it is up to date")
	ErrUnreadable  = errors.New("the bill is sealed, and its number, holder or endorsee cannot be read")
	ErrLocked      = errors.New("the bill is not free")
)

// Judgement is a verdict with its reason.
type Judgement struct {
	Verdict Verdict `json:"verdict,omitempty"`
	// Lock is "pledged", "presented", "offered" or "taken" if the bill was not free, under any verdict.
	Lock string `json:"lock,omitempty"`
	// Inside says, under any verdict, that what matched is not the reader's file, but the transport document in it.
	Inside bool `json:"inside_request,omitempty"`

	reason error
}

// OfWrapper turns the judgement of a document into that of a file which holds the document among other fields.
func (j Judgement) OfWrapper() Judgement {
	if j.Inside = true; j.Verdict != OtherBill && j.Verdict != NotLive && j.Verdict != Unreadable && j.Verdict != Stale {
		j.Verdict, j.reason = Wrapped, ErrOnlyInside
	}
	return j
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
	Unreadable  bool
	// Unfresh is nil if the moment is shown to be as recent as its reader demands, and otherwise holds ErrStale or ErrUnconfirmed.
	Unfresh error
}

// Judge gives the verdict for a reader that has asked about a bill by its normalized id, or about none.
func (m Moment) Judge(asked string) Judgement {
	verdict, reason := m.verdict(asked)
	return Judgement{Verdict: verdict, Lock: m.lock(), reason: reason}
}

func (m Moment) verdict(asked string) (Verdict, error) {
	switch lock := m.lock(); {
	case asked != "" && asked != m.Bill && trade.IsSealed(m.Bill) && !trade.IsSealed(asked) && trade.Issuer(asked) == trade.Issuer(m.Bill):
		return Unreadable, fmt.Errorf("%w, so nothing shows that %s is %s: ask for a dossier with its key", ErrUnreadable, m.Bill, asked)
	case asked != "" && asked != m.Bill:
		return OtherBill, fmt.Errorf("%w: it is of bill %s, and not of %s", ErrOtherBill, m.Bill, asked)
	case m.Version == 0:
		return NotLive, fmt.Errorf("%w, or never was: bill %s had not been issued", document.ErrNotLive, m.Bill)
	case m.State != trade.Active:
		return NotLive, fmt.Errorf("%w: it was issued as bill %s, but it is %v", document.ErrNotLive, m.Bill, m.State)
	case m.Unreadable:
		return Unreadable, fmt.Errorf("%w: %s", ErrUnreadable, m.Summary(m.Bill))
	case errors.Is(m.Unfresh, ErrStale):
		return Stale, m.Unfresh
	case m.Unfresh != nil:
		return Unconfirmed, m.Unfresh
	case asked == "":
		return Unconfirmed, ErrNoBill
	case lock != "":
		return Locked, fmt.Errorf("%w, but %s: %s", ErrLocked, lock, m.Summary(m.Bill))
	}
	return GoodTitle, nil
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
