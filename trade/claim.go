package trade

import (
	"fmt"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/rules"
)

// Claim is what a certify event says of a bill. The zero Claim says that it has never been issued.
type Claim struct {
	Version    uint64     `json:"version"`
	State      BillState  `json:"state"`
	Holder     Party      `json:"holder"`
	Endorsee   Party      `json:"endorsee"`
	Straight   bool       `json:"straight"`
	Named      bool       `json:"named"`
	Pledged    bool       `json:"pledged"`
	Credit     string     `json:"credit,omitempty"` // with Drawing, the drawing that locks it
	Drawing    string     `json:"drawing,omitempty"`
	Commitment Commitment `json:"commitment"`
	Offer      Offer      `json:"offer,omitzero"` // which has lapsed if the entry is dated after its Until
}

// Claim returns the one claim that is true of the bill at its version.
func (b *Bill) Claim() Claim {
	return Claim{b.Version, b.State, b.Holder, b.Endorsee, b.Straight, b.Named, b.Pledged, b.Credit, b.Drawing, b.Commitment, b.Offer}
}

// Summary gives the claim in words. They are in the past tense, since a timeline or a repeat shows them long afterwards.
func (c *Claim) Summary(id string) string {
	if c.Version == 0 {
		return "bill " + id + " had not been issued"
	}
	b := c.bill(id)
	return b.summary("was")
}

func (c *Claim) bill(id string) Bill {
	return Bill{
		ID: id, State: c.State, Holder: c.Holder, Endorsee: c.Endorsee, Straight: c.Straight, Named: c.Named, Pledged: c.Pledged,
		Credit: c.Credit, Drawing: c.Drawing, Offer: c.Offer, History: History{Version: c.Version},
	}
}

func (c *Claim) append(b []byte) []byte {
	if b = entry.AppendUint(b, c.Version); *c == (Claim{}) {
		return b
	}
	b = c.Endorsee.append(c.Holder.append(append(b, byte(c.State), packFlags(c.Straight, c.Named, c.Pledged, !c.Offer.IsZero()))))
	return append(c.Offer.appendIfAny(appendLock(b, c.Credit, c.Drawing)), c.Commitment[:]...)
}

func readClaim(r *entry.Reader) (c Claim) {
	if c.Version = r.Uint(); c.Version == 0 {
		return c
	}
	c.State = BillState(r.Below(uint64(Replaced) + 1))
	var offered bool
	unpackFlags(r, &c.Straight, &c.Named, &c.Pledged, &offered)
	if c.Holder, c.Endorsee = readParty(r), readParty(r); c.State == 0 || c.Holder.IsZero() {
		r.Failf("it claims that a bill has been issued, but names no state or no holder")
	}
	if c.Credit, c.Drawing = readLock(r); c.Credit != "" {
		failOn(r, checkID(c.Credit))
		failOn(r, checkNumber(c.Drawing))
	}
	if offered {
		c.Offer = readOffer(r)
	}
	c.Commitment = Commitment(r.Hash())
	return c
}

// certify requires that a claim is true. All that it says changes only with the bill's version, so a
// claim that is false at its version is false for good.
func (s *step) certify(b *Bill) error {
	if !b.Offer.IsZero() {
		s.sketcher.IsAfter(b.Offer.Until) // a verifier tells by the entry's date whether the offer had lapsed
	}
	switch c := &s.event.Claim; {
	case c.Version > b.Version && b.Version == 0:
		return rules.NotNow(RuleNotFound, "bill %s has not been issued", b.ID)
	case c.Version > b.Version:
		return rules.NotNow(RuleFutureVersion, "the claim is about version %d: %s", c.Version, b.Summary())
	case c.Version < b.Version:
		return b.refuse(RuleConflict, fmt.Sprintf("the claim is about version %d, which is past", c.Version))
	case c.Version == 0 && !IsSealed(b.ID) && s.sealsNumber(b.ID):
		return rules.Refuse(RuleSealsNumbers, "%s seals its numbers, so nobody can certify that one was never issued", Issuer(b.ID))
	case *c != b.Claim():
		return b.refuse(RuleWrongState, "the claim differs from the bill in its state, its parties or its commitment")
	}
	return nil
}
