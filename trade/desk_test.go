package trade_test

import (
	"fmt"
	"math/rand/v2"

	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/trade"
)

// desk draws the random work of members that have several keys, and that change their controls now and then.
type desk struct {
	*world
	*rand.Rand
	filings []attempt // the writes that have been filed
}

var (
	deskMembers = []string{"bank1", "bank2", "shipper1"}
	deskLists   = []governance.Events{
		nil, {"all"}, {"all"}, {"bill", "credit"}, {"bill.transfer"}, {"bill.endorse", "bill.surrender"}, {"bill.transfer", "bill.surrender", "credit.honour"},
	}
)

func newDesk(seed uint64, version int) *desk {
	d := &desk{world: newWorld(), Rand: rand.New(rand.NewPCG(seed, 4))}
	d.setVersion(version)
	for _, member := range deskMembers {
		d.changeControls(member)
	}
	return d
}

func oneOf[T any](d *desk, choices ...T) T { return choices[d.IntN(len(choices))] }

func (d *desk) changeControls(name string) {
	m := governance.Member{Name: name, Keys: []governance.Key{{Number: 1}, {Number: 2}, {Number: 3, Revoked: d.IntN(8) == 0}}}
	if d.IntN(4) > 0 {
		m.Controls = &governance.Controls{NeedsApproval: oneOf(d, deskLists...)}
		m.Keys[1].Limits = &governance.Limits{Writes: oneOf(d, deskLists...), Approves: oneOf(d, deskLists...)}
	}
	d.put(m)
}

func (d *desk) instruction(member string, body []byte) trade.Instruction {
	id := trade.InstructionID(member, body)
	in, _ := trade.DecodeInstruction(id, d.rows[string(trade.Key(trade.KindInstruction, id))])
	return in
}

// next returns a write, and picks the key that signs it.
func (d *desk) next() attempt {
	if d.key, d.time = 1+d.Uint32N(3), d.time+1; d.IntN(50) == 0 {
		d.changeControls(oneOf(d, deskMembers...))
	}
	if len(d.filings) == 0 || d.IntN(2) == 0 {
		a := d.newEvent()
		if d.IntN(2) == 0 {
			d.filings = append(d.filings, a)
			a.write = trade.FileInstruction(a.who, 0, a.write)
		}
		return a
	}
	a := oneOf(d, d.filings[max(0, len(d.filings)-3):]...)
	in, e := d.instruction(a.who, a.write.Body()), must(trade.ParseEvent(a.write))
	switch d.IntN(8) {
	case 0:
		a.write = trade.CancelInstruction(in.ID, in.Version)
	case 1:
		a.write = trade.FileInstruction(a.who, in.Version, a.write)
	case 2: // the write itself, again
	default:
		if e.Op == trade.OpPresent && d.IntN(2) == 0 {
			e.Bills[0].Version--
		}
		e.Approval = &trade.Approval{FiledBy: in.FiledBy, ApprovedBy: d.key, Version: oneOf(d, in.Version, in.Version, 1)}
		a.write = e.Write()
	}
	return a
}

func (d *desk) newEvent() attempt {
	number := d.time / 300 // Bills end, so new ones must come.
	bill, credit := fmt.Sprintf("shipper1/B%d", number), fmt.Sprintf("bank2/C%d", number)
	if d.rows[string(trade.BillKey(bill))] == nil {
		return attempt{"shipper1", trade.IssueBill(bill, 0, trade.BillTerms{Holder: party("bank1"), Commitment: trade.Commitment{byte(d.time)}})}
	} else if d.rows[string(trade.CreditKey(credit))] == nil {
		terms := trade.CreditTerms{Expiry: trade.MaxExpiry, Cap: trade.Whole, Commitment: trade.Commitment{byte(d.time)}}
		return attempt{"bank2", trade.IssueCredit(credit, trade.CreditParties{Beneficiary: party("bank1")}, terms)}
	}
	b, other := d.bill(bill), party(oneOf(d, "bank1", "bank1", "bank2"))
	who, e := b.Holder.Member, trade.Event{Document: bill, Version: b.Version}
	e.Op = oneOf(d, trade.OpTransfer, trade.OpEndorse, trade.OpPledge, trade.OpRelease, trade.OpSurrender, trade.OpSurrenderForPaper, trade.OpOffer, trade.OpPresent, trade.OpPresent)
	switch {
	case b.Credit != "":
		e.Op = oneOf(d, trade.OpWithdraw, trade.OpWithdraw, trade.OpHonour)
	case b.Surrendered():
		who, e.Op = "shipper1", oneOf(d, trade.OpAcceptSurrender, trade.OpRejectSurrender, trade.OpRejectSurrender, trade.OpRejectSurrender)
	case !b.Offer.IsZero() && d.IntN(8) > 0:
		who, e.Op = oneOf(d, who, b.Offer.To.Member), oneOf(d, trade.OpTake, trade.OpTake, trade.OpDecline, trade.OpRetract, trade.OpPaid, trade.OpUnwind)
		other = b.Offer.To
	}
	e.Holder, e.Endorsee, e.Surrenderer, e.ForAmendment = other, oneOf(d, b.Holder, trade.Party{}), b.Holder.Member, d.IntN(2) == 0
	e.Offer, e.LapseMillis = trade.OfferTerms{To: other, AgainstPayment: d.IntN(2) == 0, Endorse: d.IntN(2) == 0}, 60
	if e.Op != trade.OpTransfer && e.Op != trade.OpPaid && d.IntN(2) == 0 {
		e.Holder = trade.Party{}
	}
	if trade.KindOf(e.Op) == trade.KindCredit {
		e.Document, e.Version, e.Ref, e.Drawing, e.Share = credit, 0, fmt.Sprintf("R%d", d.time), b.Drawing, 1
		e.Bills = []trade.BillVersion{{ID: bill, Version: b.Version}}
	}
	if e.Op == trade.OpPresent {
		e.Drawing, e.Bills[0].Version = e.Ref, b.Version+d.Uint64N(2)
	}
	if e.Op == trade.OpHonour {
		who = "bank2"
	}
	return attempt{who, e.Write()}
}
