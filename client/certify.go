package client

import (
	"context"

	"tidewater.example/tidewater/trade"
)

// certifyTries bounds how often a certificate starts again because its bill changed while it travelled.
const certifyTries = 5

// Certify gets a receipt that proves, offline, a bill's present state and parties, or that it has never
// been issued. Done.Event.Claim says which. It changes nothing, and any member may ask. A repeat under
// the same reference gives the first receipt, whatever has happened to the bill since.
//
// Every member can read the number of a bill that has never been issued. So after a recovery, which may have
// made a sealed bill of that number void, such a certificate takes EvenIfUnreadable.
func (c *Client) Certify(ctx context.Context, id string, options ...Option) (*Done, error) {
	return c.doEvent(ctx, trade.OpCertify, id, options)
}

// certify saves the claim that an action gives, or else the one that is true now. The refusal of a claim
// that the client had read says nothing of the next that it would read, so it is never passed on.
func (s actionSaver) certify(ctx context.Context, a *Action, e *trade.Event, isNew bool) (saved *Saved, err error) {
	if a.Claim != (trade.Claim{}) {
		return s.send(ctx, a, e)
	}
	if !isNew {
		s.beforeFiling = s.checkEarlierClaims
	}
	for range certifyTries {
		if err = s.fillClaim(ctx, e, isNew); err != nil {
			return nil, err
		}
		if saved, err = s.send(ctx, a, e); !endedBy(err, trade.RuleConflict) {
			return saved, err
		}
	}
	return nil, softened(err)
}

// fillClaim takes the claim that the event's reference has saved, or else the one that is true now.
func (s actionSaver) fillClaim(ctx context.Context, e *trade.Event, isNew bool) error {
	first, found, err := s.eventOfReference(ctx, e)
	if e.Claim = first.Claim; found || err != nil {
		return err
	}
	bill, err := s.ledger.Bill(ctx, Read{}, e.Document)
	if e.Claim = (trade.Claim{}); hasRule(err, trade.RuleNotFound) {
		return s.keys.checkAbsence(e.Document)
	} else if err != nil {
		return err
	}
	if e.Claim = bill.Claim(); !isNew && s.ledger.mayHaveOldFilings(ctx) {
		return s.checkEarlierClaims(ctx, *e)
	}
	return nil
}

// checkAbsence comes before a certificate that a bill was never issued. A recovery may have voided a sealed bill together with its
// issuer's first number key. Nothing on the ledger tells that issuer from one that has never sealed.
func (k *actionKeys) checkAbsence(id string) error {
	if k.Order().Order() == nil || trade.IsSealed(id) || k.overruled {
		return nil
	}
	return errorf(NotNow, RuleUnreadable, "there is no bill %q, and a certificate of that would show its number to every member, though a recovery may have voided "+
		"a sealed bill of that number: name it by its sealed id or, if the number is no secret, say that the write is to go ahead even if it is unreadable", id)
}
