package client

import (
	"context"
	"errors"
	"testing"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/trade"
)

// filingLedger denies an event once, and takes its filing.
type filingLedger struct {
	actionLedger
	denial          *Error
	savedMeanwhile  bool
	writes, filings int
}

func (l *filingLedger) Write(_ context.Context, w entry.Write) (*Saved, error) {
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
	saved, err := actionSaver{ledger: l, profile: &Profile{Name: "bank1"}}.writeEvent(context.Background(), &e, e.Write())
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
