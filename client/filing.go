package client

import (
	"context"
	"errors"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/trade"
)

// writeEvent is Write under a member's controls. It files a write that needs approval, and finds the receipt of one that
// has had it. It then notes the approval in e.
func (s actionSaver) writeEvent(ctx context.Context, e *trade.Event, write entry.Write) (*Saved, error) {
	saved, err := s.ledger.Write(ctx, write)
	switch {
	case hasRule(err, trade.RuleOtherApproval):
		return s.fetchApproved(ctx, e)
	case hasRule(err, trade.RuleNeedsApproval) && judgedNotNow(err):
		return s.file(ctx, e)
	}
	return saved, err
}

// file files a write, and answers by its instruction.
func (s actionSaver) file(ctx context.Context, e *trade.Event) (*Saved, error) {
	if e.Approval = nil; s.beforeFiling != nil {
		if err := s.beforeFiling(ctx, *e); err != nil {
			return nil, err
		}
	}
	if s.callersCheck != nil {
		err := s.callersCheck(Unshown(ctx), trade.InstructionID(s.profile.Name, e.FiledBody()))
		if cause, ok := errors.AsType[*Error](err); ok && cause.Rule == RuleForbidden && cause.Result != Unknown {
			return nil, s.keys.errand.weigh(cause) // Its reads have prepared this write too.
		} else if err != nil {
			return nil, err
		}
	}
	if _, err := s.ledger.Write(ctx, trade.FileInstruction(s.profile.Name, 0, e.Write())); err != nil {
		return nil, err
	}
	in, err := s.instructionOf(ctx, e)
	if err != nil {
		return nil, err
	}
	if in.State == trade.InstructionApproved {
		return s.writeAsEnded(ctx, e, in)
	}
	// "Not now" says that the write was unsaved at that position, and one key may have saved it just before the filing.
	if found, err := s.ledger.isSaved(ctx, e); err != nil {
		return nil, errorf(Unknown, RuleNoAnswer, "the write is filed, but its document could not be read: %v", err)
	} else if found {
		return s.fetchReceipt(ctx, e)
	}
	return nil, in.notApproved()
}

// fetchReceipt is for an event that is saved, with or without an approval.
func (s actionSaver) fetchReceipt(ctx context.Context, e *trade.Event) (*Saved, error) {
	saved, err := s.ledger.Write(ctx, e.Write())
	if hasRule(err, trade.RuleOtherApproval) {
		return s.fetchApproved(ctx, e)
	}
	return saved, err
}

// fetchApproved is for an event that is saved, but with another approval than e has. It corrects e.
func (s actionSaver) fetchApproved(ctx context.Context, e *trade.Event) (*Saved, error) {
	in, err := s.instructionOf(ctx, e)
	if err != nil {
		return nil, err
	}
	return s.writeAsEnded(ctx, e, in)
}

// writeAsEnded repeats a saved event with the approval that has ended its instruction, or with none.
func (s actionSaver) writeAsEnded(ctx context.Context, e *trade.Event, in *Instruction) (*Saved, error) {
	if e.Approval = nil; in.State == trade.InstructionApproved {
		e.Approval = &trade.Approval{FiledBy: in.FiledBy, ApprovedBy: in.EndedBy, Version: in.Version - 1}
	}
	return s.ledger.Write(ctx, e.Write())
}

func (s actionSaver) instructionOf(ctx context.Context, e *trade.Event) (*Instruction, error) {
	id := trade.InstructionID(s.profile.Name, e.FiledBody())
	in, err := s.ledger.Instruction(ctx, Read{}, id)
	if err != nil {
		return nil, errorf(Unknown, RuleNoAnswer, "the write is that of instruction %s, which could not be read: %v", id, err)
	}
	return in, nil
}

// notApproved is the answer to a write whose instruction is waiting or cancelled.
func (in *Instruction) notApproved() *Error {
	e := errorf(NotNow, RuleAwaitingApproval, "the write is filed as instruction %s, and is saved once a second key approves that", in.ID)
	if in.State == trade.InstructionCancelled {
		e = errorf(NotNow, RuleInstructionCancelled, "the write was filed as instruction %s, which key %d has cancelled; it is saved only if that is renewed and approved", in.ID, in.EndedBy)
	} else if in.FilerRevoked {
		e = errorf(NotNow, RuleAwaitingApproval, "key %d has filed the write as instruction %s, but %s", in.FiledBy, in.ID, in.Warning())
	}
	e.Position, e.Instruction, e.FilerRevoked = in.Position, in.ID, in.FilerRevoked
	return e
}
