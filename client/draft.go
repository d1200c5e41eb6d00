package client

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"slices"

	"tidewater.example/tidewater/document"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/trade"
)

// Unsigned is in the chain of the error that a client with Options.Offline gives in place of making a write of governance.
type Unsigned struct {
	Draft *Draft

	needsProofs bool // the rules in force demand those of a proposal's cards
}

func (*Unsigned) Error() string {
	return "the governance key is offline, so the write has only been drafted"
}

// draft returns the write's first receipt if it has been saved, so that a change of several steps can go on, and otherwise Unsigned.
func (c *Client) draft(ctx context.Context, w entry.Write) (*Saved, error) {
	if earlier, err := c.SavedUnder(ctx, w.Ref); c.stranded != nil && hasRule(err, RuleForbidden) {
		return nil, c.draftUnseen(w)
	} else if err != nil {
		return nil, err
	} else if earlier != nil && bytes.Equal(earlier.Write.Body(), w.Body()) {
		r, err := c.Receipt(ctx, earlier.Position)
		if err != nil {
			return nil, err
		}
		return &Saved{
			Position: r.Position, Time: earlier.Time, Duplicate: true, Unstored: c.session.Observe(r.Position+1) != nil,
			header: r.Entry, path: r.Path, verifier: c.verifier, certificate: r.Certificate,
		}, nil
	}
	roster, now, err := c.rosterAndTime(ctx)
	if err != nil {
		return nil, err
	}
	member, known := roster.Member(c.profile.Name)
	if !known {
		return nil, errorf(WrongCall, RuleForbidden, "%s is not a member, and so has no governance key", c.profile.Name)
	}
	d := c.newDraft(member.GovernanceKey(), now, roster.TimeResets, w)
	if w.Op == governance.OpVote || w.Op == governance.OpWithdraw {
		p, err := c.Proposal(ctx, Read{}, w.Document)
		if err != nil {
			return nil, err
		} else if p.State != governance.Open { // which spares a trip to the key
			return nil, errorf(Refused, "proposal-closed", "proposal %s is no longer open: %s", p.ID, p.Outcome())
		}
		d.Subject = &governance.Subject{Proposer: p.Proposer, Ref: p.Ref, Motion: p.Motion}
	}
	return nil, errUnsigned(&Unsigned{d, roster.Has(governance.ProvedCards)})
}

func errUnsigned(unsigned *Unsigned) *Error {
	e := errorf(WrongCall, "no-key", "%v", unsigned)
	e.objection = unsigned
	return e
}

// DraftApproval returns the approval of an instruction that is waiting, for a writer key that is offline to sign. If file
// is not nil, the instruction's write must commit to it.
func (c *Client) DraftApproval(ctx context.Context, id string, keyNumber uint32, file *document.Document) (*Draft, error) {
	keys := &actionKeys{Client: c, sealer: c.sealer()}
	in, err := keys.Instruction(ctx, Read{}, id)
	if err != nil {
		return nil, err
	}
	roster, now, err := c.rosterAndTime(ctx)
	if err != nil {
		return nil, err
	}
	// The rules check all of this again. Checking now spares a trip to the key.
	member, _ := roster.Member(c.profile.Name)
	key, known := roster.Key(member.Name, keyNumber)
	switch unfit := in.Details.CheckApprover(key.Limits, member.Controls); {
	case trade.Issuer(in.ID) != member.Name || in.State != trade.InstructionWaiting:
		return nil, errorf(WrongCall, trade.RuleWrongState, "only an instruction of %s that is waiting can be drafted: %s", c.profile.Name, in.Summary())
	case !known || key.Revoked || key.Governance || keyNumber == in.FiledBy:
		return nil, errorf(WrongCall, trade.RuleNotPermitted, "key %d is not a live writer key of %s, or is the one that filed the instruction", keyNumber, member.Name)
	case unfit != nil:
		return nil, errorf(WrongCall, trade.RuleNotPermitted, "key %d %v", keyNumber, unfit)
	}
	approved := Done{Event: in.Details, File: file}
	if approved.Event.Approval = (&trade.Approval{FiledBy: in.FiledBy, ApprovedBy: keyNumber, Version: in.Version}); file != nil {
		if err := keys.checkFile(ctx, in, &approved); err != nil {
			return nil, err
		}
	}
	write, readers, err := keys.draftApproval(ctx, approved.Event)
	if err != nil {
		return nil, err
	}
	d := c.newDraft(key, now, roster.TimeResets, write)
	d.Readers = readers
	if d.Keys, err = keys.draftKeys(ctx, approved.Event); err != nil {
		return nil, err
	}
	return d, nil
}

func (c *Client) rosterAndTime(ctx context.Context) (*governance.Roster, entry.Time, error) {
	read, err := c.Get(ctx, Read{}, governance.RosterKey)
	if err != nil {
		return nil, 0, err
	}
	roster, err := governance.DecodeRoster(read.Values[0])
	return roster, c.network.PresentTime(read.Time), err
}

func (c *Client) newDraft(key governance.Key, now entry.Time, resets uint64, w entry.Write) *Draft {
	return &Draft{
		Format: DraftFormat, Ledger: c.genesis.ID(), Member: c.profile.Name, KeyNumber: key.Number, Key: key.Public,
		Expiry: protocol.PlainExpiry(now.Add(DraftLifetime)), Resets: resets, Writes: []DraftWrite{{Body: w.Body()}},
	}
}

// prove puts the proofs of a proposal's cards before it, so that one trip to the key is enough.
func (u *Unsigned) prove(cards []governance.Card) {
	for _, card := range cards {
		if u.needsProofs {
			u.Draft.Writes = slices.Insert(u.Draft.Writes, 0, DraftWrite{Body: governance.ProveCard(rand.Text(), card).Body()})
		}
	}
}

// SubmitDraft saves a draft that has been signed, and returns the receipt of its act. It needs no governance key, and is safe to repeat.
// If another key has been quicker to approve the same version of an instruction, the receipt names that key.
// Any member may submit the addition of a key, since the draft's own member may have no key left to connect with.
func (c *Client) SubmitDraft(ctx context.Context, d *Draft) (saved *Saved, err error) {
	switch _, err := d.Describe(); {
	case err != nil:
		return nil, errorf(WrongCall, "invalid", "%v", err)
	case d.Ledger != c.genesis.ID() || d.Member != c.profile.Name && !d.addsKey():
		return nil, errorf(WrongCall, ruleProfile, "the draft is of %s on ledger %v: submit it with a profile of that member", d.Member, d.Ledger)
	case !d.Signed():
		return nil, errorf(WrongCall, "bad-signature", "the draft is not signed, or has been changed since: sign it where its key is")
	}
	// In a client of their own, no other write can come to share one of these requests.
	alone, err := New(c.profile, c.genesis, c.options)
	if err != nil {
		return nil, err
	}
	defer alone.Close()
	for i := range d.Writes { // all but the last are proofs of cards, which do nothing
		w, _ := entry.ParseWrite(d.Writes[i].Body) // Describe has parsed it
		saved, err = asOneCall(c, func(c *Client) (*Saved, error) {
			if saved, err := c.preparing().actions().checkReaders(ctx, d, w); saved != nil || err != nil {
				return saved, err
			}
			saved, err := alone.on(c.errand).await(ctx, w, d.Request(i))
			if d.IsApproval() && hasRule(err, trade.RuleOtherApproval) {
				return c.actions().findQuickerApproval(ctx, w)
			}
			return saved, draftFailure(d, err)
		})
		if err != nil {
			return nil, err
		}
	}
	saved.Unstored = c.session.Observe(saved.Position+1) != nil
	return saved, nil
}

// findQuickerApproval answers for a drafted approval whose event is saved without it. If another key has approved
// the same version of the instruction, that is its receipt. Otherwise the draft was dead before, and stays refused.
func (s actionSaver) findQuickerApproval(ctx context.Context, approval entry.Write) (*Saved, error) {
	e, _ := trade.ParseEvent(approval) // Describe has parsed it
	version := e.Approval.Version
	saved, err := s.fetchApproved(ctx, &e)
	if err != nil {
		return nil, err
	}
	return saved, s.checkApproval(&e, saved, version)
}

// draftFailure corrects an error for a request that lives long, and that the client cannot sign again.
func draftFailure(d *Draft, err error) error {
	cause, ok := errors.AsType[*Error](err)
	if !ok {
		return err
	}
	e := *cause
	if e.MayBeSaved {
		e.Until = d.Expiry
	} else if e.Rule == "expired" {
		e.Result, e.Reason = WrongCall, e.Reason+": prepare and sign the draft again"
	}
	return &e
}
