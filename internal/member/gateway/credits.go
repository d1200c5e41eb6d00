package gateway

import (
	"cmp"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/document"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/trade"
)

func creditRoutes() []*route {
	return []*route{
		get("/v1/credits/show", "showCredit", "Read a credit.", func(c *call, in *documentQuery) (*client.Credit, error) {
			return c.Client.Credit(c.ctx, in.read(), in.ID)
		}),
		get("/v1/credits/drawings", "listDrawings", "Read a page of a credit's drawings.", (*call).drawings).on(pageLane),
		history(trade.KindCredit, "creditHistory"),
	}
}

type expiry struct{ entry.Time }

func (e *expiry) UnmarshalText(text []byte) (err error) {
	e.Time, err = trade.ParseExpiry(string(text))
	return err
}

// Amount is a sum of money. It is text, so that no digit is lost, and never reaches the ledger.
type Amount struct {
	Amount       string `json:"amount,omitempty" doc:"A plain decimal, such as 74115.50. Give it with original or original_from, or else give percent."`
	Original     string `json:"original,omitempty" doc:"The amount with which the credit was issued."`
	OriginalFrom *File  `json:"original_from,omitempty" doc:"The MT700 with which the credit was issued, to read that amount from."`
	Percent      string `json:"percent,omitempty" doc:"A percentage of the original amount, as a plain decimal."`
}

var errAmountOrPercent = malformed(`give either "amount" with "original" or "original_from", or "percent"`)

// read returns the amount and the original one. Either is empty if it is not given. It gives the action the file to check.
func (m Amount) read(a *client.Action, credit string) (amount client.Amount, err error) {
	hasOriginal := m.Original != "" || m.OriginalFrom != nil
	switch {
	case m.Percent != "" && (hasOriginal || m.Amount != ""), m.Amount != "" && !hasOriginal, m.Original != "" && m.OriginalFrom != nil:
		return amount, errAmountOrPercent
	case m.Percent != "":
		return client.Amount{New: m.Percent, Original: "100", InPercent: true}, nil
	case m.OriginalFrom != nil:
		file, err := m.OriginalFrom.parse()
		if err != nil {
			return amount, err
		}
		if m.Original, err = file.OriginalAmount(credit); err != nil {
			return amount, malformed(`"original_from": %v`, err)
		}
		amount.Currency, a.OriginalFrom = file.Credit.Currency, file
	}
	amount.New, amount.Original = m.Amount, m.Original
	return amount, nil
}

// share returns the share of a drawing.
func (m Amount) share(a *client.Action, credit string) (trade.Share, error) {
	amount, err := m.read(a, credit)
	if err != nil || amount.New == "" {
		return 0, cmp.Or(err, errAmountOrPercent)
	}
	return converted(document.ShareOf(amount.New, amount.Original))
}

func converted(share trade.Share, err error) (trade.Share, error) {
	if err != nil {
		return 0, malformed("%v", err)
	}
	return share, nil
}

// NewCredit is a credit to open.
type NewCredit struct {
	Acting
	File        *File  `json:"file" doc:"Its terms, with the amount. An MT700 supplies the number, the expiry and the tolerance, and a value that contradicts it is refused."`
	Number      string `json:"number,omitempty" doc:"The credit's number. It is needed unless the file is an MT700."`
	Beneficiary party  `json:"beneficiary" doc:"Who may draw on it: MEMBER or MEMBER:CUSTOMER."`
	Nominated   string `json:"nominated,omitempty" doc:"The bank that may advise, present and honour."`
	Advising    string `json:"advising,omitempty" doc:"The advising bank, if not the nominated one."`
	Confirming  string `json:"confirming,omitempty" doc:"The bank that is asked to confirm. No other may."`
	Expiry      expiry `json:"expiry,omitzero" doc:"A day in UTC, such as 2027-04-30, or an RFC 3339 time. It is needed unless the file is an MT700."`
	Tolerance   string `json:"tolerance,omitempty" doc:"By how many percent the drawings may exceed the amount. By default it is the MT700's, or 0."`
}

func (n *NewCredit) fill(a *client.Action) (file *File, err error) {
	a.Document, a.Expiry = n.Number, n.Expiry.Time
	a.CreditParties = trade.CreditParties{Beneficiary: n.Beneficiary.Party, Nominated: n.Nominated, Advising: n.Advising, Confirming: n.Confirming}
	if n.Tolerance != "" {
		a.Cap, err = converted(document.CapOf("100", "100", n.Tolerance))
	}
	return n.File, err
}

// NewTerms amends a credit. An amount or expiry that is left out, also by the file, stays as it is.
type NewTerms struct {
	Versioned
	Amount
	File      *File  `json:"file" doc:"The new terms. An MT707, or an MT700 that restates the credit, supplies them, and a value that contradicts it is refused. If it has an amount, give original or original_from."`
	Expiry    expiry `json:"expiry,omitzero" doc:"A day in UTC, or an RFC 3339 time."`
	Tolerance string `json:"tolerance,omitempty" doc:"By how many percent the drawings may exceed the new amount, which must be given too. By default that of the issue stays, if no amendment can have changed it."`
}

func (n *NewTerms) fill(a *client.Action) (file *File, err error) {
	a.Document, a.Version, a.HasVersion, a.Expiry = n.ID, *n.Version, true, n.Expiry.Time
	a.Amount, err = n.read(a, n.ID)
	a.Amount.Tolerance = n.Tolerance
	return n.File, err
}

// Presentation opens a drawing.
type Presentation struct {
	Acting
	ID string `json:"id" doc:"The credit's id."`
	Amount
	Bills    []string `json:"bills,omitempty" nullable:"false" doc:"The ids of up to 100 bills that you hold."`
	Versions []uint64 `json:"bill_versions,omitempty" nullable:"false" doc:"Their versions, in the same order. Without them the gateway reads the present ones, and a bill that cannot be presented gives not now."`
	Drawing  string   `json:"drawing,omitempty" doc:"A number that is new to the credit. By default it follows from the Idempotency-Key."`
	File     *File    `json:"file,omitempty" doc:"The one other document, such as the invoice."`
	Files    []*File  `json:"files,omitempty" nullable:"false" doc:"In place of file: up to 100 other documents, in any order. The receipt verifies with each alone."`
}

func (p *Presentation) fill(a *client.Action) (file *File, err error) {
	if len(p.Bills) > trade.MaxBills {
		return nil, malformed("a drawing presents %d bills at most", trade.MaxBills)
	}
	a.Document, a.Drawing = p.ID, p.Drawing
	if a.Bills, err = (client.Presentation{Bills: p.Bills, Versions: p.Versions}).Named(); err != nil {
		return nil, malformed(`"bill_versions": %v`, err)
	}
	if a.Share, err = p.share(a, p.ID); err != nil {
		return nil, err
	}
	return together(p.File, p.Files)
}

// OfDrawing names a drawing. It must: "the only one that fits" could be another at a retry.
type OfDrawing struct {
	Acting
	ID      string `json:"id" doc:"The credit's id."`
	Drawing string `json:"drawing" doc:"The drawing's number."`
}

func (d *OfDrawing) fill(a *client.Action) (*File, error) {
	a.Document, a.Drawing = d.ID, d.Drawing
	return nil, nil
}

// Honour takes up a drawing. If it gives an amount, it is refused unless the drawing is for that.
type Honour struct {
	OfDrawing
	Amount
}

func (h *Honour) fill(a *client.Action) (*File, error) {
	if h.Amount != (Amount{}) {
		share, err := h.share(a, h.ID)
		if err != nil {
			return nil, err
		}
		a.Expected = &share
	}
	return h.OfDrawing.fill(a)
}

// Reimbursement repays the bank that honoured a drawing.
type Reimbursement struct {
	OfDrawing
	WithoutBills bool `json:"without_bills,omitempty" doc:"Needed if that bank has kept the bills, so that you do not get them."`
	ToConfirmer  bool `json:"to_confirmer,omitempty" doc:"Needed if the confirmer has reimbursed that bank, so that the issuer owes the confirmer instead."`
}

func (r *Reimbursement) fill(a *client.Action) (*File, error) {
	a.WithoutBills, a.ToConfirmer = r.WithoutBills, r.ToConfirmer
	return r.OfDrawing.fill(a)
}

// Refusal marks a drawing as discrepant, or disputes its honour.
type Refusal struct {
	OfDrawing
	File *File `json:"file,omitempty" doc:"The bank's notice."`
}

func (r *Refusal) fill(a *client.Action) (*File, error) {
	_, err := r.OfDrawing.fill(a)
	return r.File, err
}

type drawingsQuery struct {
	documentQuery
	pageQuery
}

func (c *call) drawings(in *drawingsQuery) (*client.DrawingPage, error) {
	page, err := c.Client.Drawings(c.ctx, in.read(), in.ID, in.After, pageSize(in.Limit))
	if err == nil && len(page.Drawings) == 0 { // a misspelt id must not pass for a credit that is undrawn
		_, err = c.Client.Credit(c.ctx, in.read(), in.ID)
	}
	return page, err
}
