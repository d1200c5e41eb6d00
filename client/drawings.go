package client

import (
	"context"
	"crypto/sha256"
	"encoding/base32"
	"slices"
	"strings"

	"tidewater.example/tidewater/document"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/trade"
)

// DrawingPage is a run of a credit's drawings, in order of number, as of one position.
type DrawingPage struct {
	Position uint64          `json:"position"`
	Drawings []trade.Drawing `json:"drawings"`
	Next     string          `json:"next,omitempty"` // the after of the next page, if there may be one
}

// Drawings reads at most limit drawings whose numbers come after the given one. A limit of 0 is 1,000.
func (c *Client) Drawings(ctx context.Context, read Read, credit, after string, limit int) (*DrawingPage, error) {
	credit, err := trade.NormalizeID(credit)
	if err == nil && after != "" {
		after, err = trade.NormalizeNumber(after)
	}
	if err != nil {
		return nil, errorf(Refused, trade.RuleMalformed, "%v", err)
	}
	rows, err := c.Scan(ctx, read, trade.DrawingKey(credit, ""), trade.DrawingKey(credit, after), limit)
	if err != nil {
		return nil, err
	}
	page := &DrawingPage{Position: rows.Position, Drawings: make([]trade.Drawing, len(rows.Rows))}
	for i, row := range rows.Rows {
		_, _, number := trade.SplitKey(row.Key)
		if page.Drawings[i], err = trade.DecodeDrawing(credit, number, row.Value); err != nil {
			return nil, badRow(err)
		}
		if rows.More {
			page.Next = number
		}
	}
	return page, nil
}

// Presentation is a demand for payment under a credit.
type Presentation struct {
	Drawing string      // a number that is new to the credit; the client picks one if it is empty
	Share   trade.Share // see document.ShareOf
	Bills   []string
	File    *document.Document // optional: the other documents, such as the invoice
}

// Present opens a drawing, and locks its bills. Done.Event.Drawing is its number.
func (c *Client) Present(ctx context.Context, credit string, p Presentation, options ...Option) (*Done, error) {
	a := Action{Event: trade.Event{Op: trade.OpPresent, Document: credit, Drawing: p.Drawing, Share: p.Share}, File: p.File}
	for _, id := range p.Bills {
		a.Bills = append(a.Bills, trade.BillVersion{ID: id})
	}
	return c.Do(ctx, a, options...)
}

func (c *Client) fillPresentation(ctx context.Context, e *trade.Event) error {
	if e.Drawing == "" { // a counter would make presentations conflict, where they should commute
		hash := sha256.Sum256([]byte(c.profile.Name + "\x00" + e.Ref))
		e.Drawing = base32.StdEncoding.EncodeToString(hash[:])[:10]
	}
	if !slices.ContainsFunc(e.Bills, func(b trade.BillVersion) bool { return b.Version == 0 }) {
		return nil
	}
	e.Bills = slices.Clone(e.Bills)
	keys := [][]byte{trade.CreditKey(e.Document), trade.DrawingKey(e.Document, e.Drawing)}
	for _, bill := range e.Bills {
		keys = append(keys, trade.BillKey(bill.ID))
	}
	rows, err := c.Get(ctx, Read{}, keys...)
	if err != nil {
		return err
	}
	if rows.Values[0] == nil {
		return notFound(trade.KindCredit, e.Document, rows.Position)
	}
	// If the drawing exists, this may be its presentation again, which named the versions before the lock.
	existing, _ := trade.DecodeDrawing(e.Document, e.Drawing, rows.Values[1])
	for i := range e.Bills {
		named, value := &e.Bills[i], rows.Values[2+i]
		locked := slices.IndexFunc(existing.Bills, func(b trade.BillVersion) bool { return b.ID == named.ID })
		switch {
		case named.Version != 0:
		case locked >= 0:
			named.Version = existing.Bills[locked].Version - 1
		case value == nil:
			return notFound(trade.KindBill, named.ID, rows.Position)
		default:
			bill, err := trade.DecodeBill(named.ID, value)
			if err != nil {
				return badRow(err)
			}
			named.Version = bill.Version
		}
	}
	return nil
}

// fillDrawing completes an event of a drawing that exists.
func (c *Client) fillDrawing(ctx context.Context, e *trade.Event, isNew bool) (err error) {
	if e.Drawing == "" {
		if e.Drawing, err = c.onlyDrawing(ctx, e, isNew); err != nil {
			return err
		}
	}
	rows, err := c.Get(ctx, Read{}, trade.DrawingKey(e.Document, e.Drawing))
	if err != nil {
		return err
	}
	if rows.Values[0] == nil {
		return notFound(trade.KindDrawing, e.Drawing+" of credit "+e.Document, rows.Position)
	}
	drawing, err := trade.DecodeDrawing(e.Document, e.Drawing, rows.Values[0])
	if e.Op == trade.OpHonour || e.Op == trade.OpWithdraw {
		e.Bills = drawing.Bills
	}
	return badRow(err)
}

// onlyDrawing returns the number of the drawing that an event must mean: the credit's only one, or the
// only one in a state for it. A repeat cannot go by the states, since its first copy may have changed them.
func (c *Client) onlyDrawing(ctx context.Context, e *trade.Event, isNew bool) (string, error) {
	credit, err := c.Credit(ctx, Read{}, e.Document)
	if err != nil {
		return "", err
	}
	page, err := c.Drawings(ctx, Read{}, credit.ID, "", 0)
	if err != nil {
		return "", err
	}
	var fitting []string
	for _, d := range page.Drawings {
		if len(page.Drawings) == 1 || !isNew || canFollow(e.Op, &d) {
			fitting = append(fitting, d.Number)
		}
	}
	if len(fitting) == 1 && page.Next == "" {
		return fitting[0], nil
	}
	if len(fitting) == 0 && page.Next == "" {
		return "", errorf(Refused, trade.RuleNotFound, "there is no drawing to %s: %s", trade.OpName(e.Op), credit.Summary())
	}
	return "", errorf(Refused, trade.RuleMalformed, "say which drawing of credit %s to %s, such as %s", credit.ID, trade.OpName(e.Op), strings.Join(fitting[:min(len(fitting), 5)], " or "))
}

func canFollow(op entry.Op, d *trade.Drawing) bool {
	switch op {
	case trade.OpSettle:
		return d.State == trade.Honoured
	case trade.OpRefuse:
		return d.State == trade.Presented
	}
	return d.Live()
}

func (c *Client) doToDrawing(ctx context.Context, op entry.Op, credit, drawing string, file *document.Document, options []Option) (*Done, error) {
	return c.Do(ctx, Action{Event: trade.Event{Op: op, Document: credit, Drawing: drawing}, File: file}, options...)
}

// Honour takes up a drawing, also one that was refused, and makes this bank the holder of its bills.
func (c *Client) Honour(ctx context.Context, credit, drawing string, options ...Option) (*Done, error) {
	return c.doToDrawing(ctx, trade.OpHonour, credit, drawing, nil, options)
}

// RefuseDrawing marks a drawing as discrepant. The notice of refusal may be nil.
func (c *Client) RefuseDrawing(ctx context.Context, credit, drawing string, notice *document.Document, options ...Option) (*Done, error) {
	return c.doToDrawing(ctx, trade.OpRefuse, credit, drawing, notice, options)
}

// WithdrawDrawing takes a drawing back, and unlocks its bills.
func (c *Client) WithdrawDrawing(ctx context.Context, credit, drawing string, options ...Option) (*Done, error) {
	return c.doToDrawing(ctx, trade.OpWithdraw, credit, drawing, nil, options)
}

// SettleDrawing records that this bank has paid a drawing that it honoured.
func (c *Client) SettleDrawing(ctx context.Context, credit, drawing string, options ...Option) (*Done, error) {
	return c.doToDrawing(ctx, trade.OpSettle, credit, drawing, nil, options)
}
