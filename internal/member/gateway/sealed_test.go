package gateway

import (
	"encoding/json"
	"net/url"
	"slices"
	"strings"
	"testing"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/internal/lab/localnet"
	"tidewater.example/tidewater/internal/lab/localnet/localnettest"
)

// Each write goes through two gateways, and after its preview.
func TestSealedDocumentsThroughTheGateway(t *testing.T) {
	w := &world{localnettest.Start(t, localnet.Options{Nodes: 3}), t, map[string]*served{}}
	for _, member := range []string{"shipper1", "shipper4", "bank1", "bank2", "bank3"} {
		c, err := client.Open(w.Profile(member), client.Options{})
		check(t, err)
		_, _, err = c.Seal(t.Context(), client.SealingChange{})
		check(t, err)
		check(t, c.Close())
	}
	foretell(t)
	w.offers(t)

	const bill, credit = "shipper1/B", "bank1/L"
	issue := w.twice(t, "shipper1", "/v1/bills/issue", object{"file": file("bill"), "number": "b", "holder": "bank2:acme", "blank": true})
	w.twice(t, "bank1", "/v1/credits/issue", object{"file": file("credit"), "number": "l", "beneficiary": "bank2:acme", "expiry": "2999-01-01T00:00:00Z"})
	presented := w.twice(t, "bank2", "/v1/credits/present", object{"id": credit, "bills": []string{bill}, "amount": "1", "original": "2"}, keyHeader, "draw")
	w.twice(t, "bank1", "/v1/credits/honour", object{"id": credit, "drawing": presented["drawing"]}, keyHeader, "honour")
	sealedID := issue["sealed_id"].(string)
	expect(t, w.as("bank1").ok(t, "/v1/bills/show?id="+bill, nil), object{"holder": "bank1", "sealed_id": sealedID, "paid": []object{{"beneficiary": "bank2:acme", "credit": credit}}})

	// A stranger reads nothing until it is sent a dossier.
	stranger := w.as("bank3")
	expect(t, stranger.ok(t, "/v1/bills/check", object{"id": bill, "file": file("bill"), "receipt": issue["receipt"]}), object{"verdict": "unreadable", "live": false})
	expect(t, stranger.ok(t, "/v1/bills/show?id="+url.QueryEscape(sealedID), nil), object{"id": sealedID, "unreadable": true})
	if feed := string(mustEncode(json.Marshal(stranger.ok(t, "/v1/feed?member=bank2&from=1", nil)))); strings.Contains(feed, "acme") || !strings.Contains(feed, sealedID) {
		t.Errorf("a stranger's feed is %s", feed)
	}
	dossier := mustEncode(json.Marshal(w.as("bank1").ok(t, "/v1/bills/dossier", object{"file": file("bill"), "receipt": issue["receipt"]})))
	expect(t, stranger.ok(t, "/v1/bills/check", object{"id": bill, "file": object{"base64": dossier}}), object{"verdict": "good-title", "live": true})

	w.grants(t, credit)
	w.twice(t, "bank1", "/v1/bills/grant", object{"id": bill, "to": "shipper4"}, keyHeader, "grant")
	expect(t, w.as("shipper4").ok(t, "/v1/bills/show?id="+url.QueryEscape(sealedID), nil), object{"id": bill})
	w.parcels(t, dossier, issue["receipt"])
	for _, r := range allRoutes() {
		if _, ok := succeeded.Load(r.path); !ok && needsSealing(r) {
			t.Errorf("%s was never used", r.path)
		}
	}

	w.as("bank1").send(t, "/v1/bills/transfer", at(bill, 3, object{"to": "bank5"})).is(t, 424, "not now", client.RuleNoReadingKey, "bank5")
	w.twice(t, "bank1", "/v1/bills/transfer", at(bill, 3, object{"to": "bank5", "even_if_unreadable": true}))
	w.twice(t, "bank5", "/v1/bills/surrender", at(sealedID, 4))
}

// needsSealing tells whether a route is of use only once members seal, which none does in TestGateway.
func needsSealing(r *route) bool {
	return slices.ContainsFunc(sealingRoutes(), func(s *route) bool { return r.path == s.path || s.preview != nil && r.path == s.preview.path })
}

func (w *world) grants(t *testing.T, credit string) {
	bank, grant := w.as("bank1"), object{"id": credit, "to": "shipper4"}
	sealedID := url.QueryEscape(bank.ok(t, "/v1/credits/show?id="+credit, nil)["sealed_id"].(string))
	bank.send(t, "/v1/credits/grant", object{"id": credit, "to": ""}, keyHeader, "nobody").is(t, 400, "refused", "malformed", `"to"`)
	bank.send(t, "/v1/credits/grant", object{"id": credit, "to": "bank5"}, keyHeader, "keyless").is(t, 424, "not now", client.RuleNoReadingKey, "bank5")
	expect(t, w.as("shipper4").ok(t, "/v1/credits/show?id="+sealedID, nil), object{"unreadable": true})
	w.twice(t, "bank1", "/v1/credits/grant", grant, keyHeader, "grant")
	expect(t, w.as("shipper4").ok(t, "/v1/credits/show?id="+sealedID, nil), object{"id": credit, "beneficiary": "bank2:acme"})
}

func (w *world) parcels(t *testing.T, dossier []byte, receipt any) {
	sender, reader := w.as("bank1"), w.as("bank3")
	for _, parts := range []object{{"file": object{"base64": dossier}, "to": "bank3"}, {"file": file("bill"), "receipt": receipt, "to": "bank3"}} {
		parcel := object{"file": sender.ok(t, "/v1/parcels/make", parts)}
		expect(t, reader.ok(t, "/v1/parcels/open", parcel), object{"document": []byte("bill"), "is_dossier": parts["receipt"] == nil})
		sender.send(t, "/v1/parcels/open", parcel).is(t, 400, "refused", client.RuleOldSeeds, "")
		reader.send(t, "/v1/parcels/open", parcel, "Authorization", "Bearer "+testTokens.Read).is(t, 403, "refused", "scope", "")
	}
	sender.send(t, "/v1/parcels/make", object{"file": file("forged"), "receipt": receipt, "to": "bank3"}).is(t, 400, "refused", "invalid", "does not prove")
	sender.send(t, "/v1/parcels/make", object{"file": file("bill"), "to": "bank3"}).is(t, 400, "refused", "malformed", "receipt")
	reader.send(t, "/v1/parcels/open", object{"file": file("bill")}).is(t, 400, "refused", "invalid", "no parcel")
}
