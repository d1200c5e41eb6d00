package gateway

import (
	"io"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/semaphore"

	"tidewater.example/tidewater/client"
)

// chunked hides a body's length.
func chunked(text string) io.Reader { return io.MultiReader(strings.NewReader(text)) }

func (s *served) text(t *testing.T, target string, status int, headers ...string) string {
	t.Helper()
	response, err := http.DefaultClient.Do(s.request(t, target, nil, headers...))
	check(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	check(t, err)
	if response.StatusCode != status || !strings.Contains(response.Header.Get("Content-Security-Policy"), "frame-ancestors 'none'") {
		t.Errorf("%s: %s, %v", target, response.Status, response.Header)
	}
	return string(body)
}

func (w *world) guards(t *testing.T) {
	g, plain := w.as("bank1"), serve(t, w.Network, "bank1", client.Options{WithoutGovernanceKey: true})
	for _, r := range allRoutes() {
		var body any
		if r.method == http.MethodPost {
			body = object{}
		}
		for _, shown := range []string{"", "Bearer", "Bearer wrong", "Basic " + testTokens.Write, testTokens.Write} {
			plain.send(t, r.path, body, "Authorization", shown).is(t, 401, "refused", "token", "Bearer")
		}
		for s, token := range map[scope]string{readScope: testTokens.Read, writeScope: testTokens.Write, governScope: testTokens.Govern} {
			if r.scope != readScope && r.scope != s {
				g.send(t, r.path, body, "Authorization", "Bearer "+token).is(t, 403, "refused", "scope", r.scope.String())
			}
		}
		g.send(t, r.path, body, "Host", "rebound.example:8080").is(t, 421, "refused", "host", "--host")
		for _, origin := range []string{"http://other.example", "null", "http://127.0.0.1:1"} {
			g.send(t, r.path, body, "Origin", origin).is(t, 403, "refused", "origin", "another web page")
		}
		g.send(t, r.path, body, "Sec-Fetch-Site", "same-site").is(t, 403, "refused", "origin", "another web page")
		if body != nil {
			g.send(t, r.path, body, "Content-Type", "text/plain").is(t, 415, "refused", "content-type", "application/json")
			g.send(t, r.path, nil).is(t, 405, "refused", "method", "POST")
		}
	}
	plain.send(t, "/v1/governance/vote", object{}, "Authorization", "Bearer "+testTokens.Write).is(t, 403, "refused", "no-key", "--governance")
	g.send(t, "/", nil, "Host", "rebound.example").is(t, 421, "refused", "host", "")
	g.send(t, "/v1/nothing", nil).is(t, 404, "refused", "no-endpoint", "openapi.json")
	g.ok(t, "/v1/status/about", nil, "Host", "Ledger.Example", "Origin", "https://Ledger.Example", "Sec-Fetch-Site", "same-origin")
	for _, page := range []string{"/", "/console.js", "/verifier", "/healthz", "/readyz", "/openapi.json", "/openapi-3.0.json"} {
		if text := g.text(t, page, http.StatusOK, "Authorization", ""); strings.Contains(text, "bank1") {
			t.Errorf("%s names the member to a caller with no token", page)
		}
	}
}

func (w *world) badInput(t *testing.T) {
	g := w.as("bank1")
	for body, cause := range map[string]string{
		``:     "not valid JSON",
		`null`: `"id" is missing`,
		`[]`:   "wrong JSON type",
		`{"id":"a/1","version":1,"to":"bank2"} {}`:           "not valid JSON",
		`{"id":"a/1","version":1,"to":"bank2","to":"bank3"}`: "duplicate",
		`{"id":"a/1","version":1,"To":"bank2"}`:              "unknown",
		`{"id":"a/1","version":1,"to":""}`:                   "/to",
		`{"id":"a/1","version":1}`:                           `"to" or "blank"`,
		`{"id":"a/1","version":1,"to":null}`:                 `"to" or "blank"`,
		`{"id":"a/1","version":1,"to":"bank2","blank":true}`: `"to" or "blank"`,
		`{"id":"a/1","version":-1,"blank":true}`:             "/version",
		`{"id":"a/1","version":1.5,"blank":true}`:            "/version",
		`{"id":"a/1","version":"1","blank":true}`:            "/version",
		`{"id":"a/1","version":null,"blank":true}`:           `"version" is missing`,
		"{\"id\":\"a/\xff\",\"version\":1,\"blank\":true}":   "UTF-8",
		`{"id":"a/é","version":1,"blank":true}`:              "ASCII",
		`{"id":` + strings.Repeat("[", 50_000):               "",
	} {
		g.send(t, "/v1/bills/endorse", body).is(t, 400, "refused", "malformed", cause)
	}
	for target, cause := range map[string]string{
		"/v1/bills/show": `"id" is missing`, "/v1/bills/show?id=a/1&id=a/2": "twice", "/v1/bills/show?id=a/1&stael=true": "stael",
		"/v1/bills/show?id=a/1&stale=yes": "true or false", "/v1/bills/show?id=1": "ISSUER/NUMBER", "/v1/bills/show?id=%zz": "query",
		"/v1/lists/held?limit=1001": "1000 at most", "/v1/lists/held?kind=ship": "bill,credit", "/v1/lists/held?after=!": "cursor",
		"/v1/proofs/receipt?position=-1": "whole number", "/v1/feed?all=true&member=bank1": "either", "/v1/feed/stream?member=a%20b": "name",
	} {
		g.send(t, target, nil).is(t, 400, "refused", "malformed", cause)
	}
	put := object{"id": "k", "value": ""}
	g.send(t, "/v1/records/put?version=1", put).is(t, 400, "refused", "malformed", "no query")
	g.send(t, "/v1/records/put", put, keyHeader, strings.Repeat("k", 129)).is(t, 400, "refused", "malformed", "128")
	g.send(t, "/v1/records/put", put, positionHeader, "x").is(t, 400, "refused", "malformed", "position")
	g.send(t, "/v1/credits/present", object{"id": "a/1", "amount": "1,5", "original": "2"}, keyHeader, "k").is(t, 400, "refused", "malformed", "comma")
	g.send(t, "/v1/credits/amend", at("a/1", 1, object{"file": file("x"), "tolerance": "5"})).is(t, 400, "refused", "malformed", "percent")
	g.send(t, "/v1/bills/show?id=shipper1/none", nil).is(t, 404, "refused", "not-found", "no bill")
	g.send(t, "/v1/credits/drawings?id=bank1/none", nil).is(t, 404, "refused", "not-found", "no credit")
}

func (w *world) limits(t *testing.T) {
	g := serve(t, w.Network, "bank1", client.Options{})
	g.ok(t, "/v1/records/put", at("largest", 0, object{"value": make([]byte, 64000)}))
	g.send(t, "/v1/records/put", at("larger", 0, object{"value": make([]byte, 64001)})).is(t, 400, "refused", "malformed", "64000")
	padded := `{"id":"k","version":0,"value":""}` + strings.Repeat(" ", maxBody)
	g.send(t, "/v1/records/put", padded).is(t, 413, "refused", "too-large", "131072")
	g.send(t, "/v1/records/put", chunked(padded)).is(t, 413, "refused", "too-large", "131072")

	// Every limit is whole again, and says "busy" once it is used up.
	for _, limit := range []struct {
		hold
		target string
		body   any
	}{
		{hold{g.fileBodies, maxFileBodies}, "/v1/bills/note", padded},
		{hold{g.bodies, maxBodies}, "/v1/records/put", padded[:maxBody]},
		{hold{g.lanes[pageLane], maxPages}, "/v1/lists/held", nil},
		{hold{g.lanes[feedLane], maxFeeds}, "/v1/feed/stream", nil},
		{hold{g.lanes[receiptLane], maxReceipts}, "/v1/proofs/receipt?position=1", nil},
		{hold{g.calls, maxCalls}, "/v1/status", nil},
	} {
		check(t, limit.limit.Acquire(t.Context(), limit.amount))
		a := g.send(t, limit.target, limit.body)
		if a.is(t, 503, "not now", "busy", "too many"); a.header.Get("Retry-After") == "" {
			t.Error("no Retry-After")
		}
		limit.limit.Release(limit.amount)
	}
}

// signalled is a body that tells when it is first read.
type signalled struct {
	io.Reader
	signal func()
}

func (s signalled) Read(b []byte) (int, error) {
	s.signal()
	return s.Reader.Read(b)
}

func (s *served) awaitReady(t *testing.T) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
		response, err := http.DefaultClient.Do(s.request(t, "/readyz", nil))
		check(t, err)
		if check(t, response.Body.Close()); response.StatusCode == http.StatusOK {
			return
		}
	}
	t.Fatal("the gateway does not get ready")
}

// stopAndOutage freezes the nodes, so that a write is in flight for as long as the test likes.
// A write just after they wake has 3 s, so CI runs this among its timed jobs.
func (w *world) stopAndOutage(t *testing.T) {
	g := serve(t, w.Network, "bank1", client.Options{Timeout: 3 * time.Second})
	g.awaitReady(t)
	g.ok(t, "/v1/records/put", at("outage", 0, object{"value": ""}))
	stream := g.openStream(t, "/v1/feed/stream?member=nobody")
	check(t, w.Pause(w.Nodes()...))
	g.text(t, "/readyz", http.StatusServiceUnavailable)
	g.send(t, "/v1/records/show?id=outage", nil).is(t, 503, "not now", "no-leader", "no answer from")
	check(t, w.Resume(w.Nodes()...))
	g.ok(t, "/v1/records/put", at("outage", 1, object{"value": ""}))

	check(t, w.Pause(w.Nodes()...))
	var stopped sync.WaitGroup
	reading := make(chan struct{})
	stopped.Go(func() {
		<-reading
		if err := g.stop(); err != nil {
			t.Error(err)
		}
	})
	body := signalled{strings.NewReader(`{"id":"outage","version":2,"value":""}`), sync.OnceFunc(func() { close(reading) })}
	lost := g.send(t, "/v1/records/put", body, "Expect", "100-continue") // so the body is read once the gateway asks for it
	expect(t, lost.body, object{"status": 504, "result": "unknown", "may_be_saved": true})
	stopped.Wait()
	if id, _, open := stream.next(t); open {
		t.Errorf("the stream outlived the gateway, with event %s", id)
	}
	check(t, w.Resume(w.Nodes()...))
	expect(t, w.as("bank1").ok(t, "/v1/records/put", at("outage", 2, object{"value": ""})), object{"version": 3})
	expect(t, w.as("bank1").ok(t, "/v1/records/history?id=outage", nil), object{"total": 3})
}

func TestGatewaysThatStartTogetherShareTheirTokens(t *testing.T) {
	dir, all := filepath.Join(t.TempDir(), "tokens"), make([]Tokens, 8)
	var starts sync.WaitGroup
	for i := range all {
		starts.Go(func() { all[i], _ = LoadTokens(dir, false) })
	}
	starts.Wait()
	for _, tokens := range all {
		if tokens != all[0] || len(tokens.Read) < 22 || tokens.Read == tokens.Write || tokens.Govern != "" {
			t.Fatalf("%v", all)
		}
	}
	path := filepath.Join(dir, "write.token")
	if info, err := os.Stat(path); err != nil || info.Mode().Perm() != 0o600 {
		t.Errorf("%v, %v", info, err)
	}
	for _, weak := range []string{"", "secret\n", all[0].Read} {
		check(t, os.WriteFile(path, []byte(weak), 0o600))
		if _, err := LoadTokens(dir, false); err == nil {
			t.Errorf("%q passed for a write token", weak)
		}
	}
}

func TestActivitySumsUpEachSecondAndForgets(t *testing.T) {
	m, write := newMeter(nil), &route{scope: writeScope}
	now := time.Now()
	for i := range 100 {
		m.count(write, "ok", now.Add(-time.Duration(i)*time.Second))
	}
	m.count(write, "refused", now)
	m.count(&route{scope: readScope}, "ok", now)
	var sum Second
	for _, s := range m.activity(time.Now().Add(2 * time.Second)).Seconds {
		sum.Saved, sum.Failed, sum.P99 = sum.Saved+s.Saved, sum.Failed+s.Failed, max(sum.P99, s.P99)
	}
	if sum.Saved != 100 || sum.Failed != 1 || sum.P99 < 97_000 || sum.P99 > 105_000 {
		t.Errorf("%+v", sum)
	}
	if old := m.activity(now.Add(time.Hour)).Seconds; len(old) > 0 {
		t.Errorf("an hour later: %v", old)
	}
}

// FuzzRequest wants every route to take any body or query with a refusal at worst.
func FuzzRequest(f *testing.F) {
	routes := allRoutes()
	for i := range routes {
		f.Add(uint8(i), `{"id":"a/1","version":1}`)
		f.Add(uint8(i), `{"id":"a/1","file":{"json":{"a":[1e3]}},"percent":"5"}`)
		f.Add(uint8(i), "id=a/1&limit=5&stale=true")
	}
	f.Fuzz(func(t *testing.T, which uint8, text string) {
		r := routes[int(which)%len(routes)]
		in := reflect.New(r.in)
		request := &http.Request{Header: http.Header{"Content-Type": jsonType}, Body: io.NopCloser(strings.NewReader(text)), ContentLength: -1}
		if request.URL = new(url.URL); r.method == http.MethodGet {
			request.URL.RawQuery = text
		}
		c := &call{Gateway: &Gateway{bodies: semaphore.NewWeighted(maxBodies), fileBodies: semaphore.NewWeighted(maxFileBodies)}, r: request, route: r}
		err := c.decode(in.Interface(), fieldsOf(r.in))
		if body, ok := in.Interface().(interface {
			fill(*client.Action) (*File, error)
		}); ok && err == nil {
			var file *File
			if file, err = body.fill(new(client.Action)); err == nil {
				_, err = file.parse()
			}
		}
		if err != nil && c.problemOf(err).Result != "refused" {
			t.Fatal(err)
		}
	})
}
