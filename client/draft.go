package client

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"slices"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/protocol"
)

// Unsigned is in the chain of the error that a client with Options.Offline gives in place of making a write of governance.
type Unsigned struct {
	Draft *governance.Draft

	needsProofs bool // the rules in force demand those of a proposal's cards
}

func (*Unsigned) Error() string {
	return "the governance key is offline, so the write has only been drafted"
}

// draft returns the write's first receipt if it has been saved, so that a change of several steps can go on, and otherwise Unsigned.
func (c *Client) draft(ctx context.Context, w entry.Write) (*Saved, error) {
	if earlier, err := c.savedUnder(ctx, w.Ref); err != nil {
		return nil, err
	} else if earlier != nil && bytes.Equal(earlier.Write.Body(), w.Body()) {
		r, err := c.Receipt(ctx, earlier.Position)
		if err != nil {
			return nil, err
		}
		return &Saved{Position: r.Position, Time: earlier.Time, Duplicate: true, header: r.Entry, path: r.Path, verifier: c.verifier, certificate: r.Certificate}, nil
	}
	read, err := c.Get(ctx, Read{}, governance.RosterKey)
	if err != nil {
		return nil, err
	}
	roster, err := governance.DecodeRoster(read.Values[0])
	if err != nil {
		return nil, err
	}
	member, known := roster.Member(c.profile.Name)
	if !known || member.Left {
		return nil, errorf(WrongCall, RuleForbidden, "%s is not a member, and so has no governance key", c.profile.Name)
	}
	d := &governance.Draft{
		Format: governance.DraftFormat, Ledger: c.genesis.ID(), Member: member.Name, KeyNumber: member.GovernanceKey().Number, Key: member.GovernanceKey().Public,
		Expiry: protocol.PlainExpiry(c.network.presentTime(read.Time).Add(governance.DraftLifetime)), Writes: []governance.DraftWrite{{Body: w.Body()}},
	}
	if w.Op == governance.OpVote || w.Op == governance.OpWithdraw {
		p, err := c.Proposal(ctx, Read{}, w.Document)
		if err != nil {
			return nil, err
		} else if p.State != governance.Open { // which spares a trip to the key
			return nil, errorf(Refused, "proposal-closed", "proposal %s is no longer open: %s", p.ID, p.Outcome())
		}
		d.Subject = &governance.Subject{Proposer: p.Proposer, Ref: p.Ref, Motion: p.Motion}
	}
	unsigned := &Unsigned{d, roster.ApplyVersion >= 3}
	e := errorf(WrongCall, "no-key", "%v", unsigned)
	e.objection = unsigned
	return nil, e
}

// prove puts the proofs of a proposal's cards before it, so that one trip to the key is enough.
func (u *Unsigned) prove(cards []governance.Card) {
	for _, card := range cards {
		if u.needsProofs {
			u.Draft.Writes = slices.Insert(u.Draft.Writes, 0, governance.DraftWrite{Body: governance.ProveCard(rand.Text(), card).Body()})
		}
	}
}

// SubmitDraft saves a draft that has been signed, and returns the receipt of its act. It needs no governance key, and is safe to repeat.
func (c *Client) SubmitDraft(ctx context.Context, d *governance.Draft) (saved *Saved, err error) {
	switch _, err := d.Describe(); {
	case err != nil:
		return nil, errorf(WrongCall, "invalid", "%v", err)
	case d.Ledger != c.genesis.ID() || d.Member != c.profile.Name:
		return nil, errorf(WrongCall, ruleProfile, "the draft is of %s on ledger %v: submit it with a profile of that member", d.Member, d.Ledger)
	case !d.Signed():
		return nil, errorf(WrongCall, "bad-signature", "the draft is not signed, or has been changed since: sign it where the governance key is")
	}
	// In a client of their own, no other write can come to share one of these requests.
	alone, err := New(c.profile, c.genesis, c.options)
	if err != nil {
		return nil, err
	}
	defer alone.Close()
	for i := range d.Writes {
		w, _ := entry.ParseWrite(d.Writes[i].Body) // Describe has parsed it
		if saved, err = alone.await(ctx, w, d.Request(i)); err != nil {
			return nil, draftFailure(d, err)
		}
	}
	c.Observe(saved.Position)
	return saved, nil
}

// draftFailure corrects an error for a request that lives long, and that the client cannot sign again.
func draftFailure(d *governance.Draft, err error) error {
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
