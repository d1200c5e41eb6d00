package trade

import (
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/rules"
)

// Mentions reports whether a write names a member: as the issuer of a document that it touches, or in
// its payload. The write's author is in the entry's header, and is for the caller to check.
func Mentions(member string, w entry.Write) (mentioned bool) {
	eachMentioned(w, func(name string) { mentioned = mentioned || name == member })
	return mentioned
}

func eachMentioned(w entry.Write, visit func(member string)) {
	if ops[w.Op].parties&thoseNamed == 0 {
		return
	}
	var e Event
	if e.parse(&w) != nil {
		e = Event{Document: w.Document}
	}
	e.eachMentioned(visit)
}

func (e *Event) eachMentioned(visit func(member string)) {
	eachNamed(visit, Issuer(e.Document), e.For, e.Holder.Member, e.Endorsee.Member, e.Surrenderer, e.Claim.Holder.Member, e.Claim.Endorsee.Member)
	if !e.Offer.IsZero() || !e.Claim.Offer.IsZero() {
		eachNamed(visit, e.Offer.To.Member, e.Claim.Offer.To.Member)
	}
	e.eachParty(visit)
	for _, bill := range e.Bills {
		eachNamed(visit, Issuer(bill.ID))
	}
	for i := range e.Issued {
		eachNamed(visit, e.Issued[i].Holder.Member, e.Issued[i].Endorsee.Member)
	}
}

func (p *CreditParties) eachParty(visit func(member string)) {
	eachNamed(visit, p.Beneficiary.Member, p.Nominated, p.Advising, p.Confirming)
}

func eachNamed(visit func(member string), members ...string) {
	for _, member := range members {
		if member != "" {
			visit(member)
		}
	}
}

// Concerns is Mentions, and also true for every event of a credit to which the member is a party. With EachBystander
// it is the filter of a member's feed. get reads a row from any state that includes the write; a
// credit's parties never change, so every node gives the same answer at any time.
func Concerns(member string, w entry.Write, get func(key []byte) ([]byte, error)) (concerned bool, err error) {
	if err = EachConcerned(w, get, func(name string) { concerned = concerned || name == member }); concerned {
		return true, nil
	}
	return false, err
}

// EachConcerned visits, perhaps more than once, every member for which Concerns is true.
func EachConcerned(w entry.Write, get func(key []byte) ([]byte, error), visit func(member string)) error {
	if eachMentioned(w, visit); ops[w.Op].parties&thoseOfCredit == 0 {
		return nil
	}
	value, err := get(CreditKey(w.Document))
	if err != nil {
		return err
	}
	c, err := DecodeCredit(w.Document, value)
	if err == nil {
		c.eachParty(visit)
	}
	return err
}

// concern notes in the sketch a member that EachConcerned or EachBystander would visit.
func (s *step) concern(member string) { s.sketcher.Concern(s.roster.SetOf(member)) }

func (s *step) concernMentioned() {
	if !s.has(governance.RecordedBystanders) { // Only a Witness can tell the bystanders.
		s.sketcher.Concern(rules.Others)
	} else if s.op().parties&thoseNamed != 0 {
		s.event.eachMentioned(s.concern)
	}
}
