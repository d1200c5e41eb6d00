package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"

	"tidewater.example/tidewater/document"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/trade"
)

// actionSaver fills in what an Action leaves out, and writes it. Its methods for each kind of event are in the file of that kind.
// It knows nothing of nodes, retries or receipts.
type actionSaver struct {
	ledger   actionLedger
	keys     *actionKeys // which is the ledger too
	timeline timelineReader
	profile  *Profile
	disk     profileDisk
	// beforeFiling, if set, may keep an event from being filed as an instruction.
	beforeFiling func(context.Context, trade.Event) error
	// callersCheck is the action's BeforeFiling.
	callersCheck func(context.Context, string) error
}

// actionLedger is all that an actionSaver asks of the client.
type actionLedger interface {
	Bill(ctx context.Context, read Read, id string) (*Bill, error)
	Credit(ctx context.Context, read Read, id string) (*Credit, error)
	Drawings(ctx context.Context, read Read, credit, after string, limit int) (*DrawingPage, error)
	Genesis() *governance.Genesis
	Get(ctx context.Context, read Read, keys ...[]byte) (*Values, error)
	Instruction(ctx context.Context, read Read, id string) (*Instruction, error)
	Roster(ctx context.Context, read Read) (*governance.Roster, error)
	Write(ctx context.Context, write entry.Write) (*Saved, error)
	isSaved(ctx context.Context, e *trade.Event) (bool, error)
	mayHaveOldFilings(ctx context.Context) bool
	referredTo(ctx context.Context, row []byte) (*Event, error)
	SavedUnder(ctx context.Context, ref string) (*Event, error)
}

func (c *Client) actions() actionSaver {
	keys := &actionKeys{Client: c, sealer: c.sealer()}
	return actionSaver{ledger: keys, keys: keys, timeline: c.timeline(), profile: c.profile, disk: c.disk}
}

func (s actionSaver) do(ctx context.Context, a *Action) (*Done, error) {
	s.callersCheck = a.BeforeFiling
	id, unfit := s.normalize(a)
	if unfit != nil && !errors.Is(unfit, ErrUnfit) {
		return nil, refusedFor(unfit)
	}
	return s.keys.through(ctx, a, id, func(a *Action, id string) (*Done, error) {
		if unfit == nil {
			return s.doNormalized(ctx, a, id)
		}
		// The objection stands, unless this very write may be saved already, or is filed.
		if repeats, unknown := s.mayRepeatIssue(ctx, a, id); unknown != nil {
			return nil, unread(a, unknown)
		} else if repeats {
			if done, err := s.doNormalized(ctx, a, id); !endedBy(err, trade.RuleConflict) {
				return done, err
			}
		} else if filed := s.checkFiledIssue(ctx, a, id, unfit); filed != nil {
			return nil, unread(a, filed)
		}
		return nil, refusedFor(unfit)
	})
}

// refusedFor is the client's own refusal of an action.
func refusedFor(objection error) *Error {
	return &Error{Result: Refused, Rule: trade.RuleMalformed, Reason: objection.Error(), objection: objection}
}

func (s actionSaver) doNormalized(ctx context.Context, a *Action, id string) (_ *Done, err error) {
	isNew := a.Ref == "" && !a.HasVersion || a.drewRef
	if isNew && trade.NamesRef(a.Op) && !a.drewRef {
		a.Ref = rand.Text()
	}
	done := &Done{Event: a.Event}
	e := &done.Event
	if e.Document = id; a.File != nil && a.Op != trade.OpReplace {
		if done.File, err = s.committedFile(ctx, a, id); err != nil {
			return nil, unread(a, err)
		}
		e.Commitment, done.salt = done.File.Commit(s.profile.SaltSecret, id)
	}
	if !isNew && e.Ref != "" && e.For != "" {
		if err := s.checkInheritedRef(ctx, e); err != nil {
			return nil, err
		}
	}
	switch e.Op {
	case trade.OpIssueBill:
		err = s.issueBill(ctx, a, done)
	case trade.OpPresent:
		if done.Saved, err = s.present(ctx, a, e, isNew); err == nil {
			err = s.findIfLate(ctx, done)
		}
	case trade.OpCertify:
		done.Saved, err = s.certify(ctx, a, e, isNew)
	case trade.OpApprove, trade.OpCancelInstruction, trade.OpFileInstruction:
		err = s.actOnInstruction(ctx, a, done)
	default:
		guessed := trade.ActsOnDrawing(e.Op) && !isNew && e.Drawing == ""
		if err = s.fillAndSend(ctx, a, done, isNew); guessed {
			err = unsettled(a, err)
		}
	}
	return done, err
}

// send writes e, after noting in a what has been picked.
func (s actionSaver) send(ctx context.Context, a *Action, e *trade.Event) (*Saved, error) {
	a.Ref, a.Version, a.HasVersion, a.Drawing = e.Ref, e.Version, e.Ref == "", e.Drawing
	if e.Version != 0 { // Only a first issue has one.
		e.Label = trade.Label{}
	}
	write := e.Write()
	if _, err := trade.ParseEvent(write); err != nil {
		return nil, errorf(Refused, trade.RuleMalformed, "%v", err)
	}
	if a.OriginalFrom != nil {
		if err := s.checkOriginal(ctx, a.OriginalFrom, e); err != nil {
			return nil, err
		}
	}
	if err := s.keys.checkEarlierSeeds(ctx, e, a.ForApproval); err != nil {
		return nil, err
	}
	if a.ForApproval {
		return s.onlyFile(ctx, a, e)
	}
	return s.writeEvent(ctx, e, write)
}

// onlyFile files an event, unless that is saved already. The rules would take the filing, and leave a needless instruction.
func (s actionSaver) onlyFile(ctx context.Context, a *Action, e *trade.Event) (*Saved, error) {
	if found, err := s.ledger.isSaved(ctx, e); err != nil {
		return nil, unread(a, err)
	} else if !found {
		return s.file(ctx, e)
	}
	return s.fetchReceipt(ctx, e)
}

// fill completes an event from the state. One that is not new may have been saved already.
func (s actionSaver) fill(ctx context.Context, a *Action, done *Done, isNew bool) error {
	switch e := &done.Event; {
	case trade.ActsOnDrawing(e.Op):
		return s.fillDrawing(ctx, a, done, isNew)
	case e.Op == trade.OpReplace:
		return s.fillReplacement(ctx, a, done)
	case e.Op == trade.OpIssueCredit:
		return s.fillCreditIssue(ctx, a, e)
	case e.Ref != "", e.Op == trade.OpPutRecord:
		return nil
	case trade.KindOf(e.Op) == trade.KindBill:
		return s.fillBillEvent(ctx, a, e)
	default:
		return s.fillCreditEvent(ctx, a, e)
	}
}

// normalize gives each number in an action its one spelling, and returns the id of its document.
func (s actionSaver) normalize(a *Action) (id string, err error) {
	switch {
	case a.Ref != "" && a.HasVersion:
		return "", errBothBases
	case a.File == nil && a.Commitment == trade.Commitment{} && trade.NeedsCommitment(a.Op) && a.GrantTo == "":
		return "", errNoFile
	case a.File != nil && a.File.Parts != nil && a.Op != trade.OpPresent && a.Op != trade.OpApprove && a.Op != trade.OpReplace:
		return "", document.ErrSeveral
	case a.Op == trade.OpEndorse && a.Endorsee.IsZero() != a.Blank:
		return "", errEndorseeOrBlank
	}
	if a.Op == trade.OpOffer && a.LapseMillis == 0 {
		LapsingAfter(DefaultOfferTime)(a)
	}
	if a.Amount != (Amount{}) {
		if a.Cap, err = a.Amount.CapFor(a.File); err != nil {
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
	if a.Op == trade.OpIssueBill {
		return s.completeIssue(a)
	}
	if a.Op == trade.OpIssueCredit {
		return s.creditID(a)
	}
	return normalizeID(trade.KindOf(a.Op), a.Document)
}

// actor returns the member in whose name an event acts.
func (s actionSaver) actor(e *trade.Event) string { return cmp.Or(e.For, s.profile.Name) }
