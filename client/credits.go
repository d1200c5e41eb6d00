package client

import (
	"context"

	"tidewater.example/tidewater/document"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/trade"
)

// Credit is a letter of credit as of one position.
type Credit struct {
	Position uint64 `json:"position"`
	Expired  bool   `json:"expired"` // the expiry that it has at that position has passed, by ledger time
	// ClocksDisagree says that this machine's clock, the voters' or a member's contradict Expired.
	ClocksDisagree bool `json:"clocks_disagree,omitempty"`
	trade.Credit
	Sealed
}

// Credit reads a credit. If there is none, the error's rule is trade.RuleNotFound.
func (c *Client) Credit(ctx context.Context, read Read, id string) (*Credit, error) {
	return readOpened(ctx, c, read, trade.KindCredit, id, func(id string) (*Credit, error) { return c.savedCredit(ctx, read, id) }, openCredit)
}

// savedCredit is Credit as the ledger has it, by the ledger's id.
func (c *Client) savedCredit(ctx context.Context, read Read, id string) (*Credit, error) {
	return withLapses(ctx, c, read, func(l *lapses) (*Credit, error) {
		credit, at, err := getDocument(ctx, c, read, trade.KindCredit, id, trade.DecodeCredit)
		if err != nil {
			return nil, err
		}
		l.now = at.Time
		return &Credit{at.Position, l.isPast(credit.Expiry), l.disagree(credit.Expiry), credit, Sealed{}}, nil
	})
}

// Terms are a credit's terms. document.CapOf turns an amount and a tolerance into a cap. If the File is an MT700 or an MT707,
// it supplies each term that is 0, and a term that contradicts it is refused.
type Terms struct {
	File   *document.Document
	Expiry entry.Time
	Cap    trade.Share
	Amount Amount // of an amendment, in place of Cap
}

// IssueCredit opens a credit under one of this bank's numbers, which may be empty if the file is an MT700.
func (c *Client) IssueCredit(ctx context.Context, number string, parties trade.CreditParties, t Terms, options ...Option) (*Done, error) {
	return c.Do(ctx, Action{Event: trade.Event{Op: trade.OpIssueCredit, Document: number, CreditParties: parties, Expiry: t.Expiry, Cap: t.Cap}, File: t.File}, options...)
}

// Amend proposes new terms. An expiry or cap of 0 stays as it is at the version that is amended.
func (c *Client) Amend(ctx context.Context, id string, t Terms, options ...Option) (*Done, error) {
	return c.Do(ctx, Action{Event: trade.Event{Op: trade.OpAmend, Document: id, Expiry: t.Expiry, Cap: t.Cap}, Amount: t.Amount, File: t.File}, options...)
}

func (s actionSaver) fillCreditEvent(ctx context.Context, a *Action, e *trade.Event) error {
	hasMessage := a.File != nil && a.File.Credit != nil
	needsTerms := e.Op == trade.OpAmend && (hasMessage || e.Expiry == 0 || e.Cap == 0 || a.Amount != Amount{} && a.Amount.Tolerance == "")
	if a.HasVersion && !needsTerms {
		return nil
	}
	credit, err := s.ledger.Credit(ctx, Read{}, e.Document)
	if err != nil {
		return unread(a, err)
	}
	if err := s.checkConsent(ctx, a, e, &credit.History); err != nil {
		return err
	}
	if err := s.buildOn(ctx, a, e, &credit.History, credit.Position); err != nil || !needsTerms {
		return err
	}
	if hasMessage {
		return s.fillAmendmentFromFile(ctx, a, e, credit)
	}
	return s.fillAmendment(ctx, a.Amount, e, credit)
}

// Advise records that this bank has advised a credit.
func (c *Client) Advise(ctx context.Context, id string, options ...Option) (*Done, error) {
	return c.doEvent(ctx, trade.OpAdvise, id, options)
}

// Confirm adds this bank's undertaking to a credit.
func (c *Client) Confirm(ctx context.Context, id string, options ...Option) (*Done, error) {
	return c.doEvent(ctx, trade.OpConfirm, id, options)
}

// CancelCredit proposes to end a credit.
func (c *Client) CancelCredit(ctx context.Context, id string, options ...Option) (*Done, error) {
	return c.doEvent(ctx, trade.OpCancel, id, options)
}

// AcceptAmendment agrees to the pending amendment or cancellation. It needs AtVersion if that has replaced
// one which this member never answered.
func (c *Client) AcceptAmendment(ctx context.Context, id string, options ...Option) (*Done, error) {
	return c.doEvent(ctx, trade.OpAcceptAmendment, id, options)
}

// RejectAmendment drops the pending amendment or cancellation.
func (c *Client) RejectAmendment(ctx context.Context, id string, options ...Option) (*Done, error) {
	return c.doEvent(ctx, trade.OpRejectAmendment, id, options)
}

// CloseCredit ends a credit that has expired.
func (c *Client) CloseCredit(ctx context.Context, id string, options ...Option) (*Done, error) {
	return c.doEvent(ctx, trade.OpClose, id, options)
}

// NoteCredit anchors a file in a credit's history.
func (c *Client) NoteCredit(ctx context.Context, id string, file *document.Document, options ...Option) (*Done, error) {
	return c.Do(ctx, Action{Event: trade.Event{Op: trade.OpNoteCredit, Document: id}, File: file}, options...)
}
