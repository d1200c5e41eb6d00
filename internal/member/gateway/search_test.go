package gateway

import (
	"fmt"
	"testing"
)

func (w *world) search(t *testing.T) {
	g := w.as("bank4")
	issued := w.as("shipper1").ok(t, "/v1/bills/issue", object{"file": file("sought"), "number": "SOUGHT 100%", "holder": "bank3", "blank": true})
	moved := w.as("bank3").ok(t, "/v1/bills/transfer", at(issued["id"].(string), 1, object{"to": "bank4:a&b"}))
	page := g.ok(t, "/v1/lists/search?customer=a%26b&number=t+100%25&kind=bill&state=active&since=2020-01-01&until=2999-01-01", nil)
	expect(t, page, object{"total": 1, "counts": []any{object{"state": "active", "count": 1}}})
	expect(t, page["items"].([]any)[0].(object), object{"id": issued["id"], "changed_at": moved["position"]})
	expect(t, g.ok(t, "/v1/lists/search?customer=a%26b&until=2020-01-01", nil), object{"total": 0})
	for query, cause := range map[string]string{"state=lost": "not a state", "since=yesterday": "YYYY-MM-DD", "after=x": "cursor", "customer=": "empty"} {
		g.send(t, "/v1/lists/search?"+query, nil).is(t, 400, "refused", "malformed", cause)
	}

	event := g.ok(t, fmt.Sprint("/v1/feed?from=", moved["position"]), nil)["events"].([]any)[0].(object)
	expect(t, event["after"].([]any)[0].(object)["bill"].(object), object{"id": issued["id"], "state": "active", "holder": "bank4:a&b", "version": 2})
}
