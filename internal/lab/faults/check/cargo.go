package check

import (
	"slices"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/lab/faults/record"
	"tidewater.example/tidewater/trade"
)

const silence = 14 * 24 * 60 * 60 * 1000 // after which a bank may keep the bills that it has paid for

// version6 tells whether the version in force locks honoured bills, and knows keep, return and replace.
func (b *books) version6() bool { return b.apply >= 6 }

// judgeBill is judge for an event of a bill that exists.
func (b *books) judgeBill(by string, e trade.Event) (effect func()) {
	key := record.FingerprintOf(e.Document)
	was := b.bills[key]
	become := func(next bill) func() { return func() { next.version = was.version + 1; b.bills[key] = next } }
	inHand, carrier := was.is(by, e.Version, false), by == trade.Issuer(e.Document)
	switch e.Op {
	case trade.OpTransfer:
		next := bill{holder: e.Holder.Member}
		if b.version6() && next.holder != by {
			next.giver = by
		}
		return when(inHand, become(next))
	case trade.OpReturn:
		return when(inHand && was.giver != "" && e.Holder.Member == was.giver, become(bill{holder: was.giver}))
	case trade.OpSurrender:
		return when(inHand && e.ForAmendment, become(bill{holder: by, state: surrendered}))
	case trade.OpRejectSurrender:
		return when(carrier && was == bill{holder: e.Surrenderer, version: e.Version, state: surrendered}, become(bill{holder: was.holder}))
	case trade.OpReplace:
		return when(carrier && b.version6() && b.mayReplace(e), func() { b.replace(e) })
	}
	return nil
}

func oldBills(e trade.Event) []trade.BillVersion {
	return append(slices.Clone(e.Bills), trade.BillVersion{ID: e.Document, Version: e.Version})
}

func (b *books) mayReplace(e trade.Event) bool {
	for _, issued := range e.Issued {
		for _, old := range oldBills(e) {
			if b.bills[record.FingerprintOf(issued.ID)].version > 0 ||
				b.bills[record.FingerprintOf(old.ID)] != (bill{holder: issued.Holder.Member, version: old.Version, state: surrendered}) {
				return false
			}
		}
	}
	return true
}

func (b *books) replace(e trade.Event) {
	for _, issued := range e.Issued {
		b.bills[record.FingerprintOf(issued.ID)] = bill{holder: issued.Holder.Member, version: 1}
		for _, old := range oldBills(e) {
			b.bills[record.FingerprintOf(old.ID)] = bill{holder: issued.Holder.Member, version: old.Version + 1, state: replaced}
			b.paidUnder[issued.ID] = append(b.paidUnder[issued.ID], b.paidUnder[old.ID]...)
		}
	}
}

// judgeAfterHonour is judge for a dispute, a reimbursement or a keep. The only confirmer that the books know is the nominated bank.
func (b *books) judgeAfterHonour(c *credit, d *drawing, by entry.Header, e trade.Event) (effect func()) {
	answers := !b.version1 && by.Member == c.issuer && d.payer != "" && d.payer != c.issuer && !d.reimbursed
	namesLocked := d.forwarded && len(e.Bills) > 0 && d.has(e.Bills) && b.hold(d.payer, e.Bills, true)
	switch e.Op {
	case trade.OpDispute:
		return when(answers && !d.disputed, func() { d.disputed = true })
	case trade.OpReimburse:
		return when(answers && !e.ToConfirmer && e.WithoutBills == d.kept && (namesLocked || !d.forwarded && len(e.Bills) == 0), func() {
			d.reimbursed, d.forwarded = true, false
			b.move(e.Bills, c.issuer, false)
		})
	case trade.OpKeep:
		return when(namesLocked && by.Member == d.payer && (d.disputed || by.Time > d.honouredAt+silence), func() {
			d.kept, d.forwarded = true, false
			b.move(e.Bills, d.payer, false)
		})
	}
	return nil
}
