package trade_test

import (
	"slices"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/trade"
)

func (m *twin) applyToDrawing(who string, e trade.Event, c *twinCredit, now entry.Time) bool {
	d, p := c.drawings[e.Drawing], c.parties
	itsBank := who == p.Nominated || who == p.Advising
	var bills []string
	current, inHand, unpaid := true, true, true
	for _, named := range e.Bills {
		b := m.bills[named.ID]
		bills = append(bills, named.ID)
		current = current && named.Version == m.version(trade.BillKey(named.ID))
		inHand = inHand && b != nil && b.state == "active" && b.holder.Member == who && !b.pledged && !m.locked(named.ID) &&
			(m.old || b.holder == p.Beneficiary || itsBank && b.holder.Customer == "")
		unpaid = unpaid && !m.paid(named.ID, p.Beneficiary)
	}
	if e.Op == trade.OpPresent && d == nil && current && inHand && unpaid && (who == p.Beneficiary.Member || itsBank && m.members[who]) {
		c.drawings[e.Drawing] = &twinDrawing{state: "presented", presenter: who, late: now > c.terms.Expiry, share: e.Share, bills: bills, touched: !m.old}
		return true
	}
	if d == nil {
		return false
	}
	drawn, _ := c.totals()
	issuer, confirmer := trade.Issuer(e.Document), c.confirmer()
	refused := func(bank string) bool { return slices.Contains(d.refusers, bank) }
	pays := who == issuer || who == p.Nominated || who == confirmer
	honours := m.old || (d.presenter == p.Beneficiary.Member || !m.one(who, d.presenter)) &&
		(who == issuer || !d.late && (who == confirmer || m.members[who] && !refused(issuer) && !refused(confirmer)))
	returns := who == issuer && refused(issuer) && (d.late || confirmer == "" || refused(confirmer))
	answers := (who == issuer || who == confirmer) && d.payer != "" && !m.one(who, d.payer) && !slices.Contains(d.reimbursers, who)
	namesBills := current && slices.Equal(bills, d.bills)
	switch op := e.Op; {
	case op == trade.OpHonour && pays && honours && d.live() && namesBills && unpaid && drawn+d.share <= c.terms.Cap:
		d.waived = refused(who) || d.state == "refused" && (m.old || who == issuer)
		d.state, d.payer, d.oldHonour = "honoured", who, m.old
		for _, id := range bills {
			m.bills[id].holder = trade.Party{Member: who}
		}
	case op == trade.OpRefuse && pays && m.old && d.state == "presented":
		d.state = "refused"
	case op == trade.OpRefuse && pays && !m.old && d.live() && !refused(who):
		d.state, d.refusers = "refused", append(d.refusers, who)
	case op == trade.OpWithdraw && (who == d.presenter || returns) && d.live() && namesBills:
		d.state = "withdrawn"
	case op == trade.OpSettle && who == d.payer && d.state == "honoured":
		d.state = "settled"
	case op == trade.OpReimburse && answers:
		d.reimbursers = append(d.reimbursers, who)
	case op == trade.OpDispute && answers && !slices.Contains(d.disputers, who):
		d.disputers = append(d.disputers, who)
	default:
		return false
	}
	d.touched = !m.old
	return true
}
