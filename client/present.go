package client

import (
	"context"
	"crypto/sha256"
	"encoding/base32"
	"errors"
	"math"
	"slices"

	"tidewater.example/tidewater/document"
	"tidewater.example/tidewater/trade"
)

// Presentation is a demand for payment under a credit.
type Presentation struct {
	Drawing  string      // a number that is new to the credit; the client picks one if it is empty
	Share    trade.Share // see document.ShareOf
	Bills    []string
	Versions []uint64           // optional: those of Bills, in their order; by default the present ones
	File     *document.Document // optional: the other documents, such as the invoice; document.Together makes one of several
}

// Named returns the bills with their versions, which are 0 if none are given.
func (p Presentation) Named() ([]trade.BillVersion, error) {
	if len(p.Versions) > 0 && (len(p.Versions) != len(p.Bills) || slices.Contains(p.Versions, 0)) {
		return nil, errors.New("give one version for each bill, in the same order; a bill's first version is 1")
	}
	var bills []trade.BillVersion
	for i, id := range p.Bills {
		if bills = append(bills, trade.BillVersion{ID: id}); len(p.Versions) > 0 {
			bills[i].Version = p.Versions[i]
		}
	}
	return bills, nil
}

// Present opens a drawing, and locks its bills. Done.Event.Drawing is its number.
func (c *Client) Present(ctx context.Context, credit string, p Presentation, options ...Option) (*Done, error) {
	bills, err := p.Named()
	if err != nil {
		return nil, &ActionError{Err: errorf(Refused, trade.RuleMalformed, "%v", err)}
	}
	return c.Do(ctx, Action{Event: trade.Event{Op: trade.OpPresent, Document: credit, Drawing: p.Drawing, Share: p.Share, Bills: bills}, File: p.File}, options...)
}

func lacksVersion(b trade.BillVersion) bool { return b.Version == 0 }

// defaultDrawing follows from the reference. A counter would make presentations conflict, where they should commute.
func defaultDrawing(member, ref string) string {
	hash := sha256.Sum256([]byte(member + "\x00" + ref))
	return base32.StdEncoding.EncodeToString(hash[:])[:10]
}

// present saves a presentation. A caller that gives the reference but not the bills' versions may send the
// same call again, when the bills have others. So it is refused only if it would be at every version.
func (s actionSaver) present(ctx context.Context, a *Action, e *trade.Event, isNew bool) (*Saved, error) {
	if e.Drawing == "" {
		e.Drawing = defaultDrawing(s.profile.Name, e.Ref)
	}
	given := slices.Clone(a.Bills)
	attempt := func() (saved *Saved, err error) {
		if e.Bills, err = s.withVersions(ctx, e, given, isNew); err != nil {
			return nil, err
		}
		a.Bills = slices.Clone(e.Bills)
		return s.send(ctx, a, e)
	}
	saved, err := attempt()
	refusal, _ := errors.AsType[*Error](err)
	if isNew || ResultOf(err) != Refused || refusal.Position == 0 || !slices.ContainsFunc(given, lacksVersion) {
		return saved, err
	}
	a.Bills = given
	switch probeErr := s.probePresentation(ctx, *e, given); {
	case endedBy(probeErr, trade.RuleConflict):
		return attempt() // another copy of the call may have used the reference meanwhile, at other versions
	case !judgedNotNow(probeErr):
		return nil, probeErr
	}
	return nil, softened(err)
}

// probePresentation asks the rules what they would say whatever the bills' versions. It names one that no
// bill can reach, so it is never saved, and its answer is "not now" unless something else refuses it.
func (s actionSaver) probePresentation(ctx context.Context, e trade.Event, given []trade.BillVersion) error {
	e.Bills = slices.Clone(given)
	for i := range e.Bills {
		if lacksVersion(e.Bills[i]) {
			e.Bills[i].Version = math.MaxInt64
		}
	}
	_, err := s.ledger.Write(ctx, e.Write())
	return err
}

func judgedNotNow(err error) bool {
	e, ok := errors.AsType[*Error](err)
	return ok && e.Result == NotNow && e.Position > 0
}

// withVersions returns a presentation's bills, with the versions that were not given.
func (s actionSaver) withVersions(ctx context.Context, e *trade.Event, given []trade.BillVersion, isNew bool) ([]trade.BillVersion, error) {
	bills := slices.Clone(given)
	if !slices.ContainsFunc(bills, lacksVersion) {
		return bills, nil
	}
	keys := [][]byte{trade.DrawingKey(e.Document, e.Drawing)}
	for _, bill := range bills {
		keys = append(keys, trade.BillKey(bill.ID))
	}
	rows, err := s.ledger.Get(ctx, Read{}, keys...)
	if err != nil {
		return nil, err
	}
	// If the drawing exists, this may be its presentation again, which named the versions before the lock.
	var existing trade.Drawing
	if rows.Values[0] != nil {
		if existing, err = trade.DecodeDrawing(e.Document, e.Drawing, rows.Values[0]); err != nil {
			return nil, badRow(err)
		}
	}
	open := map[string]*trade.Bill{} // those whose present versions are taken
	for i := range bills {
		named, value := &bills[i], rows.Values[1+i]
		locked := slices.IndexFunc(existing.Bills, func(b trade.BillVersion) bool { return b.ID == named.ID })
		switch {
		case named.Version != 0:
		case locked >= 0:
			named.Version = existing.Bills[locked].Version - 1
		case value == nil:
			return nil, notYet(notFound(trade.KindBill, named.ID, rows.Position))
		default:
			bill, err := trade.DecodeBill(named.ID, value)
			if err != nil {
				return nil, badRow(err)
			}
			named.Version, open[named.ID] = bill.Version, &bill
		}
	}
	if !isNew && rows.Values[0] == nil {
		now := *e
		now.Bills = bills
		return bills, s.checkEarlierPresentations(ctx, now, open)
	}
	return bills, nil
}
