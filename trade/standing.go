package trade

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/rules"
)

// A standing is the part of a document's state that follows from its entries alone, whichever version of the rules saved them.

// BillStanding is how a bill stands.
type BillStanding struct {
	ID string `json:"id"`
	Claim
}

// CreditStanding is how a credit stands.
type CreditStanding struct {
	ID      string      `json:"id"`
	Version uint64      `json:"version"`
	State   CreditState `json:"state"`
	CreditParties
	CreditTerms
	Advised   bool      `json:"advised"`
	Confirmed bool      `json:"confirmed"`
	Amendment Amendment `json:"amendment,omitzero"`
	Drawn     Share     `json:"drawn"`
}

// DrawingStanding is how a drawing stands.
type DrawingStanding struct {
	Credit       string       `json:"credit"`
	Number       string       `json:"drawing"`
	State        DrawingState `json:"state"`
	Presenter    string       `json:"presenter"`
	Payer        string       `json:"payer,omitempty"`
	Share        Share        `json:"share"`
	RefusedBy    []string     `json:"refused_by,omitempty"`
	ReimbursedBy []string     `json:"reimbursed_by,omitempty"`
	DisputedBy   []string     `json:"disputed_by,omitempty"`
	HeldBy       string       `json:"held_by,omitempty"`
	KeptBy       string       `json:"kept_by,omitempty"`
}

// Followed is a bill, or a credit with its drawings, for a reader that works out its state from its saved events.
type Followed struct {
	Kind     Kind
	bill     Bill
	credit   Credit
	drawings map[string]Drawing
}

// NewFollowed returns a bill or credit that has had no event.
func NewFollowed(kind Kind, id string) *Followed {
	return &Followed{Kind: kind, bill: Bill{ID: id}, credit: Credit{ID: id}}
}

// FollowFromRow returns a document as its row has it. A credit then knows none of its drawings, until AddDrawing.
func FollowFromRow(kind Kind, id string, row []byte) (*Followed, error) {
	f := NewFollowed(kind, id)
	if kind == KindBill {
		return f, f.bill.decode(id, entry.NewReader(row))
	}
	err := f.credit.decode(id, entry.NewReader(row))
	f.credit.OpenDrawings = 0 // Versions of the rules count them differently, and a saved write has passed that check.
	return f, err
}

// AddDrawing gives a credit one of its drawings' rows.
func (f *Followed) AddDrawing(number string, row []byte) error {
	d, err := DecodeDrawing(f.credit.ID, number, row)
	if err == nil {
		f.putDrawing(d)
	}
	return err
}

func (f *Followed) putDrawing(d Drawing) {
	if f.drawings == nil {
		f.drawings = map[string]Drawing{}
	}
	d.version2, d.forwards, d.Bills = true, true, nil // so that its row holds all of its standing, and little else
	f.drawings[d.Number] = d
}

// History returns the document's version, and the position of the last event followed. Only a credit's counts all its events.
func (f *Followed) History() *History {
	if f.Kind == KindBill {
		return &f.bill.History
	}
	return &f.credit.History
}

// Bill returns a bill's standing.
func (f *Followed) Bill() *BillStanding { return &BillStanding{f.bill.ID, f.bill.Claim()} }

// Credit returns a credit's standing.
func (f *Followed) Credit() *CreditStanding {
	c := &f.credit
	return &CreditStanding{c.ID, c.Version, c.State, c.CreditParties, c.CreditTerms, c.Advised, c.Confirmed, c.Amendment, c.Drawn}
}

// Drawing returns the standing of one of a credit's drawings, or nil if it knows none of that number.
func (f *Followed) Drawing(number string) *DrawingStanding {
	d, known := f.drawings[number]
	if !known {
		return nil
	}
	return &DrawingStanding{
		d.Credit, d.Number, d.State, d.Presenter, d.Payer, d.Share,
		slices.Clone(d.RefusedBy), slices.Clone(d.ReimbursedBy), slices.Clone(d.DisputedBy), d.HeldBy, d.KeptBy,
	}
}

// Summary gives the bill's standing in words.
func (s *BillStanding) Summary() string {
	b := s.bill(s.ID)
	return b.Summary()
}

// Summary gives the credit's standing in words.
func (s *CreditStanding) Summary() string {
	return fmt.Sprintf("credit %s is %v at version %d, in favour of %v, with %v drawn of a cap of %v, expiry %v", s.ID, s.State, s.Version, s.Beneficiary, s.Drawn, s.Cap, s.Expiry)
}

// Continues tells whether the event itself shows that no change of the document lies between it and those followed.
// An issue needs nothing before it, and another change of a bill names its version.
func (f *Followed) Continues(e *Event) bool {
	if f.Kind == KindCredit {
		return e.Op == OpIssueCredit
	}
	_, issues := e.IssueOf(f.bill.ID)
	version, changes := e.buildsOn(f.bill.ID)
	return issues || changes && version == f.bill.Version
}

// Follow takes the document's next event. Only notes on a bill may have been left out. After an error, f is of no use.
func (f *Followed) Follow(position uint64, member string, at entry.Time, w entry.Write) (err error) {
	switch {
	case f.Kind == KindCredit:
		err = f.followCredit(member, at, w)
	case w.Op == OpIssueBill:
		f.bill = Bill{}
		fallthrough
	case w.Op != OpNoteBill:
		err = f.bill.Follow(member, at, w)
	}
	h := f.History()
	h.ChangedAt, h.Events = position, h.Events+1
	return err
}

func (f *Followed) followCredit(member string, at entry.Time, w entry.Write) error {
	s, c := step{sketcher: new(rules.Sketcher), write: &w, saved: true}, &f.credit
	e := &s.event
	if err := e.parse(&w); err != nil {
		return err
	}
	if !e.Touches(KindCredit, c.ID) || (e.Op == OpIssueCredit) != (c.Version == 0) || w.Ref == "" && w.Version != c.Version {
		return fmt.Errorf("it is to %s, which does not follow version %d of credit %s", e.describe(), c.Version, c.ID)
	}
	s.Member = cmp.Or(e.For, member)
	s.sketcher.Begin(at, rules.Doubt{})
	var err error
	switch {
	case e.Drawing != "":
		err = f.followDrawing(s.Member, e)
	case e.Op == OpClose:
		err = c.end(Closed)
	case e.Op != OpNoteCredit:
		err = s.op().rule.credit(&s, c)
	}
	if w.Ref == "" {
		c.Version++
	}
	return err
}

// followDrawing does what the rules do to a drawing once they have allowed an event. Their checks need the roster and the bills.
func (f *Followed) followDrawing(member string, e *Event) error {
	d, known := f.drawings[e.Drawing]
	if known == (e.Op == OpPresent) {
		return fmt.Errorf("it is to %s, and a drawing's first event, and no other, presents it", e.describe())
	}
	switch e.Op {
	case OpPresent:
		d = Drawing{Credit: e.Document, Number: e.Drawing, State: Presented, Presenter: member, Share: e.Share}
	case OpRefuse:
		d.State, d.RefusedBy = Refused, withBank(d.RefusedBy, member)
	case OpWithdraw:
		d.State = Withdrawn
	case OpHonour:
		d.State, d.Payer, d.HeldBy = Honoured, member, either(e.forwards(member), member, "")
		f.credit.Drawn += d.Share
	case OpSettle:
		d.State = Settled
	case OpDispute:
		d.DisputedBy = withBank(d.DisputedBy, member)
	case OpReimburse:
		d.ReimbursedBy, d.HeldBy = withBank(d.ReimbursedBy, member), either(d.HeldBy == "" || member == Issuer(e.Document), "", member)
	case OpKeep:
		d.HeldBy, d.KeptBy = "", member
	default:
		return errors.ErrUnsupported
	}
	f.putDrawing(d)
	return nil
}

// Encode returns what DecodeFollowed reads: the document as a row, and then each drawing's number and row. It is for caches only.
func (f *Followed) Encode() []byte {
	var row []byte
	if f.Kind == KindBill {
		row = entry.AppendUint(f.bill.appendFields(nil), 0)
	} else {
		row = f.credit.appendFields(nil)
	}
	h := f.History()
	b := entry.AppendBytes(nil, entry.AppendUint(entry.AppendUint(entry.AppendUint(row, h.Version), h.Events), h.ChangedAt))
	for _, number := range slices.Sorted(maps.Keys(f.drawings)) {
		d := f.drawings[number]
		b = entry.AppendBytes(entry.AppendBytes(b, number), d.appendAnswers(entry.AppendUint(d.appendFields(nil), 0)))
	}
	return b
}

// DecodeFollowed reads what Encode has given. The result shares memory with value.
func DecodeFollowed(kind Kind, id string, value []byte) (*Followed, error) {
	r := entry.NewReader(value)
	f, err := FollowFromRow(kind, id, r.Bytes(len(value)))
	for err == nil && r.Err() == nil && r.Len() > 0 {
		err = f.AddDrawing(r.Text(len(value)), r.Bytes(len(value)))
	}
	return f, cmp.Or(err, r.Finish("followed document"))
}
