package client

import (
	"context"
	"errors"
	"slices"

	"tidewater.example/tidewater/sealing"
	"tidewater.example/tidewater/trade"
)

// One call can make several writes: a clear one until its client knows that the issuer seals, and another first issue under each of
// the issuer's seeds and each recovery order. The nodes answer only for the bytes that they get. This file keeps such an answer from passing for the call's.
// journal/bugs/trade/sealing-answered-from-stale-knowledge.md says what else was weighed.

// isOutdated tells whether an action has failed in a form that rests on stale knowledge. It learns enough for a second attempt to do better.
func (k *actionKeys) isOutdated(ctx context.Context, a *Action, failure error) (bool, error) {
	if k.followOrder(ctx) {
		return true, nil
	}
	cause, ok := errors.AsType[*Error](failure)
	if !ok || cause.Result == Unknown {
		return false, nil
	}
	conflicts := endedBy(failure, trade.RuleConflict)
	if conflicts || cause.Instruction != "" {
		for typed, guess := range k.typed {
			if !guess.guessed {
				continue
			}
			first, exists, err := k.sealer.issued(ctx, sealing.Name{Kind: typed.Kind, ID: guess.id})
			if err != nil || exists && (!conflicts || !slices.Equal(first.label.Box, guess.label.Box)) {
				return err == nil, err
			}
		}
	}
	if len(k.takenForClear) == 0 {
		return false, nil
	}
	// Any other refusal is of a document that exists, and so is clear. It must not wait for a read.
	if cause.Rule == trade.RuleSealsNumbers || cause.Result == Refused && a.Op == trade.OpReplace || conflicts && a.Ref != "" {
		if _, err := k.sealer.freshRoster(ctx, Read{}); err != nil {
			return false, unlessDenied(err)
		}
	} else if cause.Rule == trade.RuleNotFound {
		_, _ = k.sealer.roster(ctx, Read{}) // The answer is right already, and could only be more helpful.
	} else {
		return false, nil
	}
	return slices.ContainsFunc(k.takenForClear, k.sealer.isKnownToSeal), nil
}

// unlessBlind passes on a failure, unless that is the conflict of a replacement whose new bills exist, and which the profile could not spell as it was saved.
func (k *actionKeys) unlessBlind(a *Action, failure error) error {
	if a.Op != trade.OpReplace || !endedBy(failure, trade.RuleConflict) {
		return failure
	}
	exists, blind := false, ""
	for _, t := range k.typed {
		if exists = exists || !t.guessed && !t.label.IsZero(); t.document == nil {
			blind = t.id
		}
	}
	if !exists || blind == "" {
		return failure
	}
	return errorf(NotNow, RuleUnreadable, "this profile lacks the key of bill %s, so it cannot tell whether this very replacement is the one that is saved: "+
		"take the seeds of another profile with 'tidewater member seeds'", blind)
}

// issuesAnew tells whether the action has sealed a number that is not known to be on the ledger.
func (k *actionKeys) issuesAnew() bool {
	for _, t := range k.typed {
		if t.guessed {
			return true
		}
	}
	return false
}

// checkFiledSeed holds the filing of a first issue to the present keys. Under an old seed, the client could not see an instruction that is under the new one.
func (k *actionKeys) checkFiledSeed(ctx context.Context) error {
	if !k.issuesAnew() {
		return nil
	}
	roster, err := k.sealer.freshRoster(ctx, Read{})
	if err != nil {
		return notYet(err)
	}
	return k.sealer.checkSeeds(roster.SealingOf(k.profile.Name), true)
}

// checkEarlierSeeds answers for the instruction, if any, under which a first issue was filed before a new seed or a recovery.
// Otherwise a repeat would file it again, though it may have been cancelled. If two filings have raced, one that waits counts before one that is cancelled.
func (k *actionKeys) checkEarlierSeeds(ctx context.Context, e *trade.Event, forApproval bool) error {
	if !k.issuesAnew() {
		return nil
	}
	roster, err := k.sealer.roster(ctx, Read{})
	if err != nil {
		return err
	} else if own, _ := roster.Member(k.profile.Name); own.Controls == nil && !forApproval {
		return nil
	}
	var keys [][]byte
	for _, form := range append(k.sealer.keyring.OtherForms(*e, k.own), *e) {
		keys = append(keys, trade.Key(trade.KindInstruction, trade.InstructionID(k.profile.Name, form.FiledBody())))
	}
	if len(keys) == 1 {
		return nil
	}
	rows, err := k.Get(ctx, Read{}, keys...)
	if err != nil {
		return err
	}
	var answer error
	for i, row := range rows.Values {
		if row == nil {
			continue
		}
		in, err := decodeInstruction(string(keys[i][1:]), row)
		if err != nil {
			return badRow(err)
		}
		in.Position = rows.Position
		switch isOwn := i == len(keys)-1; {
		case isOwn && in.State != trade.InstructionCancelled: // The rules answer for that.
			return nil
		case in.State == trade.InstructionApproved: // Its ids have just come into use, and isOutdated finds their labels.
			return errorf(Refused, trade.RuleConflict, "its numbers have been issued: %s", in.Summary())
		case in.State == trade.InstructionWaiting, answer == nil && !isOwn:
			answer = in.notApproved()
		}
	}
	return answer
}
