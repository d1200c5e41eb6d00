package gateway

import (
	"fmt"
	"testing"
)

// offers takes a bill through every event of an offer, each sent through two gateways, and then onto paper.
func (w *world) offers(t *testing.T) {
	issued := w.as("shipper1").ok(t, "/v1/bills/issue", object{"file": file("offered"), "number": "OFFERED", "holder": "bank3", "endorsee": "bank3"})
	id, version := issued["id"].(string), 0
	step := func(member, event string, fields ...object) object {
		version++
		return w.twice(t, member, "/v1/bills/"+event, at(id, version, fields...))
	}
	plain, binding := object{"to": "shipper4:c7", "possession_only": true}, object{"to": "shipper4:c7", "against_payment": true, "endorse": true, "lapses_after": "90m"}
	for _, lasts := range []string{"soon", "0s", "-1h", "2161h"} {
		w.as("bank3").send(t, "/v1/bills/offer", at(id, 1, plain, object{"lapses_after": lasts})).is(t, 400, "refused", "malformed", "")
	}
	w.as("bank3").send(t, "/v1/bills/offer", at(id, 1, object{"to": plain["to"]})).is(t, 400, "refused", "title-stays", "without the title")
	until := step("bank3", "offer", plain)["offer_until"]
	w.as("shipper4").send(t, "/v1/bills/take", at(id, 2)).is(t, 400, "refused", "title-stays", "without the title")
	w.as("shipper4").ok(t, "/v1/preview/bills/take", at(id, 2, object{"possession_only": true}))
	expect(t, w.as("bank3").ok(t, "/v1/bills/show?id="+id, nil), object{"holder": "bank3", "offer": object{"to": plain["to"], "until": until}})
	w.as("bank3").send(t, "/v1/bills/pledge", at(id, 2)).is(t, 424, "not now", "offered", "on offer")
	expect(t, w.as("shipper4").ok(t, "/v1/lists/awaiting", nil)["items"].([]any)[0].(object), object{"id": id})
	step("bank3", "retract")
	step("bank3", "offer", plain)
	step("shipper4", "decline")
	step("bank3", "offer", binding)
	step("shipper4", "take")
	w.as("shipper4").send(t, "/v1/bills/decline", at(id, version+1)).is(t, 424, "not now", "offer-binds", "until it lapses")
	step("shipper4", "unwind")
	step("bank3", "unwind")
	step("bank3", "offer", binding)
	step("shipper4", "take")
	expect(t, w.as("shipper4").ok(t, "/v1/lists/purchases", nil)["items"].([]any)[0].(object), object{"id": id})
	expect(t, w.as("shipper4").ok(t, "/v1/lists/due", nil)["items"].([]any)[0].(object), object{"id": id, "duty": "payment"})
	step("bank3", "paid")
	expect(t, w.as("bank3").ok(t, "/v1/bills/show?id="+id, nil), object{"holder": "shipper4:c7", "endorsee": "shipper4:c7", "offer": nil})
	step("shipper4", "surrender-for-paper")
	step("shipper1", "accept")
	expect(t, w.as("bank3").ok(t, "/v1/bills/check", object{"file": file("offered"), "receipt": issued["receipt"]}), object{"live": false, "state": "on-paper"})
	if events := w.as("shipper4").ok(t, fmt.Sprint("/v1/feed?from=", issued["position"]), nil)["events"].([]any); len(events) != version {
		t.Errorf("the recipient's feed has %d of the %d events", len(events), version)
	}
}
