package gateway

import (
	"strings"
	"testing"

	"tidewater.example/tidewater/trade"
)

func (w *world) forms(t *testing.T) {
	byEvent := map[any]object{}
	for _, form := range w.as("auditor1").ok(t, "/v1/forms", nil)["forms"].([]any) {
		byEvent[form.(object)["event"]] = form.(object)
	}
	if len(byEvent) != len(trade.Definitions()) {
		t.Errorf("there are %d forms for %d events", len(byEvent), len(trade.Definitions()))
	}
	expect(t, byEvent["credit.settle"], object{"path": "/v1/credits/settle", "of_drawing": true, "names_version": false, "inputs": []any{}})
	expect(t, byEvent["bill.transfer"]["inputs"].([]any)[0].(object), object{"name": "to", "type": "party", "required": true})
}

// cargo returns a mis-issue, keeps the bill of a disputed drawing, and splits and merges it.
func (w *world) cargo(t *testing.T) {
	const bill, credit = "shipper1/CARGO", "bank4/CARGO"
	issue, drawing := object{"file": file("cargo"), "number": "CARGO", "blank": true}, object{"id": credit, "drawing": "D"}
	allowed := func(member, query string) any {
		return w.as(member).ok(t, "/v1/steps?"+query, nil, "Authorization", "Bearer "+testTokens.Write)["steps"].([]any)[0].(object)["allowed"]
	}
	w.twice(t, "bank4", "/v1/credits/issue", object{"file": file("terms"), "number": "CARGO", "beneficiary": "shipper2", "nominated": "bank2", "expiry": "2099-04-30"})
	issue["holder"] = "bank3"
	w.twice(t, "shipper1", "/v1/bills/issue", issue)
	w.twice(t, "bank3", "/v1/bills/return", at(bill, 1))
	issue["holder"], issue["version"] = "shipper2", 2
	w.twice(t, "shipper1", "/v1/bills/issue", issue)
	w.twice(t, "shipper2", "/v1/credits/present", object{"id": credit, "drawing": "D", "bills": []string{bill}, "percent": "10"}, keyHeader, "cargo")
	w.twice(t, "bank2", "/v1/credits/honour", drawing, keyHeader, "cargo")
	expect(t, w.as("bank4").ok(t, "/v1/lists/awaiting?kind=drawing", nil)["items"].([]any)[0].(object)["drawing"].(object), object{"held_by": "bank2"})
	w.twice(t, "bank4", "/v1/credits/dispute", drawing, keyHeader, "cargo")
	w.twice(t, "bank2", "/v1/credits/keep", drawing, keyHeader, "keep")
	w.as("bank4").send(t, "/v1/credits/reimburse", drawing, keyHeader, "pay").is(t, 422, "refused", "bills-kept", "kept by bank2")
	w.twice(t, "bank2", "/v1/bills/surrender", at(bill, 6, object{"for_amendment": true}))
	if allowed("shipper1", "kind=bill&event=bill.replace&id="+bill) != true || allowed("bank4", "kind=credit&event=credit.reimburse&drawing=D&id="+credit) != true {
		t.Error("the steps lack the replacement, or the reimbursement without bills")
	}
	w.twice(t, "bank4", "/v1/credits/reimburse", object{"id": credit, "drawing": "D", "without_bills": true}, keyHeader, "pay")

	w.as("shipper1").send(t, "/v1/bills/accept", at(bill, 7)).is(t, 400, "refused", "paid-bill", "replace")
	large := file(strings.Repeat("east", maxBody))
	split := at(bill, 7, object{"files": []any{large, file("west")}, "bills": []any{object{"number": "east", "blank": true}, object{"number": "west", "endorsee": "bank2"}}})
	east := w.twice(t, "shipper1", "/v1/bills/replace", split)["issued"].([]any)[0].(object)
	expect(t, w.as("bank2").ok(t, "/v1/bills/check", object{"file": large, "receipt": east["receipt"]})["bill"].(object), object{"id": "shipper1/EAST", "holder": "bank2"})
	salted := w.as("shipper1").ok(t, "/v1/proofs/salted", object{"position": east["receipt"].(object)["position"], "file": large})
	expect(t, salted, object{"salt": east["receipt"].(object)["salt"]})
	merge := at("shipper1/EAST", 2, object{"merge": []string{"shipper1/WEST"}, "files": []any{file("all")}, "bills": []any{object{"number": "ALL", "blank": true}}})
	for _, part := range []string{"shipper1/EAST", "shipper1/WEST"} {
		w.twice(t, "bank2", "/v1/bills/surrender", at(part, 1, object{"for_amendment": true}))
	}
	w.as("shipper1").send(t, "/v1/bills/replace", merge).is(t, 400, "refused", "malformed", "merge_versions")
	merge["merge_versions"] = []int{2}
	w.twice(t, "shipper1", "/v1/bills/replace", merge)
	expect(t, w.as("bank2").ok(t, "/v1/bills/show?id=shipper1/WEST", nil), object{"state": "replaced"})
}
