package trade_test

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/trade"
)

// addVersion2 gives an event what only version 2 knows, and returns who signs it.
func (r *run) addVersion2(who string, e *trade.Event) string {
	e.Expiry -= entry.Time(pick(r, 0, 0, 0, 500))
	if e.Claim = r.twin.claim(pick(r, e.Document, e.Document, "shipper1/A")); e.Claim.Version > 0 {
		e.Claim.Version += pick[uint64](r, 0, 0, 0, 1)
	}
	if b := r.twin.bills[e.Document]; b != nil && e.Op == trade.OpIssueBill {
		e.Holder = pick(r, e.Holder, b.holder)
	}
	if e.Op == trade.OpCertify && r.IntN(2) == 0 { // it changes nothing, so half of its turns go to transfers
		e.Op, e.Ref, e.Version = trade.OpTransfer, "", r.twin.version(trade.BillKey(e.Document))
	}
	if c := r.twin.credits[e.Document]; c != nil && trade.KindOf(e.Op) == trade.KindCredit && r.IntN(2) == 0 {
		who = r.aim(who, e, c)
	}
	if c := r.twin.credits["bank1/A"]; c != nil && (e.Op == trade.OpTransfer || e.Op == trade.OpIssueBill) { // so that bills are drawn on, and again
		e.Holder = pick(r, e.Holder, c.parties.Beneficiary, c.parties.Beneficiary)
	}
	signer := pick(r, everyone...)
	if r.IntN(20) > 0 {
		signer = r.twin.successors[who]
	}
	if signer == "" || e.Op == trade.OpPutRecord || r.IntN(10) == 0 {
		return who
	}
	e.For = who
	return signer
}

// aim makes an event likely to be saved: a new presentation of the beneficiary's bills, or a bank's act on the latest.
func (r *run) aim(who string, e *trade.Event, c *twinCredit) string {
	var bills []string
	latest := fmt.Sprint(3 + len(c.drawings))
	if e.Op == trade.OpPresent {
		who, e.Drawing, e.Share = c.parties.Beneficiary.Member, fmt.Sprint(4+len(c.drawings)), trade.Whole/10
		bills = slices.DeleteFunc(slices.Sorted(maps.Keys(r.twin.bills)), func(id string) bool { return r.twin.bills[id].holder.Member != who || r.IntN(2) == 0 })
	} else if d := c.drawings[latest]; d != nil {
		who, e.Drawing, bills = cmp.Or(pick(r, trade.Issuer(e.Document), c.parties.Nominated, c.confirmer()), who), latest, d.bills
	}
	e.Bills = nil
	for _, id := range bills {
		e.Bills = append(e.Bills, trade.BillVersion{ID: id, Version: r.twin.version(trade.BillKey(id))})
	}
	return who
}

// govern now and then raises the version, or names a successor.
func (r *run) govern() {
	m, leaver, successor := r.twin, pick(r, everyone...), pick(r, everyone...)
	_, known := m.members[leaver]
	switch {
	case r.IntN(500) > 0:
	case m.old:
		m.old = false
		r.world.setVersion(2)
	case known && m.members[successor] && leaver != successor && leaver[0] == successor[0]:
		m.members[leaver], m.successors[leaver] = false, successor
		r.world.succeed(leaver, successor)
	}
}
