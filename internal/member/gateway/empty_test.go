package gateway

import (
	"maps"
	"slices"
	"testing"
)

// emptyFields gives, as an unset variable would, each text whose absence means something.
func (w *world) emptyFields(t *testing.T) {
	const credit = "bank1/LC-EMPTY"
	bank := w.as("bank1")
	issue := object{"file": file("terms"), "number": "LC-EMPTY", "beneficiary": "shipper2", "expiry": "2099-04-30"}
	refuses := func(g *served, path string, body object, names ...string) {
		t.Helper()
		for _, name := range names {
			body := maps.Clone(body)
			body[name] = ""
			g.send(t, path, body, keyHeader, "empty "+name).is(t, 400, "refused", "malformed", `"`+name+`" is empty`)
			if body[name] = nil; !slices.Contains(mayBeNull, name) {
				g.send(t, path, body, keyHeader, "null "+name).is(t, 400, "refused", "malformed", `"`+name+`" is null`)
			}
		}
	}
	refuses(bank, "/v1/credits/issue", issue, "tolerance", "nominated", "advising", "confirming")
	bank.ok(t, "/v1/credits/issue", issue)
	refuses(bank, "/v1/credits/amend", at(credit, 1, object{"file": file("new terms")}), "amount", "original", "percent", "tolerance")
	demand := object{"id": credit, "percent": "90"}
	refuses(w.as("shipper2"), "/v1/credits/present", demand, "drawing")
	drawing := object{"id": credit, "drawing": w.as("shipper2").ok(t, "/v1/credits/present", demand, keyHeader, "ninety")["drawing"]}
	refuses(bank, "/v1/credits/honour", drawing, "amount", "original", "percent", "for")
	for path, body := range map[string]object{
		"/v1/credits/honour":  {"id": credit, "drawing": drawing["drawing"], "amount": nil, "original": nil},
		"/v1/credits/present": {"id": credit, "percent": "1", "bill_versions": nil},
		"/v1/records/put":     {"id": "guarded", "value": "dg==", "version": nil},
	} {
		bank.send(t, path, body, keyHeader, "null "+path).is(t, 400, "refused", "malformed", "is null")
	}
	large := object{"file": object{"base64": make([]byte, 2*maxBody)}, "holder": "bank1"}
	refuses(w.as("shipper1"), "/v1/bills/issue", large, "number")
	expect(t, bank.ok(t, "/v1/credits/show?id="+credit, nil), object{"drawn": 0, "open_drawings": 1})

	for _, path := range []string{"/v1/lists/held", "/v1/lists/awaiting", "/v1/feed"} {
		bank.send(t, path+"?member=", nil).is(t, 400, "refused", "malformed", `"member" is empty`)
	}
	bank.ok(t, "/v1/lists/held?after=&node=", nil)
	bank.ok(t, "/v1/feed?cursor=", nil)
}

func (w *world) nestedEmptyFields(t *testing.T) {
	for _, c := range []struct{ path, body, detail string }{
		{"governance/controls", `{"controls": {"needs_approval": null}}`, `"controls/needs_approval" is null`},
		{"governance/controls", `{"keys": [{"key": 1, "writes": ["all"], "approves": null}]}`, `"keys/0/approves" is null`},
		{"governance/controls", `{"controls": {}}`, `"controls/needs_approval" is missing`},
		{"governance/controls", `{"keys": [{"key": 1, "writes": ["all"]}], "controls": {}}`, `"controls/needs_approval" is missing`},
		{"governance/keys", `{"revoke": [null]}`, `"revoke/0" is null`},
		{"governance/propose", `{"action": {"members": {"remove": ["bank2"], "succeed": null}}}`, `"action/members/succeed" is null`},
		{"credits/present", `{"id": "bank1/N", "percent": "1", "bills": ["shipper1/N"], "bill_versions": [null]}`, `"bill_versions/0" is null`},
		{"credits/present", `{"id": "bank1/N", "percent": "1", "bills": ["shipper1/N", ""]}`, `"bills/1" is empty`},
	} {
		w.as("shipper3").send(t, "/v1/"+c.path, c.body, keyHeader, "nested").is(t, 400, "refused", "malformed", c.detail)
	}
	w.as("insurer1").ok(t, "/v1/governance/controls", `{"controls": {"needs_approval": []}}`, keyHeader, "no demands")
	w.as("shipper3").ok(t, "/v1/bills/issue", `{"file": {"base64": null, "json": {"amount": null, "id": ""}}, "number": "NULLS", "holder": "bank1", "blank": true}`)
}
