package trade

import (
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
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
	b.Offer = Offer{OfferTerms: e.Offer, Until: min(s.sketcher.Start()+entry.Time(e.LapseMillis), MaxExpiry)}
	return s.checkNamed(false, b.newTo(e.Offer.To))
}

// onOffer is the rule of an event that follows an offer, by a side that may write it.
func onOffer(answer func(*step, *Bill) error) rule {
	return onBill(func(s *step, b *Bill) error {
		op := s.event.Op
		byHolder, byRecipient := s.Member == b.Holder.Member, s.Member == b.Offer.To.Member
		switch {
		case b.Offer.IsZero():
			return b.refuse(RuleWrongState, "the bill is not on offer")
		case (op == OpRetract || op == OpPaid) && !byHolder:
			return b.refuse(RuleNotHolder, "only the holder may retract its offer, or say that it has been paid")
		case (op == OpTake || op == OpDecline) && !byRecipient, !byHolder && !byRecipient:
			return b.refuse(RuleNotRecipient, "the bill is not offered to "+s.Member)
		}
		return answer(s, b)
	})
}

// endOffer retracts or declines an offer. Either side may clear one that has lapsed from the bill, and so from the lists.
func (s *step) endOffer(b *Bill) (err error) {
	if o := &b.Offer; o.Taken || o.AgainstPayment && s.event.Op == OpRetract {
		err = s.untilLapse(b, RuleOfferBinds, "an offer against payment binds its holder, and a recipient that has taken it, until it lapses or the other side agrees")
	}
	b.Offer = Offer{}
	return err
}

// tooLate is for the denial of a write whose deadline has passed. Where a vote can take ledger time back before it, that is not final.
func (s *step) tooLate(deadline entry.Time, denial *rules.Denial) *rules.Denial {
	denial.Final = !s.has(governance.VotersClocks) || s.sketcher.IsBelowFloor(deadline)
	return denial
}

func (s *step) checkUnlapsed(b *Bill) error {
	if s.sketcher.IsAfter(b.Offer.Until) {
		return s.tooLate(b.Offer.Until, b.refuse(RuleLapsed, "the offer has lapsed"))
	}
	return nil
}

func (s *step) checkTaken(b *Bill) error {
	if err := s.checkUnlapsed(b); err != nil || b.Offer.Taken {
		return err
	}
	return b.refuse(RuleWrongState, "only an offer against payment that has been taken can be paid or unwound")
}

func (s *step) paid(b *Bill) error {
	if err := s.checkTaken(b); err != nil {
		return err
	}
	return b.handOver(s.event.Holder)
}

func (s *step) take(b *Bill) error {
	o := &b.Offer
	if err := s.checkUnlapsed(b); err != nil {
		return err
	}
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

func (s *step) unwind(b *Bill) error {
	if err := s.checkTaken(b); err != nil {
		return err
	}
	o := &b.Offer
	byHolder, byRecipient := s.Member == b.Holder.Member, s.Member == o.To.Member
	if byHolder && o.HolderUnwinds || byRecipient && o.RecipientUnwinds {
		return b.refuse(RuleWrongState, "this side has agreed to unwind the offer already, and the other side must too")
	}
	if o.HolderUnwinds, o.RecipientUnwinds = o.HolderUnwinds || byHolder, o.RecipientUnwinds || byRecipient; o.HolderUnwinds && o.RecipientUnwinds {
		b.Offer = Offer{}
	}
	return nil
}
