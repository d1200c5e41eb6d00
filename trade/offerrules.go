package trade

import (
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/rules"
)

// An offer lapses by ledger time alone, and that uses up no version. So what the offer forbids is only "not now".

// checkNoOffer requires that a bill has no offer, or one that has lapsed.
func (s *step) checkNoOffer(b *Bill) error {
	if b.Offer.IsZero() {
		return nil
	}
	return s.untilLapse(b, RuleOffered, "a bill is locked while it is on offer")
}

func (s *step) untilLapse(b *Bill, rule, reason string) error {
	if s.sketcher.IsAfter(b.Offer.Until) {
		return nil
	}
	return rules.NotNow(rule, "%s: %s", reason, b.Summary())
}

// offer is by the holder of a bill that is neither pledged nor presented.
func (s *step) offer(b *Bill) error {
	e := &s.event
	if e.Offer.To == b.Holder {
		return b.refuse(RuleSameParty, "a bill cannot be offered to the party that holds it")
	}
	if e.Offer.Endorse {
		if err := b.checkEndorsable(); err != nil {
			return err
		}
	}
	b.Offer = Offer{OfferTerms: e.Offer, Until: min(s.sketcher.Now()+entry.Time(e.LapseMillis), MaxExpiry)}
	return s.checkNamed(false, b.newTo(e.Offer.To))
}

// answerOffer applies an event that follows an offer. Either side may clear one that has lapsed from the bill, and so from the lists.
func (s *step) answerOffer(b *Bill) (err error) {
	op, o := s.event.Op, &b.Offer
	byHolder, byRecipient := s.Member == b.Holder.Member, s.Member == o.To.Member
	switch {
	case o.IsZero():
		return b.refuse(RuleWrongState, "the bill is not on offer")
	case (op == OpRetract || op == OpPaid) && !byHolder:
		return b.refuse(RuleNotHolder, "only the holder may retract its offer, or say that it has been paid")
	case (op == OpTake || op == OpDecline) && !byRecipient, !byHolder && !byRecipient:
		return b.refuse(RuleNotRecipient, "the bill is not offered to "+s.Member)
	}
	if op == OpRetract || op == OpDecline {
		if o.Taken || o.AgainstPayment && op == OpRetract {
			err = s.untilLapse(b, RuleOfferBinds, "an offer against payment binds its holder, and a recipient that has taken it, until it lapses or the other side agrees")
		}
		b.Offer = Offer{}
		return err
	}
	switch {
	case s.sketcher.IsAfter(o.Until):
		return b.refuse(RuleLapsed, "the offer has lapsed")
	case op == OpTake:
		return s.take(b)
	case !o.Taken:
		return b.refuse(RuleWrongState, "only an offer against payment that has been taken can be paid or unwound")
	case op == OpPaid:
		return b.handOver(s.event.Holder)
	}
	return b.unwind(byHolder, byRecipient)
}

func (s *step) take(b *Bill) error {
	o := &b.Offer
	if err := s.checkNamed(false, b.newTo(o.To)); err != nil {
		return err
	}
	switch {
	case s.event.For != "" && b.newTo(o.To) != "": // Such a write is saved only once that member has left.
		return b.refuse(RuleMemberLeft, "a member that has left can be given nothing new")
	case o.Taken:
		return b.refuse(RuleWrongState, "the offer has been taken")
	case !o.AgainstPayment:
		return b.handOver(s.event.Holder)
	case !s.event.Holder.IsZero():
		return b.refuse(RuleWrongState, "the offer is against payment, so taking it names no new holder")
	}
	o.Taken = true
	return nil
}

// handOver carries out an offer. The event names the new holder, so that its entry alone shows who got the bill.
func (b *Bill) handOver(named Party) error {
	if named != b.Offer.To {
		return b.refuse(RuleNotRecipient, "the write does not name the party to which the bill is offered")
	}
	if b.Offer.Endorse {
		b.Endorsee = named
	}
	b.Holder, b.Offer = named, Offer{}
	return nil
}

func (b *Bill) unwind(byHolder, byRecipient bool) error {
	o := &b.Offer
	if byHolder && o.HolderUnwinds || byRecipient && o.RecipientUnwinds {
		return b.refuse(RuleWrongState, "this side has agreed to unwind the offer already, and the other side must too")
	}
	if o.HolderUnwinds, o.RecipientUnwinds = o.HolderUnwinds || byHolder, o.RecipientUnwinds || byRecipient; o.HolderUnwinds && o.RecipientUnwinds {
		b.Offer = Offer{}
	}
	return nil
}
