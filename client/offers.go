package client

import (
	"context"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/trade"
)

// DefaultOfferTime is how long an offer lasts if its action does not say.
const DefaultOfferTime = 24 * time.Hour

// LapsingAfter makes an offer last this long from the moment that it is saved, up to trade.MaxOfferTime.
func LapsingAfter(d time.Duration) Option {
	return func(a *Action) {
		if a.LapseMillis = uint64(d.Milliseconds()); a.LapseMillis == 0 {
			a.LapseMillis-- // The rules refuse that, where 0 would pass for the default.
		}
	}
}

// RuleTitleStays is the rule of a wrong call: an offer would pass a bill without its title, and PossessionOnly was not given.
const RuleTitleStays = "title-stays"

// PossessionOnly lets an offer be made, or taken, though its recipient will be unable to surrender the bill.
func PossessionOnly() Option { return func(a *Action) { a.PossessionOnly = true } }

// checkTitlePasses stops an offer or a take after which the recipient would hold a bill that is due to another.
// It leaves a repeat to get its receipt, and an event that is wrong in other ways to the rules.
func (s actionSaver) checkTitlePasses(e *trade.Event, bill *Bill) error {
	terms, by := e.Offer, bill.Holder
	if e.Op == trade.OpTake {
		terms, by = bill.Offer.OfferTerms, bill.Offer.To
	}
	if e.Version != bill.Version || e.Op == trade.OpTake && bill.Lapsed || by.Member != s.actor(e) || terms.Endorse || bill.Endorsee.IsZero() || bill.Endorsee == terms.To {
		return nil
	}
	return errorf(WrongCall, RuleTitleStays, "bill %s is %s, and the offer does not endorse it, so %v would hold it without the title and could not surrender it: "+
		"if that is meant, say that only possession passes", bill.ID, bill.Title(), terms.To)
}

// OfferUntil returns the last moment of the offer that the action has made, or 0 if it is another event.
func (d *Done) OfferUntil() entry.Time {
	if d.Event.Op != trade.OpOffer {
		return 0
	}
	return d.Time + entry.Time(d.Event.LapseMillis)
}

// Offer locks a bill until its recipient takes or declines it, or the offer lapses. The holder stays the same meanwhile.
func (c *Client) Offer(ctx context.Context, id string, terms trade.OfferTerms, options ...Option) (*Done, error) {
	return c.Do(ctx, Action{Event: trade.Event{Op: trade.OpOffer, Document: id, Offer: terms}}, options...)
}

// Take makes this member the holder of a bill that is offered to it. If the offer is against payment, it only binds
// this member to the offer, and Done.Event.Holder is nobody.
func (c *Client) Take(ctx context.Context, id string, options ...Option) (*Done, error) {
	return c.doEvent(ctx, trade.OpTake, id, options)
}

// Decline ends an offer that this member has not taken.
func (c *Client) Decline(ctx context.Context, id string, options ...Option) (*Done, error) {
	return c.doEvent(ctx, trade.OpDecline, id, options)
}

// Retract ends this member's offer, unless that is against payment.
func (c *Client) Retract(ctx context.Context, id string, options ...Option) (*Done, error) {
	return c.doEvent(ctx, trade.OpRetract, id, options)
}

// Paid gives this member's word that it has been paid for a bill, which passes to the party that has taken its offer.
func (c *Client) Paid(ctx context.Context, id string, options ...Option) (*Done, error) {
	return c.doEvent(ctx, trade.OpPaid, id, options)
}

// Unwind agrees to end an offer against payment that has been taken. It ends once both sides have agreed.
func (c *Client) Unwind(ctx context.Context, id string, options ...Option) (*Done, error) {
	return c.doEvent(ctx, trade.OpUnwind, id, options)
}
