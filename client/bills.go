package client

import (
	"cmp"
	"context"
	"errors"

	"tidewater.example/tidewater/document"
	"tidewater.example/tidewater/dossier"
	"tidewater.example/tidewater/receipt"
	"tidewater.example/tidewater/trade"
)

// Bill is a bill of lading as of one position.
type Bill struct {
	Position uint64 `json:"position"`
	trade.Bill
	Lapsed bool `json:"offer_lapsed,omitempty"` // its offer is over by ledger time, and locks nothing
	// ClocksDisagree says that this machine's clock, the voters' or a member's contradict Lapsed.
	ClocksDisagree bool `json:"clocks_disagree,omitempty"`
	Sealed
}

// Bill reads a bill. If there is none, the error's rule is trade.RuleNotFound.
func (c *Client) Bill(ctx context.Context, read Read, id string) (*Bill, error) {
	return readOpened(ctx, c, read, trade.KindBill, id, func(id string) (*Bill, error) { return c.savedBill(ctx, read, id) }, openBill)
}

// savedBill is Bill as the ledger has it, by the ledger's id.
func (c *Client) savedBill(ctx context.Context, read Read, id string) (*Bill, error) {
	return withLapses(ctx, c, read, func(l *lapses) (*Bill, error) {
		bill, at, err := getDocument(ctx, c, read, trade.KindBill, id, trade.DecodeBill)
		if err != nil {
			return nil, err
		}
		l.now = at.Time
		return &Bill{at.Position, bill, l.offer(&bill.Offer), l.disagreeOnOffer(&bill.Offer), Sealed{}}, nil
	})
}

// CheckBill returns the bill as which a file was issued, given the receipt of that issue, and the file's own state. That is
// the bill's, or void if the number has been issued again. CheckTitle says what they are worth. A file that only holds
// the bill's document, as an issuance request does, has no state of its own, and is a wrong call.
func (c *Client) CheckBill(ctx context.Context, read Read, file *document.Document, issue *receipt.Receipt) (bill *Bill, state trade.BillState, err error) {
	issued, err := c.matchIssue(file, issue)
	if err != nil {
		return nil, 0, err
	} else if issued.document != file {
		return nil, 0, errorf(WrongCall, string(dossier.Wrapped), "the file is not the bill: %v", dossier.ErrOnlyInside)
	}
	return c.billOf(ctx, read, issued)
}

// provedIssue is the issue of a bill, with the document that it commits to.
type provedIssue struct {
	trade.Event
	position uint64
	document *document.Document // a caller's file, or the transport document in it
}

func (c *Client) matchIssue(file *document.Document, issue *receipt.Receipt) (*provedIssue, error) {
	proved, err := c.verifier.Trust().Verify(issue)
	if err != nil {
		return nil, errorf(Refused, "invalid", "the receipt is not valid: %v", err)
	}
	if op := proved.Write.Op; op != trade.OpIssueBill && op != trade.OpReplace {
		return nil, errorf(WrongCall, "not-compared", "the receipt is valid, but is not for the issue of a bill")
	}
	event, matched, err := file.MatchIssue(proved.Write, issue.Salt)
	if errors.Is(err, document.ErrNotCompared) {
		return nil, errorf(WrongCall, "not-compared", "%v", err)
	} else if matched == nil {
		return nil, errorf(Refused, "invalid", "%v", err)
	}
	return &provedIssue{event, proved.Position, matched}, nil
}

// billOf reads the bill of an issue, and returns it with the state of that issue's document.
func (c *Client) billOf(ctx context.Context, read Read, issued *provedIssue) (bill *Bill, state trade.BillState, err error) {
	read.MinPosition = max(read.MinPosition, issued.position)
	if bill, err = c.Bill(ctx, read, issued.Document); err != nil {
		return nil, 0, err
	}
	if bill.Commitment != issued.Commitment {
		return bill, trade.Void, nil // its number has been issued again
	}
	return bill, bill.State, nil
}

// IssueBill issues a bill, also under the number of one that is void. Repeating it, from any client of the
// member, returns the first receipt while the bill is not void. With AtVersion, which is 0 for a new number,
// its answer stands for ever, and it saves a read.
func (c *Client) IssueBill(ctx context.Context, bill NewBill, options ...Option) (*Done, error) {
	return c.Do(ctx, bill.Action(), options...)
}

func (s actionSaver) fillBillEvent(ctx context.Context, a *Action, e *trade.Event) error {
	if e.Offer.Endorse && a.PossessionOnly {
		return errorf(WrongCall, trade.RuleMalformed, "an offer either endorses its bill, or passes possession only")
	}
	lacksParty := lacksFromBill(e)
	mayStrand := !a.PossessionOnly && (e.Op == trade.OpTake || e.Op == trade.OpOffer && !e.Offer.Endorse)
	if a.HasVersion && !lacksParty && !mayStrand {
		return nil
	}
	bill, err := s.ledger.Bill(ctx, Read{}, e.Document)
	if err != nil {
		return unread(a, err)
	}
	if err := s.checkConsent(ctx, a, e, &bill.History); err != nil {
		return err
	}
	if err = s.buildOn(ctx, a, e, &bill.History, bill.Position); err == nil && mayStrand {
		err = s.checkTitlePasses(e, bill)
	}
	if err != nil || !lacksParty {
		return err
	}
	asked := *e
	if takeFromBill(e, &bill.Bill); e.Version == bill.Version {
		if err := s.fitVersion(ctx, e); err != nil {
			return err
		}
		return s.checkPaymentsStay(a, e, bill)
	}
	return s.timeline.ifRepeated(ctx, e, &bill.History, func(first trade.Event) {
		e.Surrenderer, e.Outcome = cmp.Or(asked.Surrenderer, first.Surrenderer), cmp.Or(asked.Outcome, first.Outcome)
		e.Holder, e.Endorsee, e.Named = first.Holder, first.Endorsee, first.Named
	})
}

// lacksFromBill tells whether an event leaves out something that its bill must supply.
func lacksFromBill(e *trade.Event) bool {
	switch e.Op {
	case trade.OpAcceptSurrender:
		return e.Surrenderer == "" || e.Outcome == 0
	case trade.OpRejectSurrender:
		return e.Surrenderer == ""
	case trade.OpTake, trade.OpPaid, trade.OpReturn:
		return e.Holder.IsZero()
	}
	return false
}

func takeFromBill(e *trade.Event, bill *trade.Bill) {
	switch e.Op {
	case trade.OpAcceptSurrender:
		if e.Surrenderer = cmp.Or(e.Surrenderer, bill.Holder.Member); e.Version == bill.Version {
			e.Outcome = cmp.Or(e.Outcome, bill.State.OnceAccepted())
		}
	case trade.OpRejectSurrender:
		e.Surrenderer = bill.Holder.Member
	case trade.OpReturn:
		e.Holder, e.Endorsee, e.Named = bill.ReturnTo.Holder, bill.ReturnTo.Endorsee, bill.ReturnTo.Named
	default:
		if e.Op == trade.OpPaid || !bill.Offer.AgainstPayment {
			e.Holder = cmp.Or(bill.Offer.To, bill.Holder) // With no offer, any party lets the rules say so.
		}
	}
}

// Transfer gives a bill to a new holder.
func (c *Client) Transfer(ctx context.Context, id string, to trade.Party, options ...Option) (*Done, error) {
	return c.Do(ctx, Action{Event: trade.Event{Op: trade.OpTransfer, Document: id, Holder: to}}, options...)
}

var errEndorseeOrBlank = errors.New("an endorsement either names its endorsee, or is made InBlank")

// InBlank makes an endorsement to bearer. An endorsee that was merely left out does not.
func InBlank() Option { return func(a *Action) { a.Blank = true } }

// Endorse endorses a to-order bill, and may transfer it too.
func (c *Client) Endorse(ctx context.Context, id string, e trade.Endorsement, options ...Option) (*Done, error) {
	return c.Do(ctx, Action{Event: trade.Event{Op: trade.OpEndorse, Document: id, Endorsee: e.Endorsee, Named: e.Named, Holder: e.Holder}}, options...)
}

// Pledge pledges a bill to this bank, which holds it.
func (c *Client) Pledge(ctx context.Context, id string, options ...Option) (*Done, error) {
	return c.doEvent(ctx, trade.OpPledge, id, options)
}

// Release ends a pledge and, unless to is nobody, transfers the bill.
func (c *Client) Release(ctx context.Context, id string, to trade.Party, options ...Option) (*Done, error) {
	return c.Do(ctx, Action{Event: trade.Event{Op: trade.OpRelease, Document: id, Holder: to}}, options...)
}

// Surrender hands a bill back to its carrier, for delivery or for amendment.
func (c *Client) Surrender(ctx context.Context, id string, forAmendment bool, options ...Option) (*Done, error) {
	return c.Do(ctx, Action{Event: trade.Event{Op: trade.OpSurrender, Document: id, ForAmendment: forAmendment}}, options...)
}

// SurrenderForPaper hands a bill back to its carrier, for a paper bill to take its place.
func (c *Client) SurrenderForPaper(ctx context.Context, id string, options ...Option) (*Done, error) {
	return c.doEvent(ctx, trade.OpSurrenderForPaper, id, options)
}

// AcceptSurrender makes a surrendered bill accomplished, void or on paper. To make one void that has been paid for takes KeepsNumber.
func (c *Client) AcceptSurrender(ctx context.Context, id string, options ...Option) (*Done, error) {
	return c.doEvent(ctx, trade.OpAcceptSurrender, id, options)
}

// RejectSurrender makes a surrendered bill active again.
func (c *Client) RejectSurrender(ctx context.Context, id string, options ...Option) (*Done, error) {
	return c.doEvent(ctx, trade.OpRejectSurrender, id, options)
}

// NoteBill anchors a file in a bill's history.
func (c *Client) NoteBill(ctx context.Context, id string, file *document.Document, options ...Option) (*Done, error) {
	return c.Do(ctx, Action{Event: trade.Event{Op: trade.OpNoteBill, Document: id}, File: file}, options...)
}
