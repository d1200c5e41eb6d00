package gateway

import (
	"io"
	"net/http"
	"strings"
	"testing"
)

func TestNothingThatTakesOneValueIsTakenTwice(t *testing.T) {
	g := serveAlone(t)
	g.send(t, "/v1/bills/show?id=shipper1/A&id=shipper1/B", nil).is(t, 400, "refused", "malformed", "twice")
	g.send(t, "/v1/bills/transfer", `{"id": "shipper1/A", "version": 1, "to": "bank3", "t\u006f": "bank5"}`).is(t, 400, "refused", "malformed", "duplicate")
	g.send(t, "/v1/bills/note", `{"id": "shipper1/A", "file": {"base64": "QQ==", "base64": "Qg=="}}`, keyHeader, "k").is(t, 400, "refused", "malformed", "duplicate")
	for _, name := range singleHeaders {
		request := g.request(t, "/v1/feed", nil)
		request.Header.Add(name, "0")
		request.Header.Add(name, "1")
		response, err := http.DefaultClient.Do(request)
		check(t, err)
		body := mustEncode(io.ReadAll(response.Body))
		if check(t, response.Body.Close()); response.StatusCode != http.StatusBadRequest || !strings.Contains(string(body), name+" is given twice") {
			t.Errorf("two of %s give %d: %.200s", name, response.StatusCode, body)
		}
	}
}
