package client

import (
	"context"
	"errors"
	"fmt"

	"tidewater.example/tidewater/document"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/sealing"
	"tidewater.example/tidewater/trade"
)

// Instruction is a write that one of a member's keys has filed for a second key to approve, as of one position.
type Instruction struct {
	Position uint64 `json:"position"`
	trade.Instruction
	Name        string      `json:"event"` // such as bill.transfer
	Description string      `json:"description"`
	Details     trade.Event `json:"details"`
	BuildsOn    uint64      `json:"builds_on,omitempty"` // the version of its document, unless the write names a reference
	// FilerRevoked says that the instruction is waiting, but that the key which filed it has been revoked. Nobody can
	// approve it until a live key renews it. Client.Instruction and Client.Instructions set this.
	FilerRevoked bool `json:"filer_revoked,omitempty"`
	// GrantsTo is the member to which the write, a note, gives the key of its sealed document. The same two calls set this.
	GrantsTo string `json:"grants_to,omitempty"`
	Sealed          // of the write's document
}

// checkFiler needs a roster that is no newer than the instruction, which may have been approved before a later revocation.
func (in *Instruction) checkFiler(roster *governance.Roster) {
	filer, _ := roster.Key(trade.Issuer(in.ID), in.FiledBy)
	in.FilerRevoked = in.State == trade.InstructionWaiting && filer.Revoked
}

// Warning explains FilerRevoked in words. It is empty if that is not set.
func (in *Instruction) Warning() string {
	if !in.FilerRevoked {
		return ""
	}
	return fmt.Sprintf("it can no longer be approved, since key %d has been revoked: renew it under a live key, or cancel it", in.FiledBy)
}

func decodeInstruction(id string, row []byte) (*Instruction, error) {
	filed, err := trade.DecodeInstruction(id, row)
	if err != nil {
		return nil, err
	}
	if trade.InstructionID(trade.Issuer(id), filed.Body) != id { // so no node can show one write, and have another signed
		return nil, errors.New("the instruction's write does not match its id")
	}
	e, err := filed.Event()
	return &Instruction{Instruction: filed, Name: trade.EventName(e.Op), Description: trade.Describe(e.Write()), Details: e, BuildsOn: e.Version}, err
}

// Instruction reads an instruction. If there is none, the error's rule is trade.RuleNotFound.
func (c *Client) Instruction(ctx context.Context, read Read, id string) (*Instruction, error) {
	in, err := readOpened(ctx, c, read, trade.KindInstruction, id, func(id string) (*Instruction, error) { return c.savedInstruction(ctx, read, id) }, c.sealer().openInstruction)
	if err == nil {
		_, err = c.nameGrantee(ctx, read, in)
	}
	if err != nil {
		return nil, err
	}
	return in, nil
}

// nameGrantee tells an approver that a note is a grant, which cannot be taken back. It returns the words that it has added.
func (c *Client) nameGrantee(ctx context.Context, read Read, in *Instruction) (words string, _ error) {
	if !isNote(in.Details.Op) || in.SealedID == "" {
		return "", nil
	}
	d, err := c.sealer().document(ctx, read, sealing.Name{Kind: trade.KindOf(in.Details.Op), ID: in.SealedID})
	if d == nil {
		return "", err
	}
	roster, err := c.Roster(ctx, read)
	if err != nil {
		return "", err
	}
	for _, m := range roster.Members {
		if d.NoteFor(m.Name) == in.Details.Commitment {
			in.GrantsTo, words = m.Name, ", which gives its key to "+m.Name+" for good"
		}
	}
	in.Description += words
	return words, nil
}

func (c *Client) savedInstruction(ctx context.Context, read Read, id string) (*Instruction, error) {
	in, at, err := getDocument(ctx, c, read, trade.KindInstruction, id, decodeInstruction, governance.RosterKey)
	if err != nil {
		return nil, err
	}
	roster, err := governance.DecodeRoster(at.Values[1])
	if err != nil {
		return nil, badRow(err)
	}
	in.Position = at.Position
	in.checkFiler(roster)
	return in, nil
}

// Instructions reads one page of a member's instructions that are waiting. It ignores the query's List and Kind.
func (c *Client) Instructions(ctx context.Context, read Read, query ListQuery) (*ListPage, error) {
	query.List, query.Kind = trade.Unapproved, trade.KindInstruction
	values, err := c.Get(ctx, read, governance.RosterKey) // before the page: see checkFiler
	if err != nil {
		return nil, err
	}
	roster, err := governance.DecodeRoster(values.Values[0])
	if err != nil {
		return nil, badRow(err)
	}
	read.MinPosition = values.Position
	page, err := c.List(ctx, read, query)
	if err != nil {
		return nil, err
	}
	for i, item := range page.Items {
		if in := item.Instruction; in != nil {
			grant, err := c.nameGrantee(ctx, read, in)
			if err != nil {
				return nil, err
			}
			page.Items[i].Summary += grant
			if in.checkFiler(roster); in.FilerRevoked {
				page.Items[i].Summary += "; " + in.Warning()
			}
		}
	}
	return page, nil
}

// Approve saves the write of an instruction that another key has filed. If that has been approved already, it returns
// the first receipt. AtVersion names the version of the instruction.
func (c *Client) Approve(ctx context.Context, id string, options ...Option) (*Done, error) {
	return c.doEvent(ctx, trade.OpApprove, id, options)
}

// CancelInstruction ends an instruction that is waiting. A repeat of its write does not file it again.
func (c *Client) CancelInstruction(ctx context.Context, id string, options ...Option) (*Done, error) {
	return c.doEvent(ctx, trade.OpCancelInstruction, id, options)
}

// RenewInstruction files an instruction again under this key, after it was cancelled or its key was revoked.
func (c *Client) RenewInstruction(ctx context.Context, id string, options ...Option) (*Done, error) {
	return c.doEvent(ctx, trade.OpFileInstruction, id, options)
}

// actOnInstruction approves, cancels or renews the instruction that done's event names.
func (s actionSaver) actOnInstruction(ctx context.Context, a *Action, done *Done) error {
	e := &done.Event
	if owner := trade.Issuer(e.Document); owner != s.profile.Name {
		return errorf(Refused, trade.RuleNotIssuer, "only the keys of %s may act on instruction %s", owner, e.Document)
	}
	in, err := s.ledger.Instruction(ctx, Read{}, e.Document)
	if err != nil {
		return notYet(unread(a, err))
	}
	base := in.History
	if in.State == trade.InstructionApproved && e.Op == trade.OpApprove {
		base.Version-- // so that a repeat finds the first receipt
	}
	if err := s.buildOn(ctx, a, e, &base, in.Position); err != nil {
		return err
	}
	switch e.Op {
	case trade.OpApprove:
		return s.approve(ctx, in, done)
	case trade.OpFileInstruction:
		e.Filed = in.Body
	}
	done.Saved, err = s.ledger.Write(ctx, e.Write())
	return err
}

// approve replaces done's event, which names a version of the instruction, with the approved write, and saves that.
// Once a write is saved, the nodes give its receipt for any approval of it. So this repeats two of their refusals, which must stand.
func (s actionSaver) approve(ctx context.Context, in *Instruction, done *Done) (err error) {
	e, approval := &done.Event, &trade.Approval{FiledBy: in.FiledBy, ApprovedBy: s.profile.WriterKeyNumber, Version: done.Event.Version}
	if approval.FiledBy == approval.ApprovedBy {
		return errorf(Refused, trade.RuleSameKey, "this key has filed it, so another key must approve it: %s", in.Summary())
	}
	*e = in.Details
	if e.Approval = approval; done.File != nil {
		if err := s.keys.checkFile(ctx, in, done); err != nil {
			return err
		}
	}
	if done.Saved, err = s.writeEvent(ctx, e, e.Write()); err != nil {
		return err
	}
	if err := s.checkApproval(e, done.Saved, approval.Version); err != nil {
		return err
	}
	return s.findIfLate(ctx, done)
}

// checkApproval requires that a saved event has an approval of this version of its instruction.
func (s actionSaver) checkApproval(e *trade.Event, saved *Saved, version uint64) error {
	if e.Approval != nil && e.Approval.Version == version {
		return nil
	}
	return errorf(Refused, trade.RuleConflict, "the write is saved at position %d, but not by an approval of version %d of instruction %s",
		saved.Position, version, trade.InstructionID(s.profile.Name, e.FiledBody()))
}

// matchFile requires that the event commits to the file, or to the transport document inside it, and finds the salt.
func (d *Done) matchFile(secret []byte) error {
	if d.Event.Op == trade.OpReplace {
		return d.matchNewBills(secret)
	}
	files := []*document.Document{d.File}
	if d.File.Request && d.Event.Op == trade.OpIssueBill {
		files = append(files, d.File.Transport)
	}
	for _, file := range files {
		if commitment, salt := file.Commit(secret, d.Event.Document); commitment == d.Event.Commitment {
			d.File, d.salt = file, salt
			return nil
		}
	}
	if d.Event.Op == trade.OpPresent {
		return errorf(Refused, RuleWrongDocument, "the presentation that was filed does not commit to just these files, so it is not approved: give every file that it has")
	}
	return errorf(Refused, RuleWrongDocument, "the write that was filed does not commit to this document, so it is not approved")
}
