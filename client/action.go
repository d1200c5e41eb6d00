package client

import (
	"context"
	"crypto/rand"
	"errors"
	"slices"

	"tidewater.example/tidewater/document"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/receipt"
	"tidewater.example/tidewater/trade"
)

// Action is an event of a bill, credit or record, with blanks for the client to fill:
//
//   - Numbers are normalized. The Document of an issue is the number alone, or empty to take File's.
//   - Unless HasVersion or Ref is set, the client reads the present version, or draws a reference.
//   - File gives the Commitment. An MT700 or MT707 also gives a credit's Expiry and Cap, and refuses others.
//   - The version that it names gives the Surrenderer, the Outcome, the parties of a return, the Holder to which an offer passes the bill, and an amendment's Cap and Expiry if they are 0.
//   - The state gives the Bills of an event of a drawing, the Payees, and the version of a presented or merged bill if it is 0.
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
	NewBills   []NewBill    // of a replacement: the terms for each of File.Files, whose own File is not read
	// OriginalFrom is the MT700, if any, that gave the original amount behind Amount, Share or Expected.
	OriginalFrom *document.Document
	// ForApproval files the event, whether or not the member demands approval. This key alone then never saves it.
	ForApproval bool
	// BeforeFiling, if set, gets the id under which the event is about to be filed, also at a repeat. Its error stops the filing.
	// Its context is one that Unshown has made.
	BeforeFiling func(ctx context.Context, instruction string) error

	memory versionMemory
	Blank  bool // an issue or an endorsement to bearer; see InBlank
	// PossessionOnly lets an offer be made, or taken, though its recipient does not get the title.
	PossessionOnly bool
	// KeepsNumber lets a bill that has been paid for be made void: it will be issued again only under its own number.
	KeepsNumber bool
	// EvenIfUnreadable is as the option of that name says.
	EvenIfUnreadable bool
	// GrantTo makes a note one that gives a sealed document's key to a member; see Client.Grant.
	GrantTo string

	drewRef bool // the client has picked Ref in this very call
}

// Done is an action that has been saved.
type Done struct {
	*Saved
	Event trade.Event // with every blank filled; of a sealed document, as it has been opened
	Sealed
	Void bool // an issue that had been saved before, and whose bill has been voided or replaced since
	Late bool // an event of a drawing that was presented after its credit's expiry
	// File is what the event commits to: the action's, or the transport document inside an issuance request.
	File *document.Document
	// Issues has, for a replacement that came with its files, each new bill as if it had been issued alone. Their receipts hold the salts.
	Issues []*Done
	salt   []byte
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

// hasRule tells whether a call was denied under a rule. The rule of an unknown result only says what held the call up,
// unless it is RuleLostEntry, which two nodes have said of that very write, or all its doubt comes from a forbidden key.
func hasRule(err error, rule string) bool {
	e, ok := errors.AsType[*Error](err)
	return ok && e.Rule == rule && (e.Result != Unknown || rule == RuleLostEntry || e.isOnlyDoubted())
}

// endedBy is hasRule for a rule that shows a fact, such as that a key is revoked. It takes a refusal, which is checked, or
// the client's own finding. "Not now" is one node's word, under whatever rule that node names.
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
	done, err := asOneCall(c.preparing(), func(c *Client) (*Done, error) { return c.actions().do(ctx, &a) })
	if err != nil {
		if a.Ref == "" && !a.HasVersion && trade.NamesRef(a.Op) { // Nothing was sent, but the repeats must be one write.
			a.Ref = rand.Text()
		}
		return nil, &ActionError{Err: err, Again: a}
	}
	done.shareWithIssues()
	return done, nil
}

// notYet softens a read's "not found" for a write, since the document or drawing may come later.
func notYet(err error) error {
	if hasRule(err, trade.RuleNotFound) {
		return softened(err)
	}
	return err
}

func normalizeID(kind trade.Kind, id string) (string, error) {
	if kind == trade.KindRecord {
		return id, trade.CheckRecordKey(id)
	}
	return trade.NormalizeID(id)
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
