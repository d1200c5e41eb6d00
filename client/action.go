package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"slices"

	"tidewater.example/tidewater/document"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/receipt"
	"tidewater.example/tidewater/trade"
)

// Action is an event of a bill, credit or record, with gaps for the client to fill:
//
//   - Numbers are normalized. The Document of an issue is the number alone, or empty to take File's.
//   - Unless HasVersion or Ref is set, the client reads the present version, or draws a reference.
//   - File gives the Commitment.
//   - The version that it names gives the Surrenderer, the Holder to which an offer passes the bill, and an amendment's Cap and Expiry if they are 0.
//   - The state gives the Bills of an honour or withdrawal, and the version of a presented bill if it is 0.
//   - The state gives the Claim of a certificate, if it is the zero one.
//   - An empty Drawing is a new number for a presentation, and otherwise the one drawing that fits.
//
// If the member demands a second key's approval of the event, the client files it, and the error's rule is
// RuleAwaitingApproval. Once it is approved, the same action gives the receipt.
//
// An action that names its version or reference can be sent again at any time: if it was saved or refused,
// that answer stands. One that names neither is a new write each time, and ActionError.Again repeats it.
type Action struct {
	trade.Event
	HasVersion bool
	File       *document.Document
	Amount     Amount       // of an amendment, in place of its Cap
	Expected   *trade.Share // an event of a drawing is refused unless the drawing is for this share
	// ForApproval files the event, whether or not the member demands approval. The event itself is then never signed by this key alone.
	ForApproval bool

	memory versionMemory
	Blank  bool // an issue to bearer, as in NewBill
}

// Done is an action that has been saved.
type Done struct {
	*Saved
	Event trade.Event // with every gap filled
	Void  bool        // an issue that had been saved before, and whose bill has been voided since
	Late  bool        // an event of a drawing that was presented after its credit's expiry
	// File is what the event commits to: the action's, or the transport document inside an issuance request.
	File *document.Document
	salt []byte
}

// Receipt returns the action's receipt. If the action had a File, the receipt holds its salt, which no
// node has: give it only to those who may see the file.
func (d *Done) Receipt() *receipt.Receipt {
	r := d.Saved.Receipt()
	r.Salt = d.salt
	return r
}

// ActionError is the failure of an action. It wraps an *Error.
type ActionError struct {
	Err error
	// Again is the action with what the client had picked for it. Doing that cannot save it twice,
	// nor save what was refused.
	Again Action
}

func (e *ActionError) Error() string { return e.Err.Error() }

// Unwrap returns the cause.
func (e *ActionError) Unwrap() error { return e.Err }

var (
	errBothBases = errors.New("a write names a version or a reference, not both")
	errNoFile    = errors.New("an issue, amendment or note needs its document")
)

func hasRule(err error, rule string) bool {
	e, ok := errors.AsType[*Error](err)
	return ok && e.Rule == rule
}

// endedBy is hasRule for a rule that shows a fact, such as that a key is revoked. It takes a refusal, which is checked, or
// the client's own finding. "Not now" and "unknown" are one node's word, under whatever rule that node names.
func endedBy(err error, rule string) bool {
	return hasRule(err, rule) && (ResultOf(err) == Refused || ResultOf(err) == WrongCall)
}

// An Option says what an action builds on.
type Option func(*Action)

// AtVersion makes an action apply only to that version of its document.
func AtVersion(version uint64) Option {
	return func(a *Action) { a.Version, a.HasVersion = version, true }
}

// WithRef gives an action a reference, which its member can use only once.
func WithRef(ref string) Option { return func(a *Action) { a.Ref = ref } }

// InNameOf makes an event of a bill or credit one of a member that has left, whose successor this member is.
func InNameOf(leaver string) Option { return func(a *Action) { a.For = leaver } }

// actor returns the member in whose name an event acts.
func (c *Client) actor(e *trade.Event) string { return cmp.Or(e.For, c.profile.Name) }

// ForShare makes an event of a drawing, such as an honour, apply only if the drawing is for that share.
// document.ShareOf gives the share of an amount.
func ForShare(share trade.Share) Option { return func(a *Action) { a.Expected = &share } }

// Do saves an action, and returns once it has verified the receipt. The error is an *ActionError. The
// methods that are named after events, such as Transfer, are short for it.
func (c *Client) Do(ctx context.Context, a Action, options ...Option) (*Done, error) {
	for _, option := range options {
		option(&a)
	}
	a.Bills = slices.Clone(a.Bills)
	done, err := c.do(context.WithValue(ctx, forWrite{}, true), &a)
	if err != nil {
		return nil, &ActionError{Err: err, Again: a}
	}
	return done, nil
}

// forWrite marks the context of the reads that prepare a write. Any node may answer those, whatever
// Options.Node says: a write needs a majority, and must not also need one particular node.
type forWrite struct{}

func (c *Client) do(ctx context.Context, a *Action) (*Done, error) {
	id, err := c.normalize(a)
	if err == nil {
		return c.doNormalized(ctx, a, id)
	}
	if errors.Is(err, ErrUnfit) { // The objection stands, unless this very write may be saved already.
		if repeats, unknown := c.mayRepeatIssue(ctx, a, id); unknown != nil {
			return nil, unread(a, unknown)
		} else if repeats {
			if done, err := c.doNormalized(ctx, a, id); !endedBy(err, trade.RuleConflict) {
				return done, err
			}
		}
	}
	return nil, &Error{Result: Refused, Rule: trade.RuleMalformed, Reason: err.Error(), objection: err}
}

func (c *Client) doNormalized(ctx context.Context, a *Action, id string) (_ *Done, err error) {
	isNew := a.Ref == "" && !a.HasVersion
	if isNew && trade.NamesRef(a.Op) {
		a.Ref = rand.Text()
	}
	done := &Done{Event: a.Event}
	e := &done.Event
	if e.Document = id; a.File != nil {
		if done.File, err = c.committedFile(ctx, a, id); err != nil {
			return nil, unread(a, err)
		}
		e.Commitment, done.salt = done.File.Commit(c.profile.SaltSecret, id)
	}
	switch e.Op {
	case trade.OpIssueBill:
		err = c.issueBill(ctx, a, done)
	case trade.OpPresent:
		if done.Saved, err = c.present(ctx, a, e, isNew); err == nil {
			err = c.findIfLate(ctx, done)
		}
	case trade.OpCertify:
		done.Saved, err = c.certify(ctx, a, e)
	case trade.OpApprove, trade.OpCancelInstruction, trade.OpFileInstruction:
		err = c.actOnInstruction(ctx, a, done)
	default:
		guessed := trade.ActsOnDrawing(e.Op) && !isNew && e.Drawing == ""
		if err = notYet(c.fill(ctx, a, done, isNew)); err == nil {
			done.Saved, err = c.send(ctx, a, e)
		}
		if guessed {
			err = unsettled(a, err)
		}
	}
	return done, err
}

// send writes e, after noting in a what has been picked.
func (c *Client) send(ctx context.Context, a *Action, e *trade.Event) (*Saved, error) {
	a.Ref, a.Version, a.HasVersion, a.Drawing = e.Ref, e.Version, e.Ref == "", e.Drawing
	write := e.Write()
	if _, err := trade.ParseEvent(write); err != nil {
		return nil, errorf(Refused, trade.RuleMalformed, "%v", err)
	}
	if a.ForApproval {
		return c.followInstruction(ctx, e, true)
	}
	return c.writeEvent(ctx, e, write)
}

// fill completes an event from the state. One that is not new may have been saved already.
func (c *Client) fill(ctx context.Context, a *Action, done *Done, isNew bool) error {
	switch e := &done.Event; {
	case trade.ActsOnDrawing(e.Op):
		return c.fillDrawing(ctx, a, done, isNew)
	case e.Op == trade.OpIssueCredit, e.Ref != "", e.Op == trade.OpPutRecord:
		return nil
	case trade.KindOf(e.Op) == trade.KindBill:
		return c.fillBillEvent(ctx, a, e)
	default:
		return c.fillCreditEvent(ctx, a, e)
	}
}

// notYet softens a read's "not found" for a write, since the document or drawing may come later.
func notYet(err error) error {
	if hasRule(err, trade.RuleNotFound) {
		return softened(err)
	}
	return err
}

// normalize gives each number in an action its one spelling, and returns the id of its document.
func (c *Client) normalize(a *Action) (id string, err error) {
	switch {
	case a.Ref != "" && a.HasVersion:
		return "", errBothBases
	case a.File == nil && a.Commitment == trade.Commitment{} && trade.NeedsCommitment(a.Op):
		return "", errNoFile
	}
	if a.Op == trade.OpOffer && a.LapseMillis == 0 {
		LapsingAfter(DefaultOfferTime)(a)
	}
	if a.Amount != (Amount{}) {
		if a.Cap, err = a.Amount.Cap(); err != nil {
			return "", err
		}
	}
	if a.Drawing != "" {
		if a.Drawing, err = trade.NormalizeNumber(a.Drawing); err != nil {
			return "", err
		}
	}
	for i := range a.Bills {
		if a.Bills[i].ID, err = trade.NormalizeID(a.Bills[i].ID); err != nil {
			return "", err
		}
	}
	if a.Op == trade.OpIssueBill || a.Op == trade.OpIssueCredit {
		return c.issueID(a)
	}
	return normalizeID(trade.KindOf(a.Op), a.Document)
}

func normalizeID(kind trade.Kind, id string) (string, error) {
	if kind == trade.KindRecord {
		return id, trade.CheckRecordKey(id)
	}
	return trade.NormalizeID(id)
}

// issueID returns the id under which this member issues a document.
func (c *Client) issueID(a *Action) (string, error) {
	switch {
	case a.Op == trade.OpIssueBill:
		return c.completeIssue(a)
	case a.Document == "":
		return "", ErrNoNumber
	}
	return trade.ID(c.actor(&a.Event), a.Document)
}

// getDocument reads and decodes the row of a document that must exist.
func getDocument[T any](ctx context.Context, c *Client, read Read, kind trade.Kind, id string, decode func(string, []byte) (T, error), moreKeys ...[]byte) (state T, at *Values, err error) {
	if id, err = normalizeID(kind, id); err != nil {
		return state, nil, errorf(Refused, trade.RuleMalformed, "%v", err)
	}
	if at, err = c.Get(ctx, read, append([][]byte{trade.Key(kind, id)}, moreKeys...)...); err != nil {
		return state, nil, err
	}
	if at.Values[0] == nil {
		return state, nil, notFound(kind, id, at.Position)
	}
	state, err = decode(id, at.Values[0])
	return state, at, badRow(err)
}

func notFound(kind trade.Kind, id string, position uint64) error {
	e := errorf(Refused, trade.RuleNotFound, "there is no %v %q as of position %d", kind, id, position)
	e.Position = position
	return e
}

func badRow(err error) error {
	if err == nil {
		return nil
	}
	return errorf(NotNow, "bad-answer", "a node's answer makes no sense to this release: %v", err)
}

func (c *Client) doEvent(ctx context.Context, op entry.Op, id string, options []Option) (*Done, error) {
	return c.Do(ctx, Action{Event: trade.Event{Op: op, Document: id}}, options...)
}
