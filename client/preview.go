package client

import (
	"bytes"
	"context"
	"errors"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/rules"
	"tidewater.example/tidewater/trade"
)

// Preview is what an action would do to the ledger as it is at Position. It is no promise, since another write may come first.
type Preview struct {
	Position      uint64      `json:"position"`
	Name          string      `json:"event"` // such as bill.transfer; of an approval, that of the write which it saves
	Description   string      `json:"description"`
	Details       trade.Event `json:"details"`
	NeedsApproval bool        `json:"needs_approval"` // it would be filed, and have its effects only once a second key approves it
	Duplicate     bool        `json:"duplicate"`      // it is saved already, so it would only fetch the receipt
	Effects       []Effect    `json:"effects"`
	Sealed
}

// Effect is a bill, credit, drawing or instruction that a write changes. Before is nil if the write creates it.
type Effect struct {
	Before *Item `json:"before,omitempty"`
	After  Item  `json:"after"`
}

// unsentError ends an action at the write that would be saved or filed.
type unsentError struct{ preview *Preview }

func (*unsentError) Error() string { return "a preview sends nothing" }

// Preview fills in an action as Do would, and runs the nodes' own rules on it, here. It signs and sends nothing. If the rules
// would not save or file the write, the error is the one that Do would give. It leaves out the leader's search for the
// faults of version 1, which reads old entries.
func (c *Client) Preview(ctx context.Context, a Action, options ...Option) (*Preview, error) {
	previewer := c.on(errand{previews: true, forApproval: a.ForApproval && trade.KindOf(a.Op) != trade.KindInstruction})
	a.ForApproval = false // so that the rules see the event, and not its filing
	_, err := previewer.Do(ctx, a, options...)
	unsent, ok := errors.AsType[*unsentError](err)
	if !ok {
		return nil, errors.Unwrap(err)
	}
	return c.sealer().openPreview(ctx, unsent.preview)
}

// foretell is Write in a preview. It gives a denial as a node would, so that the action goes on from it as it does in earnest.
func (c *Client) foretell(ctx context.Context, write entry.Write) error {
	if err := c.checkWrite(&submission{ctx: ctx}, false, len(write.Body())); err != nil {
		return err
	}
	event, err := trade.ParseEvent(write)
	if err != nil {
		return errorf(Refused, trade.RuleMalformed, "%v", err)
	}
	run, err := dryRunOf(ctx, c, write, c.errand.forApproval)
	if hasRule(err, RuleForbidden) && write.Op == trade.OpPutRecord {
		if own, unread := c.ownMember(ctx); unread == nil && own.Left { // Without the row, a refusal cannot be told from a repeat.
			return errorf(WrongCall, trade.RuleMemberLeft, "%s has left, so it can neither write nor preview a record; a write that was saved before still gives its receipt", own.Name)
		}
	}
	if err != nil {
		return err
	}
	unapproved := event // No words may say that a key has approved the write until that is saved.
	unapproved.Approval = nil
	p := &Preview{Position: run.position, Name: trade.EventName(write.Op), Description: trade.Describe(unapproved.Write()), Details: event, NeedsApproval: run.needsApproval, Effects: []Effect{}}
	if earlier, used := errors.AsType[rules.Earlier](run.verdict); used {
		p.Duplicate, err = true, p.checkRepeats(ctx, c, earlier)
	} else if denial, denied := errors.AsType[*rules.Denial](run.verdict); denied {
		err = p.denied(denial)
	} else if err = run.verdict; err == nil {
		p.Effects, err = run.effects()
	}
	if err != nil {
		return err
	}
	return &unsentError{p}
}

func (p *Preview) denied(denial *rules.Denial) *Error {
	e := &Error{Result: NotNow, Rule: denial.Rule, Reason: denial.Reason, Position: p.Position}
	if denial.Final {
		e.Result = Refused
	}
	return e
}

// checkRepeats requires that the entry which has used the write's version or reference is this same write.
func (p *Preview) checkRepeats(ctx context.Context, c *Client, earlier rules.Earlier) error {
	// A member that has left gets another's entry only by naming its document.
	first, _, err := c.provedEvent(ctx, protocol.Receipt{Position: earlier.Position, Document: trade.Key(trade.KindOf(p.Details.Op), p.Details.Document)})
	if err != nil {
		return err
	}
	ours, theirs := p.Details.Approval, first.Details.Approval
	if first.Member == c.profile.Name && bytes.Equal(first.Details.FiledBody(), p.Details.FiledBody()) && (ours == nil || theirs != nil && theirs.Version == ours.Version) {
		p.Details.Approval = theirs
		p.Description = trade.Describe(p.Details.Write())
		return nil
	}
	return p.denied(rules.Refuse(trade.RuleConflict, "another write has used this version or reference: at position %d, %s wrote to %s", first.Position, first.Member, first.Description))
}

// isSaved tells whether a proved entry is this very event, with or without an approval. It signs nothing.
func (c *Client) isSaved(ctx context.Context, e *trade.Event) (bool, error) {
	run, err := dryRunOf(ctx, c, e.Write(), false)
	if err != nil {
		return false, err
	}
	earlier, used := errors.AsType[rules.Earlier](run.verdict)
	if !used {
		return false, nil
	}
	if err = (&Preview{Details: *e}).checkRepeats(ctx, c, earlier); endedBy(err, trade.RuleConflict) {
		return false, nil
	}
	return err == nil, err
}
