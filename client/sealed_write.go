package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"math"
	"slices"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/rules"
	"tidewater.example/tidewater/sealing"
	"tidewater.example/tidewater/trade"
)

// Write gives a write on sealed documents its envelope, as it leaves. So no instruction has one, and a repeat may have another.
func (k *actionKeys) Write(ctx context.Context, write entry.Write) (saved *Saved, err error) {
	if write.Op == trade.OpFileInstruction {
		if err := k.checkFiledSeed(ctx); err != nil {
			return nil, err
		}
	}
	if !trade.MayNameSealed(&write) {
		return k.Client.Write(ctx, write)
	}
	e, err := trade.ParseEvent(write)
	if err != nil || !e.NamesSealed() || slices.ContainsFunc(e.Bills, func(b trade.BillVersion) bool { return b.Version == math.MaxInt64 }) { // a probe
		return k.Client.Write(ctx, write)
	}
	if e.Envelope, _, err = k.envelope(ctx, &e); err == nil {
		if k.errand.previews {
			return k.Client.Write(ctx, write)
		} else if saved, err = k.sendUnlessFiled(ctx, &e, write); !hasRule(err, trade.RuleOtherApproval) {
			return saved, err
		}
	} else if !isWithheld(err) {
		return nil, err
	}
	// A write that is saved gets its receipt, whatever has become of the keys since.
	first, unread := k.savedForm(ctx, &e)
	if first == nil || hasRule(err, trade.RuleOtherApproval) && bytes.Equal(first.Envelope, e.Envelope) {
		return nil, cmp.Or(unread, err)
	}
	e.Envelope = first.Envelope
	return k.Client.Write(ctx, e.Write())
}

// isWithheld tells whether an error is the client's own objection to a write, which the rules may allow.
func isWithheld(err error) bool {
	return ResultOf(err) == WrongCall || hasRule(err, RuleUnreadable) || hasRule(err, RuleNoReadingKey) || hasRule(err, RuleOldSeeds)
}

// sendUnlessFiled keeps the grants of a write that needs approval from the nodes, so that one which is never approved grants nothing.
func (k *actionKeys) sendUnlessFiled(ctx context.Context, e *trade.Event, bare entry.Write) (*Saved, error) {
	if e.Envelope == nil {
		return k.Client.Write(ctx, bare)
	}
	roster, err := k.sealer.roster(ctx, Read{})
	if err != nil {
		return nil, err
	}
	if own, _ := roster.Member(k.profile.Name); e.Approval == nil && own.Controls != nil && len(own.Controls.NeedsApproval) > 0 {
		if run, err := dryRunOf(ctx, k.Client, bare, false); err != nil {
			return nil, err
		} else if run.needsApproval {
			return nil, &Error{Result: NotNow, Rule: trade.RuleNeedsApproval, Reason: "the write needs a second key's approval", Position: run.position}
		}
	}
	return k.Client.Write(ctx, e.Write())
}

// savedForm returns the member's saved event that differs from this one at most in its approval and its envelope, or nil.
func (k *actionKeys) savedForm(ctx context.Context, e *trade.Event) (*trade.Event, error) {
	bare := *e
	bare.Envelope = nil
	run, err := dryRunOf(ctx, k.Client, bare.Write(), false)
	if err != nil {
		return nil, err
	}
	earlier, used := errors.AsType[rules.Earlier](run.verdict)
	if !used {
		return nil, nil
	}
	first, _, err := k.provedEvent(ctx, protocol.Receipt{Position: earlier.Position, Document: trade.Key(trade.KindOf(e.Op), e.Document)})
	if err != nil || first.Member != k.profile.Name || !bytes.Equal(first.Details.FiledBody(), e.FiledBody()) {
		return nil, err
	}
	return &first.Details, nil
}

// envelope checks what voters cannot, and returns the envelope of an event, which may be none, and the grants in that.
func (k *actionKeys) envelope(ctx context.Context, e *trade.Event) (envelope []byte, grants []sealing.Grant, _ error) {
	state, err := k.stateFor(ctx, e)
	if err != nil {
		return nil, nil, err
	}
	documents := map[sealing.Name]*sealing.Document{}
	var unfit error
	err = k.open(ctx, func(view sealing.View) {
		if e.Approval != nil {
			view = k.sealer.withFiled(view, e)
		}
		for _, name := range sealing.Names(e) {
			if trade.IsSealed(name.ID) {
				documents[name] = view(name)
			}
		}
		unfit = k.vet(view, e, state)
	})
	if err != nil {
		return nil, nil, err
	} else if unfit != nil && (!k.overruled || !hasRule(unfit, RuleUnreadable)) {
		return nil, nil, unfit
	}
	if k.sealer.keyring == nil {
		return nil, nil, nil
	} else if err := k.checkNoTwins(ctx, e, state, documents); err != nil {
		return nil, nil, err
	}
	if isNote(e.Op) && e.Approval != nil { // It may be a grant: see checkGrantee.
		if _, err := k.sealer.freshRoster(ctx, Read{}); err != nil {
			return nil, nil, err
		}
	}
	err = k.sealer.underRoster(ctx, func(roster *governance.Roster) (err error) {
		if grants, err = k.grants(roster, e, documents, state.credit); err == nil {
			envelope, err = k.sealer.keyring.Envelope(k.profile.Name, e, grants)
		}
		return err
	})
	return envelope, grants, err
}

func isNote(op entry.Op) bool { return op == trade.OpNoteBill || op == trade.OpNoteCredit }

// readersOf returns the members that an event brings to one of its documents, among empty names. All others that it names have had the key.
func readersOf(e *trade.Event, name sealing.Name, credit *trade.Credit) []string {
	switch e.Op {
	case trade.OpIssueBill, trade.OpTransfer, trade.OpEndorse, trade.OpRelease, trade.OpOffer:
		return []string{e.Holder.Member, e.Endorsee.Member, e.Offer.To.Member}
	case trade.OpIssueCredit:
		return []string{e.Beneficiary.Member, e.Nominated, e.Advising, e.Confirming}
	case trade.OpReplace:
		if issue, found := e.IssueOf(name.ID); found {
			return []string{issue.Holder.Member, issue.Endorsee.Member}
		}
	case trade.OpPresent:
		if name.Kind == trade.KindBill && credit != nil {
			return []string{trade.Issuer(credit.ID), credit.Nominated, credit.Confirming}
		}
	}
	return nil
}

func (k *actionKeys) grants(roster *governance.Roster, e *trade.Event, documents map[sealing.Name]*sealing.Document, credit *trade.Credit) (grants []sealing.Grant, _ error) {
	own := k.profile.Name
	for _, name := range sealing.Names(e) {
		d, granted := documents[name], []string{"", own, trade.Issuer(name.ID)}
		if d == nil { // Title needs no key, so the write goes without.
			continue
		}
		readers := readersOf(e, name, credit)
		for i := 0; isNote(e.Op) && i < len(roster.Members); i++ {
			if member := roster.Members[i].Name; d.NoteFor(member) == e.Commitment {
				readers, granted = []string{member}, nil
			}
		}
		for _, member := range readers {
			reader := roster.Actor(member)
			if _, known := roster.Member(reader); !known || slices.Contains(granted, reader) { // The rules answer for a name that is no member's.
				continue
			}
			key, unfit := roster.SealingOf(reader).ReadingKey, k.sealer.checkSeeds(roster.SealingOf(own), false)
			if unfit == nil && !k.sealer.keyring.CanGrantTo(own, key) {
				unfit = errorf(NotNow, RuleNoReadingKey, "%s has published no valid reading key, so it could not read the sealed %v %s: it must run 'tidewater member seal'", reader, d.Kind, d.ClearID())
			}
			if granted = append(granted, reader); unfit == nil {
				grants = append(grants, sealing.Grant{Document: d, Reader: reader, ReadingKey: key})
			} else if !k.overruled || isNote(e.Op) {
				return nil, unfit
			}
		}
	}
	return grants, nil
}

// checkGrantee refuses a grant that would be a plain note. It reads the present keys, since a grant often follows its reader's new seed.
func (k *actionKeys) checkGrantee(ctx context.Context, a *Action, t target) error {
	if !trade.IsSealed(t.id) || !isNote(a.Op) || a.File != nil {
		return errorf(WrongCall, trade.RuleMalformed, "a grant is a note with no file on a sealed bill or credit, and every member can read a clear one")
	}
	roster, err := k.sealer.freshRoster(ctx, Read{})
	if err != nil {
		return err
	} else if _, known := roster.Member(a.GrantTo); !known {
		return errorf(NotNow, trade.RuleUnknownMember, "%.40q is not a member", a.GrantTo)
	}
	return nil
}
