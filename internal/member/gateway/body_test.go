package gateway

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"reflect"
	"runtime"
	"strings"
	"testing"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/internal/lab/localnet"
	"tidewater.example/tidewater/internal/lab/localnet/localnettest"
)

func serveAlone(t *testing.T) *served {
	return serve(t, localnettest.Start(t, localnet.Options{Nodes: 3}), "shipper1", client.Options{})
}

func TestDocumentsOfUnknownLengthTakeOnlyTheirSize(t *testing.T) {
	g := serveAlone(t)
	statuses := make(chan int)
	var senders []*io.PipeWriter
	for i := range 10 {
		body, sender := io.Pipe()
		request := g.request(t, "/v1/bills/issue", body)
		go func() {
			status := 0
			if response, err := http.DefaultClient.Do(request); err == nil {
				status = response.StatusCode
				response.Body.Close()
			}
			statuses <- status
		}()
		_, _ = fmt.Fprintf(sender, `{"holder":"bank1","blank":true,"number":"N%d","file":{"json":["%s"]}`, i, strings.Repeat("a", 300_000)) // the status tells of a failure
		senders = append(senders, sender)
	}
	for _, sender := range senders {
		_, _ = io.WriteString(sender, "}")
		check(t, sender.Close())
	}
	for range senders {
		if status := <-statuses; status != http.StatusOK {
			t.Errorf("status %d", status)
		}
	}
}

func TestALargeBodyIsAsStrictAsASmallOne(t *testing.T) {
	g := serveAlone(t)
	large := `{"json":["` + strings.Repeat("a", maxBody) + `"]}`
	issue := func(rest string) answer {
		return g.send(t, "/v1/bills/issue", `{"blank":true,"holder":"bank1","number":"A",`+rest+`}`)
	}
	issue(`"holder":"bank2","file":`+large).is(t, 400, "refused", "malformed", "duplicate")
	issue(`"file":{"json":{}},"file":`+large).is(t, 400, "refused", "malformed", "duplicate")
	issue(`"receipt":{},"file":`+large).is(t, 400, "refused", "malformed", "unknown")
	issue(`"file":`+large+`,`).is(t, 400, "refused", "malformed", "not valid JSON")
	issue(`"file":`+strings.Replace(large, `"json"`, `"base64":"QQ==","json"`, 1)).is(t, 400, "refused", "malformed", "either")
	issue(`"file":{"base64":"`+strings.Repeat("?", maxBody)+`"}`).is(t, 400, "refused", "malformed", "base64")
	issue(`"file":{"json":{}},"endorsee":`+large).is(t, 413, "refused", "too-large", "besides its file")
	receipt := mustEncode(json.Marshal(issue(`"file":` + large).body["receipt"]))
	expect(t, g.ok(t, "/v1/bills/check", "\ufeff"+`{"receipt":`+string(receipt)+`,"file":`+large+`}`), object{"live": true})

	keys := bytes.NewBufferString(`{"holder":"bank1","blank":true,"number":"KEYS","file":{"json":{"":0`)
	for i := range 300_000 {
		fmt.Fprintf(keys, `,"%d":0`, i)
	}
	keys.WriteString("}}}")
	var before, after runtime.MemStats
	size := uint64(keys.Len())
	runtime.ReadMemStats(&before)
	g.ok(t, "/v1/bills/issue", keys)
	if runtime.ReadMemStats(&after); after.TotalAlloc-before.TotalAlloc > 20*size {
		t.Errorf("a body of %d bytes took %d", size, after.TotalAlloc-before.TotalAlloc)
	}
}

func TestBearerMustBeAskedFor(t *testing.T) {
	g := serveAlone(t)
	straight, err := os.ReadFile("../../../samples/bill-straight.json")
	check(t, err)
	body := object{"holder": "bank1", "file": file(string(straight))}
	g.send(t, "/v1/bills/issue", body).is(t, 400, "refused", "malformed", "Nordlicht")
	body["blank"] = true
	g.ok(t, "/v1/bills/issue", body)

	scan := object{"holder": "bank1", "number": "A1", "file": file("%PDF")}
	g.send(t, "/v1/bills/issue", scan).is(t, 400, "refused", "malformed", "does not give the title")
	cites := object{"holder": "bank1", "blank": true, "file": file(`{"transportDocumentReference": "A2", "isToOrder": true}`)}
	g.send(t, "/v1/bills/issue", cites).is(t, 400, "refused", "malformed", "number must be given")
	plain, err := os.ReadFile("../../../samples/bill.json")
	check(t, err)
	g.send(t, "/v1/bills/issue", object{"holder": "bank1", "file": file(string(plain))}).is(t, 400, "refused", "malformed", "names no member")
	g.ok(t, "/v1/bills/issue", object{"holder": "bank1", "blank": true, "file": file(string(plain))})
}

func TestBehindAProxy(t *testing.T) {
	g := serveAlone(t)
	// The usual proxy puts its own target in Host, or drops the port.
	g.ok(t, "/v1/status/about", nil, "Origin", "https://public.example", "Sec-Fetch-Site", "same-origin")
	g.ok(t, "/v1/status/about", nil, "Host", "ledger.example.", "Origin", "http://ledger.example:8443")
	g.send(t, "/v1/status/about", nil, "Origin", "http://ledger.example:1", "Sec-Fetch-Site", "same-site").is(t, 403, "refused", "origin", "")
	g.send(t, "/v1/records/put", "x", "Content-Encoding", "gzip").is(t, 415, "refused", "content-type", "gzip")

	raw := func(request string) int {
		conn, err := net.Dial("tcp", strings.TrimPrefix(g.url, "http://"))
		check(t, err)
		defer conn.Close()
		_, err = io.WriteString(conn, request)
		check(t, err)
		if strings.HasPrefix(request, "POST") {
			check(t, conn.(*net.TCPConn).CloseWrite())
		}
		response, err := http.ReadResponse(bufio.NewReader(conn), nil)
		check(t, err)
		defer response.Body.Close()
		return response.StatusCode
	}
	post := "POST /v1/records/put HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\nAuthorization: Bearer " + testTokens.Write
	for request, want := range map[string]int{
		"GET /readyz HTTP/1.1\r\nHost: pool-7\r\n\r\n":        200,
		"GET /healthz HTTP/1.0\r\n\r\n":                       200,
		post + "\r\nContent-Length: 99\r\n\r\n{":              408,
		post + "\r\nTransfer-Encoding: chunked\r\n\r\n9\r\n{": 408,
	} {
		if status := raw(request); status != want {
			t.Errorf("%q: got %d, want %d", request, status, want)
		}
	}
}

// FuzzLargeBody holds the way of large bodies to that of small ones.
func FuzzLargeBody(f *testing.F) {
	f.Add([]byte(`{"file": {"json": {"a": [1]}}, "receipt": {}}`))
	f.Add([]byte(`{"receipt": null, "file": {"base64": "QQ==", "json": null}}`))
	f.Fuzz(func(t *testing.T, body []byte) {
		var small, large BillCheck
		largeErr := decodeLarge(body, &large)
		if decodeBody(body, &small) == nil && len(body) <= maxBody && (largeErr != nil || !reflect.DeepEqual(small.File, large.File)) {
			t.Fatalf("%q gives %+v and %+v, %v", body, small.File, large.File, largeErr)
		}
	})
}

func TestAHistoryOfLargeRecordsComesInSmallPages(t *testing.T) {
	g := serveAlone(t)
	const versions = 20
	for i := range versions {
		g.ok(t, "/v1/records/put", at("large", i, object{"value": make([]byte, 64_000)}))
	}
	seen := 0
	for next := any(0); next != nil; {
		page := g.ok(t, fmt.Sprint("/v1/records/history?id=large&skip=", next), nil)
		events := page["events"].([]any)
		if next = page["next"]; len(events)*64_000 > maxPageBytes {
			t.Fatalf("a page has %d values", len(events))
		}
		for _, event := range events {
			seen++
			expect(t, event.(object), object{"version": seen})
		}
	}
	if seen != versions {
		t.Errorf("the pages held %d of %d events", seen, versions)
	}
}
