package trade

import (
	"cmp"
	"slices"

	"tidewater.example/tidewater/entry"
)

// A law reports a kind of violation unless it holds. A kind that starts with excuse fails no test.
type law func(holds bool, kind string)

const excuse = "by design, "

// paidUnderVersion1 is a bit of state.paid, beside those of the credits.
const paidUnderVersion1 = 1 << 2

// bit is a member's place in a set.
func (x *explorer) bit(member string) uint8 { return 1 << (slices.Index(x.members, member) + 1) >> 1 }

// presentsAsSuccessor tells whether a move is what version 5 has added: the successor of a beneficiary that has left
// presents, in that name, a bill which it holds in its own for the same customer.
func (v *view) presentsAsSuccessor(m move, b Bill) bool {
	if m.Op != OpPresent || m.who != v.left || m.signer != v.successor {
		return false
	}
	owner := v.credits[(m.row-drawingRow)/2].Beneficiary
	return m.who == owner.Member && b.Holder == Party{Member: m.signer, Customer: owner.Customer}
}

// judgeEvent holds one saved event to the laws, and notes in after what later laws must know of it.
func (x *explorer) judgeEvent(before, after *view, m move, w entry.Write, must law) {
	named := func(member string) bool { // which is all that tells a member under version 2, short of reading the bill's past
		concerns, _ := Concerns(member, w, func(key []byte) ([]byte, error) { return after.Get(key), nil })
		return member == "" || member == m.who || concerns
	}
	told := func(member string) bool {
		concerns := named(member)
		_ = EachBystander(2, w, func([]byte) ([]byte, error) { return after.told, nil }, func(name string) { concerns = concerns || name == member })
		return concerns
	}
	if m.change != "" {
		return
	}
	actor := m.who
	if m.who == before.left {
		actor = cmp.Or(before.successor, m.who)
		finishes := m.Op == OpIssueBill && before.bills[m.row].State == Void || KindOf(m.Op) == KindBill && before.bills[m.row].State != 0 ||
			KindOf(m.Op) == KindCredit && m.Op != OpIssueCredit
		must(finishes && !slices.Contains([]entry.Op{OpPledge, OpAdvise, OpConfirm, OpAmend, OpNoteBill, OpNoteCredit, OpCertify}, m.Op), "a leaver begins something")
	}
	must(m.signer == actor, "a write is signed by another than the member, or than its successor once it has one")
	if m.Op == OpCertify {
		e, _ := ParseEvent(w)
		b, c := before.bills[m.row], e.Claim
		must(named(b.Holder.Member) && named(b.Endorsee.Member), "the holder or the endorsee is not told of a certificate")
		must(before.rows == after.rows, "certifying changes a row")
		must(c.State == b.State && c.Holder == b.Holder && c.Endorsee == b.Endorsee && c.Pledged == b.Pledged && c.Credit == b.Credit, "a falsehood is certified")
	}
	for i, b := range before.bills {
		a := after.bills[i]
		if before.rows[i] == after.rows[i] {
			continue
		}
		byHolder, titled := m.who == b.Holder.Member, b.Endorsee.IsZero() || b.Endorsee == b.Holder
		ofOffer := OpTake <= m.Op && m.Op <= OpUnwind
		bySuccessor := before.presentsAsSuccessor(m, b)
		if bySuccessor {
			after.heirs[i] = m.signer
		} else if a.Credit == "" {
			after.heirs[i] = ""
		}
		// Only the row for feeds tells that successor of its drawing's events.
		inherited := bySuccessor || before.heirs[i] != "" && b.Credit == m.Document && b.Drawing == m.Drawing
		passes := x.judgeOffer(b, a, m, before.left, must)
		must(told(b.Offer.To.Member) && told(a.Offer.To.Member), "the recipient of an offer is not told of: "+OpName(m.Op))
		must((named(a.Holder.Member) || ofOffer && !passes || inherited && a.Holder == b.Holder) && named("carrier"), "the holder or the carrier is not told of: "+OpName(m.Op))
		must(told(b.Holder.Member), "the last holder is not told of: "+OpName(m.Op))
		must(told(b.Endorsee.Member) && told(a.Endorsee.Member), "an endorsee is not told of: "+OpName(m.Op))
		if endsVersion1Fault := x.rises && !titled && b.State != Active; !endsVersion1Fault && !ofOffer {
			must(named(b.Holder.Member) || inherited, "under version 2, the last holder is not told of: "+OpName(m.Op))
			changed := a.Endorsee != b.Endorsee || a.State != b.State
			must(!changed || named(b.Endorsee.Member) && named(a.Endorsee.Member), "under version 2, an endorsee is not told that its title ends or begins")
		}
		paidFor := m.Op == OpHonour && b.Credit == m.Document && b.Drawing == m.Drawing
		must(a.Holder.Member != before.left || slices.Contains([]string{b.Holder.Member, b.Endorsee.Member}, before.left) || paidFor || passes && b.Offer.Taken, "a leaver is given a bill")
		if b.State == 0 || b.State == Void {
			must(m.who == "carrier" && a.State == Active && !a.Pledged, "a bill is not issued by its carrier")
			must(b.State == 0 || a.Holder == b.Holder || x.rises && !titled, "a new issue takes a bill from the party that surrendered it")
			must(b.State == 0 || a.Holder == b.Holder, excuse+"a bill surrendered without the title may be issued again to anyone")
			must(b.State == 0 || a.Endorsee == b.Endorsee, excuse+"a new issue may change the title")
			continue
		}
		must(b.State != Accomplished && b.State != OnPaper, "a bill changes that is accomplished or on paper")
		must(a.State != OnPaper || b.State == SurrenderedForPaper && m.who == "carrier", "a bill is switched to paper unasked")
		must(a.Holder == b.Holder || byHolder && b.State == Active && b.Credit == "" || paidFor || passes, "possession passes without the holder")
		must(a.Endorsee == b.Endorsee && a.Named == b.Named || (byHolder || passes && b.Offer.Endorse) && titled && !b.Straight && !b.Named && b.Credit == "", "title passes without its owner")
		must(!a.Surrendered() || byHolder && titled && b.Credit == "", "a bill is surrendered without the party that has the title")
		must(a.State != Void || b.State == SurrenderedForAmendment && m.who == "carrier", "a bill is voided unasked")
		must(a.State != Accomplished || b.State == SurrenderedForDelivery && m.who == "carrier", "a bill is accomplished unasked")
		must(!b.Pledged || byHolder && (m.Op == OpRelease || a.Pledged && a.Holder == b.Holder && a.State == Active && a.Credit == ""), "a pledge does not hold")
		if m.Op == OpPresent {
			owner := before.credits[(m.row-drawingRow)/2].Beneficiary
			must(bySuccessor || byHolder && (b.Holder == owner || b.Holder.Customer == ""), "a bill that is held for one customer draws the credit of another")
		}
		if paidFor {
			j := (m.row - drawingRow) / 2
			must(before.paid[i]>>j&1 == 0, "a bill is paid for twice under one credit")
			if before.paid[i]>>(1-j)&1 == 1 {
				first, second := before.credits[0].Beneficiary, before.credits[1].Beneficiary
				must(first.Customer != second.Customer || !before.one(first.Member, second.Member), "a beneficiary is paid twice for one bill, under two credits")
				must(false, excuse+"a bill that is sold on pays each seller")
			}
			must(b.Endorsee.IsZero() || b.Endorsee.Member == m.who, excuse+"a bank may pay for a bill whose title it does not get")
			must(before.paid[i]&paidUnderVersion1 == 0, excuse+"a bill paid for under version 1 may be paid for once more")
			if before.version1 {
				after.paid[i] |= paidUnderVersion1
			} else {
				after.paid[i] |= 1 << j
			}
		}
	}
	if KindOf(m.Op) != KindCredit {
		return
	}
	i := slices.Index(creditIDs, m.Document)
	b, a, issuer, me := before.credits[i], after.credits[i], Issuer(m.Document), x.bit(m.who)
	must(named(issuer) && named(a.Beneficiary.Member) && named(a.Nominated) && named(a.Advising) && named(a.Confirming), "a party to a credit is not told")
	must(b.State == 0 || a.CreditParties == b.CreditParties && (b.State == Open || a.State == b.State), "a credit changes its parties, or opens again")
	must(a.Confirmed == b.Confirmed || a.Confirmer() == m.who, "a bank is made the confirmer, or let off, by another")
	switch m.Op {
	case OpIssueCredit, OpAmend, OpCancel:
		must(m.who == issuer && !b.Amendment.Pending, "terms are offered by another than the issuer, or an offer is replaced")
		must(m.Op != OpIssueCredit || before.now() <= a.Expiry, "a credit is issued that has expired")
	case OpConfirm:
		must(b.Confirming != "", "a nominated bank confirms unasked, and so gains a veto over amendments")
	case OpAcceptAmendment:
		after.accepted[i] |= me
		for _, d := range before.drawings[2*i : 2*i+2] {
			strands := d.Live() && b.Drawn+d.Share <= b.Cap && a.Drawn+d.Share > a.Cap
			must(!strands, excuse+"a lower cap that the beneficiary has accepted also binds a drawing that is waiting")
		}
	case OpRejectAmendment:
		must(before.accepted[i]&me == 0, "a party takes back its acceptance of an amendment")
	case OpClose:
		must(before.now() > b.Expiry, "a credit is closed before it expires")
		must(before.now() > b.Amendment.Terms.Expiry, "an issuer closes a credit under its own pending extension")
	case OpRefuse:
		if !before.version1 {
			after.refused[m.row-drawingRow] |= me
		}
	case OpReimburse, OpDispute:
		d := before.drawings[m.row-drawingRow]
		must(m.who == issuer || m.who == b.Confirmer(), "a stranger answers an honour")
		must((d.State == Honoured || d.State == Settled) && !before.one(m.who, d.Payer), "a bank answers what no other bank has honoured")
		must(!slices.Contains(d.ReimbursedBy, m.who), "a bank reimburses twice, or disputes what it has reimbursed")
		must(a.Drawn == b.Drawn && after.drawings[m.row-drawingRow].State == d.State && [2]string(before.rows[:2]) == [2]string(after.rows[:2]), "an answer to an honour draws, or moves a bill")
	case OpWithdraw:
		d, refused := before.drawings[m.row-drawingRow], before.refused[m.row-drawingRow]
		must(m.who == d.Presenter || refused&x.bound(d) == x.bound(d), "a drawing is taken from its presenter while a bank owes an answer")
	case OpHonour:
		d, refused := after.drawings[m.row-drawingRow], before.refused[m.row-drawingRow]
		must(m.who == issuer || m.who == b.Nominated || m.who == b.Confirmer(), "a stranger honours")
		must(m.who == issuer || !d.Late, "another bank binds the issuer to a late drawing")
		must(x.bound(d)&me != 0 || refused&x.bound(d) == 0, "a nominated bank overrides the issuer's or the confirmer's refusal")
		must(x.bound(d)&me != 0 || refused != 0 || before.drawings[m.row-drawingRow].State != Refused, excuse+"a refusal under version 1 binds no other bank")
		must(m.who == issuer || !d.Waived || refused&me != 0, "a bank is recorded as waiving another's refusal")
		must(!before.one(m.who, d.Presenter) || d.Presenter == b.Beneficiary.Member, "one bank uses up a credit with no act of the beneficiary or of any other")
	}
	if b.State == Open && (a.CreditTerms != b.CreditTerms || a.State == Cancelled) {
		needed := x.bit(b.Beneficiary.Member) | x.bit(b.Confirmer())
		must(after.accepted[i]&needed == needed && (b.Amendment.Cancels || a.CreditTerms == b.Amendment.Terms), "terms bind a party that did not accept them")
	}
	if !a.Amendment.Pending {
		after.accepted[i] = 0
	}
	if m.row >= drawingRow && !after.drawings[m.row-drawingRow].Live() {
		after.refused[m.row-drawingRow] = 0
	}
}

// judgeOffer holds a change of a bill to the laws of offers, and tells whether an offer has passed the bill on.
func (x *explorer) judgeOffer(b, a Bill, m move, left string, must law) (passes bool) {
	o := b.Offer
	byHolder, byRecipient := m.who == b.Holder.Member, m.who == o.To.Member
	must(a.Offer.IsZero() || a.State == Active && !a.Pledged && a.Credit == "", "a bill that is not free is on offer")
	must(m.Op != OpOffer || b.newTo(a.Offer.To) != left || left == "", "a leaver is offered a bill")
	if o.Until != notLapsed {
		must(a.Offer.IsZero() || m.Op == OpOffer && byHolder, "an offer outlives its lapse, or is not the holder's")
		return false
	}
	passes = a.Holder != b.Holder
	must(a.State == Active && !a.Pledged && a.Credit == "" && (passes || a.Endorsee == b.Endorsee), "an offer does not lock its bill")
	must(a.Offer.IsZero() || a.Offer.OfferTerms == o.OfferTerms && m.Op != OpOffer, "an open offer changes its terms")
	must(a.Offer.IsZero() || (a.Offer.Taken == o.Taken || byRecipient && !o.Taken) && (a.Offer.HolderUnwinds == o.HolderUnwinds || byHolder) &&
		(a.Offer.RecipientUnwinds == o.RecipientUnwinds || byRecipient), "one side of an offer speaks for the other")
	switch {
	case passes:
		must(a.Holder == o.To && a.Offer.IsZero() && (!o.Endorse || a.Endorsee == o.To), "an offer gives something else than it said")
		must(o.Taken || byRecipient, "an offer gives a bill without the recipient's consent")
		must(!o.AgainstPayment || byHolder && m.Op == OpPaid, "a bill passes without the seller's word of payment")
	case a.Offer.IsZero():
		must(byHolder || byRecipient, "a stranger ends an offer")
		must(!o.AgainstPayment || byRecipient || o.RecipientUnwinds, "a seller backs out alone")
		must(!o.Taken || byHolder || o.HolderUnwinds, "a buyer backs out alone")
	}
	return passes
}

// bound returns the banks that have undertaken to answer a drawing.
func (x *explorer) bound(d Drawing) uint8 {
	if d.Late {
		return x.bit(Issuer(d.Credit))
	}
	return x.bit(Issuer(d.Credit)) | x.bit(d.confirmer)
}
