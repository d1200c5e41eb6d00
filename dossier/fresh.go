package dossier

import (
	"errors"
	"fmt"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/receipt"
	"tidewater.example/tidewater/trade"
)

// ErrStale means that evidence is true, but may be older than its reader allows.
var ErrStale = errors.New("it is not fresh")

// clockSlack is how far a ledger's time may be ahead of its reader's clock.
const clockSlack = time.Minute

// Freshness is what a reader demands of a dossier's certification, or of a lone receipt. The zero value demands nothing.
type Freshness struct {
	// Ref is a reference that the reader has made up, and has not used before. A certification under it is later than that, whatever any clock says.
	Ref string
	// MaxAge is how long before Now the entry may have been saved.
	MaxAge time.Duration
	Now    entry.Time
}

// IsZero tells whether nothing is demanded.
func (f Freshness) IsZero() bool { return f.Ref == "" && f.MaxAge == 0 }

// Check holds a verified receipt to the demand. Any member can put any reference on a note or a record, so only a certification's counts.
func (f Freshness) Check(p *receipt.Proved) error {
	dated := p.Time
	if p.Clock != 0 && p.Time > p.Clock.Add(governance.DateSlack) {
		dated = p.Clock // the voters' clocks may have been fast, and the entry would then seem new for longer
	}
	switch {
	case f.Ref != "" && p.Write.Op != trade.OpCertify:
		return fmt.Errorf("%w: only a certification answers to a reference, so ask for one under %q", ErrStale, f.Ref)
	case f.Ref != "" && p.Write.Ref != f.Ref:
		return fmt.Errorf("%w: the certification has the reference %q, so ask for one under %q", ErrStale, p.Write.Ref, f.Ref)
	case f.MaxAge != 0 && dated < f.Now.Add(-f.MaxAge):
		return fmt.Errorf("%w: it is dated %v, which is over %v ago, so ask for a new certification", ErrStale, dated, f.MaxAge)
	case f.MaxAge != 0 && p.Time > f.Now.Add(clockSlack):
		return fmt.Errorf("%w: it is dated %v, and this machine's clock says %v, so its age is unknown", ErrStale, p.Time, f.Now)
	}
	return nil
}

// ErrNoBill means that a Demand asks for freshness, and does not say of which bill. The sender of the evidence would choose that.
var ErrNoBill = errors.New("a demand for a fresh certification must name its bill")

// Demand is what a reader asks of a dossier or a certification. Good title takes both a Bill and a Freshness.
type Demand struct {
	Bill string // CARRIER/NUMBER
	Freshness
}

func (d *Demand) normalize() (err error) {
	if d.Bill != "" {
		d.Bill, err = trade.NormalizeID(d.Bill)
	} else if !d.IsZero() {
		err = ErrNoBill
	}
	return err
}

// shownBy returns nil if the last entry of some evidence shows a bill's present state.
func (f Freshness) shownBy(last *receipt.Proved) error {
	switch {
	case f.IsZero():
		return fmt.Errorf("%w, so the bill may have moved on or be void", ErrUnconfirmed)
	case !Certifies(last):
		return fmt.Errorf("%w: it has no certification, so ask for one with 'tidewater bill dossier --ref'", ErrStale)
	case last.EndedBy != nil:
		return fmt.Errorf("%w: a recovery has replaced the nodes that certified it, so ask for a new certification", ErrStale)
	}
	return f.Check(last)
}
