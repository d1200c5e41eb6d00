package client

import (
	"context"
	"errors"
	"testing"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/trade"
)

// filingLedger denies an event once, and takes its filing.
type filingLedger struct {
	actionLedger
	call            *wholeCall
	denial          *Error
	savedMeanwhile  bool
	writes, filings int
}

func (l *filingLedger) Write(_ context.Context, w entry.Write) (saved *Saved, err error) {
	defer func() { l.call.note(saved, err) }()
	if l.writes++; l.writes == 1 {
		return nil, l.denial
	} else if w.Op == trade.OpFileInstruction {
		l.filings++
	}
	return &Saved{Position: 7}, nil
}

func (*filingLedger) Instruction(_ context.Context, _ Read, id string) (*Instruction, error) {
	return &Instruction{Position: 9, Instruction: trade.Instruction{ID: id, State: trade.InstructionWaiting}}, nil
}

func (l *filingLedger) isSaved(context.Context, *trade.Event) (bool, error) {
	return l.savedMeanwhile, nil
}

func (l *filingLedger) transfer() (*Saved, *Error) {
	e := trade.Event{Op: trade.OpTransfer, Document: "shipper1/B", Version: 1, Holder: trade.Party{Member: "bank2"}}
	saved, err := asOneCall(new(Client), func(c *Client) (*Saved, error) {
		l.call = c.errand.call
		return actionSaver{ledger: l, profile: &Profile{Name: "bank1"}}.writeEvent(context.Background(), &e, e.Write())
	})
	failure, _ := errors.AsType[*Error](err)
	return saved, failure
}

func TestAFilingTellsWhatMayHaveBecomeOfItsWrite(t *testing.T) {
	stray := filingLedger{denial: &Error{Result: NotNow, Rule: trade.RuleNeedsApproval, Position: 5, MayBeSaved: true, Until: 30_000}}
	if _, got := stray.transfer(); got.Rule != RuleAwaitingApproval || !got.MayBeSaved || got.Until != 30_000 {
		t.Errorf("with a copy unanswered, the answer is %+v", *got)
	}
	overtaken := filingLedger{denial: &Error{Result: NotNow, Rule: trade.RuleNeedsApproval, Position: 5}, savedMeanwhile: true}
	if saved, got := overtaken.transfer(); saved == nil {
		t.Errorf("a write that was saved before its filing gets %v", got)
	}
	unjudged := filingLedger{denial: &Error{Result: Unknown, Rule: trade.RuleNeedsApproval, MayBeSaved: true}}
	if _, got := unjudged.transfer(); got != unjudged.denial || unjudged.filings > 0 {
		t.Errorf("a write that no rule has judged gets %v, and %d filings", got, unjudged.filings)
	}
}

// A revoked key is told nothing, so the write may have been saved before.
func TestAKeyThatIsTurnedAwayBeforeAFilingLeavesTheResultUnknown(t *testing.T) {
	e, ledger := trade.Event{Op: trade.OpTransfer, Document: "shipper1/B", Version: 1}, new(filingLedger)
	s := actionSaver{ledger: ledger, keys: &actionKeys{Client: new(Client).preparing()}, profile: &Profile{Name: "bank1"}}
	s.callersCheck = func(ctx context.Context, _ string) error {
		if ctx.Value(unshown{}) == nil {
			t.Error("a full disk would stop the caller's reads")
		}
		return errorf(Refused, RuleForbidden, "no such key")
	}
	if _, err := s.file(t.Context(), &e); ResultOf(err) != Unknown || ledger.writes > 0 {
		t.Errorf("%v, after %d writes", err, ledger.writes)
	}
}

func TestNoStepOfACallHidesWhatAnEarlierOneMayHaveSaved(t *testing.T) {
	stray := &Error{Result: NotNow, Rule: trade.RuleNeedsApproval, Position: 5, MayBeSaved: true, Until: 30_000}
	unsent, refused := errorf(NotNow, RuleNoAnswer, "the write was never sent"), &Error{Result: Refused, Position: 6}
	for name, test := range map[string]struct {
		first, last error
		want        Result
		mayBeSaved  bool
	}{
		"a stray, and then no time":       {stray, unsent, Unknown, true},
		"a stray, and then a refusal":     {stray, refused, NotNow, true},
		"a stray, and then a wrong call":  {stray, errorf(WrongCall, ruleProfile, "no"), Unknown, true},
		"a stray, and then a full disk":   {stray, errors.New("no space"), Unknown, true},
		"a saved write, and then no time": {nil, unsent, Unknown, true},
		"an approved one, and no time":    {&Error{Result: NotNow, Rule: trade.RuleOtherApproval, Position: 5}, unsent, Unknown, true},
		"a saved write, and a refusal":    {nil, refused, Refused, false},
		"a refusal, and then no time":     {refused, unsent, NotNow, false},
	} {
		_, err := asOneCall(new(Client), func(c *Client) (*Saved, error) {
			c.errand.call.note(new(Saved), test.first)
			return nil, test.last
		})
		if got, _ := errors.AsType[*Error](err); got.Result != test.want || got.MayBeSaved != test.mayBeSaved {
			t.Errorf("%s: %+v", name, *got)
		}
	}
}

// A rotation revokes the old key first if it is told that the member has too many.
func TestNobodyActsOnTheRuleOfAnUnknownResult(t *testing.T) {
	if hasRule(errorf(Unknown, governance.RuleKeyCount, "gave up waiting"), governance.RuleKeyCount) {
		t.Error("a call that ran out of time counts as denied")
	}
}
