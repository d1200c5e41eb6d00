package office

import (
	"context"
	"fmt"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/trade"
)

// These stages of a deal race the events of version 6. A node of the release before cannot parse them, so they wait for the vote.

func (d *deal) learnVersion(ctx context.Context) {
	roster, err := d.clients[d.issuer].Roster(ctx, client.Read{Stale: true})
	d.version6 = err == nil && roster.Has(governance.Reimbursement)
}

// forward has the issuer dispute and reimburse what the nominated bank has honoured, while that bank keeps the bills or gives them away.
// It also tries to give back the one that it was sent.
func (d *deal) forward() (steps []func()) {
	for i := range drawings {
		locked, keeps := d.bill(i, 3), d.step(d.nominated, trade.Keep(d.id, d.ref("keep", i), number(i), d.bill(i, 3)))
		reimburses := d.step(d.issuer, trade.Reimburse(d.id, d.ref("reimburse", i), number(i), locked...))
		steps = append(steps, d.step(d.nominated, trade.Transfer(d.bills[i], 3, trade.Party{Member: d.beneficiary})))
		if d.random.IntN(2) == 0 {
			steps = append(steps, keeps, reimburses)
			continue
		}
		steps = append(steps, func() {
			d.try(d.issuer, trade.Dispute(d.id, d.ref("dispute", i), number(i), trade.Commitment{}))
			together(keeps, reimburses)
			d.try(d.issuer, trade.Event{Op: trade.OpReimburse, Document: d.id, Ref: d.ref("reimburse-kept", i), Drawing: number(i), WithoutBills: true}.Write())
		})
	}
	return append(steps, d.step(d.nominated, trade.Return(d.bills[1], 2, trade.Restored{Holder: trade.Party{Member: d.beneficiary}})),
		d.step(d.nominated, trade.Transfer(d.bills[1], 2, trade.Party{Member: d.issuer})))
}

// split has the issuer surrender a bill that it may have paid for. Two replacements race a rejection, and the beneficiary then presents a part.
func (d *deal) split() (steps []func()) {
	for i := range 2 {
		id, carrier := d.bills[2*i], trade.Issuer(d.bills[2*i])
		replace := func(version uint64, parts ...int) entry.Write {
			var issued []trade.IssuedBill
			for _, part := range parts {
				issued = append(issued, trade.IssuedBill{ID: fmt.Sprint(id, "-", part), Commitment: trade.Commitment{byte(part)}, Holder: trade.Party{Member: d.issuer}})
			}
			return trade.Replace([]trade.BillVersion{{ID: id, Version: version}}, issued)
		}
		rejects := d.random.IntN(3) == 0 // which is quick, and would otherwise nearly always win
		steps = append(steps, func() {
			for version := uint64(3); version <= 4; version++ { // after its own honour, or its reimbursement
				if d.try(d.issuer, trade.Surrender(id, version, true)) {
					rivals := []func(){d.step(carrier, replace(version+1, 1, 2)), d.step(carrier, replace(version+1, 1, 3))}
					if rejects {
						rivals = append(rivals, d.step(carrier, trade.RejectSurrender(id, version+1, d.issuer)))
					}
					together(rivals...)
					d.try(d.issuer, trade.Transfer(id+"-1", 1, trade.Party{Member: d.beneficiary}))
					again := trade.Presentation{Drawing: fmt.Sprint("AGAIN", i), Share: 1, Bills: []trade.BillVersion{{ID: id + "-1", Version: 2}}}
					d.try(d.beneficiary, trade.Present(d.id, d.ref("again", i), again))
					return
				}
			}
		})
	}
	return steps
}
