package gateway

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/internal/lab/localnet"
)

var testTokens = Tokens{Read: "read-token-of-the-tests", Write: "write-token-of-the-tests", Govern: "govern-token-of-the-tests"}

// object is a JSON object, in a request or an answer.
type object = map[string]any

// served is a gateway on a loopback port.
type served struct {
	*Gateway
	url  string
	stop func() error
}

func serve(t testing.TB, network *localnet.Network, member string, options client.Options, edits ...func(*Config)) *served {
	t.Helper()
	options.Ephemeral = true // two gateways of a member must not learn positions through its folder
	c, err := client.Open(network.Profile(member), options)
	check(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	tokens := testTokens
	if options.WithoutGovernanceKey {
		tokens.Govern = ""
	}
	config := Config{Client: c, Tokens: tokens, Hosts: []string{"ledger.example"}, Patience: time.Minute, Log: slog.Default()}
	for _, edit := range edits {
		edit(&config)
	}
	g := New(config)
	ctx, cancel := context.WithCancel(context.Background())
	ended := make(chan error)
	go func() { ended <- g.Serve(ctx, listener) }()
	s := &served{g, "http://" + listener.Addr().String(), sync.OnceValue(func() error {
		cancel()
		return <-ended
	})}
	t.Cleanup(func() {
		http.DefaultClient.CloseIdleConnections()
		check(t, s.stop())
		check(t, c.Close())
	})
	return s
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// request builds a GET, or a POST if there is a body, with the token that its route needs. headers are
// pairs, of which an empty value removes the header.
func (s *served) request(t testing.TB, target string, body any, headers ...string) *http.Request {
	t.Helper()
	method, content := http.MethodPost, io.Reader(nil)
	switch body := body.(type) {
	case nil:
		method = http.MethodGet
	case string:
		content = strings.NewReader(body)
	case io.Reader:
		content = body
	default:
		text, err := json.Marshal(body)
		check(t, err)
		content = bytes.NewReader(text)
	}
	r, err := http.NewRequestWithContext(t.Context(), method, s.url+target, content)
	check(t, err)
	token := testTokens.Read
	if route := s.routes[r.URL.Path]; route != nil {
		token = map[scope]string{readScope: token, writeScope: testTokens.Write, governScope: testTokens.Govern}[route.scope]
	}
	r.Header.Set("Authorization", "Bearer "+token)
	r.Header.Set("Content-Type", "application/json")
	for i := 0; i < len(headers); i += 2 {
		if r.Header.Set(headers[i], headers[i+1]); headers[i+1] == "" {
			r.Header.Del(headers[i])
		}
	}
	r.Host = r.Header.Get("Host")
	return r
}

type answer struct {
	status int
	header http.Header
	body   object
}

var (
	described = sync.OnceValue(describe)
	succeeded sync.Map // of the paths that have answered 200
)

// conforms holds a JSON value to a schema of the OpenAPI document.
func conforms(t testing.TB, schema *huma.Schema, value any) {
	t.Helper()
	var result huma.ValidateResult
	huma.Validate(described().Components.Schemas, schema, huma.NewPathBuffer(nil, 0), huma.ModeReadFromServer, value, &result)
	if len(result.Errors) > 0 {
		t.Fatalf("%.600v does not fit %s: %.600v", value, schema.Ref, result.Errors)
	}
}

func (s *served) send(t testing.TB, target string, body any, headers ...string) answer {
	t.Helper()
	if fields, ok := body.(object); ok && foretelling.Load() && s.routes[target].preview != nil {
		return s.sendForetold(t, s.routes[target], fields, headers...)
	}
	return s.exchange(t, target, body, headers...)
}

// exchange makes a request, and holds the answer to the OpenAPI document.
func (s *served) exchange(t testing.TB, target string, body any, headers ...string) answer {
	t.Helper()
	request := s.request(t, target, body, headers...)
	response, err := http.DefaultClient.Do(request)
	check(t, err)
	defer response.Body.Close()
	a := answer{status: response.StatusCode, header: response.Header}
	check(t, json.NewDecoder(response.Body).Decode(&a.body))
	responses := described().Paths["/v1/status"].Get.Responses["default"]
	if a.status == http.StatusOK {
		item := described().Paths[request.URL.Path]
		if item.Get != nil {
			responses = item.Get.Responses["200"]
		} else {
			responses = item.Post.Responses["200"]
		}
		succeeded.Store(request.URL.Path, true)
	}
	media := responses.Content[a.header.Get("Content-Type")]
	if media == nil {
		t.Fatalf("%s: status %d with Content-Type %q", target, a.status, a.header.Get("Content-Type"))
	}
	conforms(t, media.Schema, a.body)
	return a
}

func (s *served) ok(t testing.TB, target string, body any, headers ...string) object {
	t.Helper()
	a := s.send(t, target, body, headers...)
	if a.status != http.StatusOK {
		t.Fatalf("%s: %v", target, a.body)
	}
	return a.body
}

// is checks a problem. detail is a part of its text.
func (a answer) is(t testing.TB, status int, result, rule, detail string) {
	t.Helper()
	text, _ := a.body["detail"].(string)
	if a.status != status || a.body["status"] != float64(status) || a.body["result"] != result || a.body["rule"] != rule || !strings.Contains(text, detail) {
		t.Errorf("got %d %.400v, want %d, %s, %s, %q", a.status, a.body, status, result, rule, detail)
	}
}

func expect(t testing.TB, got, want object) {
	t.Helper()
	for name, value := range want {
		if !bytes.Equal(mustEncode(json.Marshal(got[name])), mustEncode(json.Marshal(value))) {
			t.Errorf("%s is %.300v, want %v", name, got[name], value)
		}
	}
}

func jsonText(value any) string { return string(mustEncode(json.Marshal(value))) }

func file(text string) object { return object{"base64": []byte(text)} }

// world is a network, with a gateway for each member that a test asks for.
type world struct {
	*localnet.Network
	t        *testing.T
	gateways map[string]*served
}

func (w *world) as(member string) *served {
	if w.gateways[member] == nil {
		w.gateways[member] = serve(w.t, w.Network, member, client.Options{})
	}
	return w.gateways[member]
}
