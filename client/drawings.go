package client

import (
	"context"
	"errors"
	"slices"
	"strings"

	"tidewater.example/tidewater/document"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/trade"
)

// DrawingPage is a run of a credit's drawings, as of one position. They are in order of number, unless the credit is sealed.
type DrawingPage struct {
	Position uint64          `json:"position"`
	Drawings []trade.Drawing `json:"drawings"`
	Next     string          `json:"next,omitempty"` // the after of the next page, if there may be one
}

// Drawings reads at most limit drawings whose numbers come after the given one. A limit of 0 is 1,000.
func (c *Client) Drawings(ctx context.Context, read Read, credit, after string, limit int) (*DrawingPage, error) {
	return readOpened(ctx, c, read, trade.KindCredit, credit, func(credit string) (_ *DrawingPage, err error) {
		if normal, invalid := trade.NormalizeNumber(after); invalid == nil {
			if after, err = c.sealer().ledgerDrawing(ctx, read, credit, normal); err != nil {
				return nil, err
			}
		}
		return c.savedDrawings(ctx, read, credit, after, limit)
	}, openDrawings)
}

// savedDrawings is Drawings as the ledger has them.
func (c *Client) savedDrawings(ctx context.Context, read Read, credit, after string, limit int) (*DrawingPage, error) {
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

// fillDrawing completes an event of a drawing that exists. Its share never changes.
func (s actionSaver) fillDrawing(ctx context.Context, a *Action, done *Done, isNew bool) (err error) {
	e := &done.Event
	if e.Drawing == "" && !isNew {
		first, _, err := s.eventOfReference(ctx, e)
		if e.Drawing = first.Drawing; err != nil {
			return err
		}
	}
	if e.Drawing == "" {
		if e.Drawing, err = s.onlyDrawing(ctx, e, isNew); err != nil {
			return err
		}
	}
	a.Drawing = e.Drawing
	rows, err := s.ledger.Get(ctx, Read{}, trade.DrawingKey(e.Document, e.Drawing), trade.CreditKey(e.Document))
	if err != nil {
		return err
	}
	if rows.Values[0] == nil {
		return notFound(trade.KindDrawing, e.Drawing+" of credit "+e.Document, rows.Position)
	}
	drawing, err := trade.DecodeDrawing(e.Document, e.Drawing, rows.Values[0])
	if err != nil {
		return badRow(err)
	}
	if a.Expected != nil && *a.Expected != drawing.Share {
		return errorf(Refused, RuleWrongAmount, "the amount expected is %v of the credit's original amount, but %s", *a.Expected, drawing.Summary())
	}
	done.Late = drawing.Late
	return s.fillBillsOf(ctx, e, &drawing, rows.Values[1], isNew)
}

// onlyDrawing returns the number of the drawing that an event must mean: the credit's only one, or the
// only one in a state for it. A repeat cannot go by the states, which may have changed since its first copy.
func (s actionSaver) onlyDrawing(ctx context.Context, e *trade.Event, isNew bool) (string, error) {
	credit, err := s.ledger.Credit(ctx, Read{}, e.Document)
	if err != nil {
		return "", err
	}
	page, err := s.ledger.Drawings(ctx, Read{}, credit.ID, "", 0)
	if err != nil {
		return "", err
	}
	var fitting []string
	for _, d := range page.Drawings {
		if len(page.Drawings) == 1 || !isNew || canFollow(e.Op, s.actor(e), &d) {
			fitting = append(fitting, d.Number)
		}
	}
	switch {
	case len(page.Drawings) == 0:
		none := errorf(NotNow, trade.RuleNotFound, "there is no drawing to %s: %s", trade.OpName(e.Op), credit.Summary())
		none.Position = page.Position
		return "", none
	case len(fitting) == 1 && page.Next == "":
		return fitting[0], nil
	case len(fitting) == 0:
		return "", errorf(WrongCall, RuleWhichDrawing, "say which drawing to %s, since none is in a state for it: %s", trade.OpName(e.Op), credit.Summary())
	}
	return "", errorf(WrongCall, RuleWhichDrawing, "say which drawing of credit %s to %s, such as %s", credit.ID, trade.OpName(e.Op), strings.Join(fitting[:min(len(fitting), 5)], " or "))
}

// unsettled keeps a refusal from a call that named its reference, and left the client to find its drawing. A refusal
// leaves no trace, so once there is a second drawing, a repeat could not tell which one had been refused.
func unsettled(a *Action, err error) error {
	refusal, _ := errors.AsType[*Error](err)
	if ResultOf(err) != Refused || a.Drawing == "" || refusal.Rule == trade.RuleConflict {
		return err
	}
	return errorf(WrongCall, RuleWhichDrawing, "say which drawing to %s, since that of drawing %s is not allowed: %s", trade.OpName(a.Op), a.Drawing, refusal.Reason)
}

func canFollow(op entry.Op, member string, d *trade.Drawing) bool {
	switch op {
	case trade.OpSettle:
		return d.State == trade.Honoured
	case trade.OpKeep:
		return d.HeldBy == member
	case trade.OpRefuse:
		return d.Live() && !slices.Contains(d.RefusedBy, member)
	case trade.OpReimburse, trade.OpDispute:
		return d.Payer != "" && d.Payer != member && !slices.Contains(d.ReimbursedBy, member) &&
			(op == trade.OpReimburse || !slices.Contains(d.DisputedBy, member))
	}
	return d.Live()
}

func (c *Client) doToDrawing(ctx context.Context, op entry.Op, credit, drawing string, file *document.Document, options []Option) (*Done, error) {
	return c.Do(ctx, Action{Event: trade.Event{Op: op, Document: credit, Drawing: drawing}, File: file}, options...)
}

// Honour takes up a drawing, also one that was refused, and makes this bank the holder of its bills. Unless this bank
// is the issuer, they stay locked until that reimburses, or until Keep.
// Pass ForShare to be sure of the amount.
func (c *Client) Honour(ctx context.Context, credit, drawing string, options ...Option) (*Done, error) {
	return c.doToDrawing(ctx, trade.OpHonour, credit, drawing, nil, options)
}

// RefuseDrawing marks a drawing as discrepant. The notice of refusal may be nil.
func (c *Client) RefuseDrawing(ctx context.Context, credit, drawing string, notice *document.Document, options ...Option) (*Done, error) {
	return c.doToDrawing(ctx, trade.OpRefuse, credit, drawing, notice, options)
}

// WithdrawDrawing takes a drawing back, and unlocks its bills. By the issuer, it returns a refused one.
func (c *Client) WithdrawDrawing(ctx context.Context, credit, drawing string, options ...Option) (*Done, error) {
	return c.doToDrawing(ctx, trade.OpWithdraw, credit, drawing, nil, options)
}

// SettleDrawing records that this bank has paid a drawing that it honoured.
func (c *Client) SettleDrawing(ctx context.Context, credit, drawing string, options ...Option) (*Done, error) {
	return c.doToDrawing(ctx, trade.OpSettle, credit, drawing, nil, options)
}

// Reimburse records that this bank, the issuer or the confirmer, repays the bank that honoured a drawing, and makes it the holder
// of the bills that are still locked. Write it before you pay: it is refused if they have been kept, unless it is WithoutBills,
// and if the other of the two has reimbursed, unless it is the issuer's and ToConfirmer.
func (c *Client) Reimburse(ctx context.Context, credit, drawing string, options ...Option) (*Done, error) {
	return c.doToDrawing(ctx, trade.OpReimburse, credit, drawing, nil, options)
}

// Dispute records that this bank, the issuer or the confirmer, objects to another's honour. The notice may be nil.
func (c *Client) Dispute(ctx context.Context, credit, drawing string, notice *document.Document, options ...Option) (*Done, error) {
	return c.doToDrawing(ctx, trade.OpDispute, credit, drawing, notice, options)
}
