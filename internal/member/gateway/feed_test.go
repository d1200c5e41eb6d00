package gateway

import (
	"bufio"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
)

type eventStream struct{ lines *bufio.Scanner }

func (s *served) openStream(t *testing.T, target string, headers ...string) eventStream {
	t.Helper()
	response, err := http.DefaultClient.Do(s.request(t, target, nil, headers...))
	check(t, err)
	t.Cleanup(func() { response.Body.Close() })
	if response.Header.Get("Content-Type") != "text/event-stream" {
		t.Fatalf("%s: %v", response.Status, response.Header)
	}
	return eventStream{bufio.NewScanner(response.Body)}
}

func (s eventStream) next(t *testing.T) (id string, event object, open bool) {
	t.Helper()
	for s.lines.Scan() {
		switch name, value, _ := strings.Cut(s.lines.Text(), ": "); name {
		case "id":
			id = value
		case "data":
			check(t, json.Unmarshal([]byte(value), &event))
			conforms(t, described().Paths["/v1/feed/stream"].Get.Responses["200"].Content["text/event-stream"].Schema, event)
			return id, event, true
		}
	}
	check(t, s.lines.Err())
	return "", nil, false
}

func (w *world) feed(t *testing.T) {
	g := w.as("insurer2")
	stream := g.openStream(t, "/v1/feed/stream")
	var want []string
	for i := range 20 {
		put := at("feed \u2028data: x", i, object{"value": []byte("\n\ndata: forged\n\n")})
		want = append(want, fmt.Sprint(g.ok(t, "/v1/records/put", put)["position"]))
		w.as("bank1").ok(t, "/v1/records/put", at("noise", i, object{"value": ""}))
	}
	var streamed []string
	var last string
	for i := range want {
		switch i {
		case 7:
			stream = w.as("auditor1").openStream(t, "/v1/feed/stream?member=insurer2&from=0", "Last-Event-ID", last)
		case 14:
			stream = g.openStream(t, "/v1/feed/stream", "Last-Event-ID", streamed[i-1])
		}
		id, event, _ := stream.next(t)
		position, _, _ := strings.Cut(id, "@")
		if last, streamed = id, append(streamed, position); fmt.Sprint(event["position"]) != position {
			t.Fatalf("id %s is of %v", id, event)
		}
	}
	position, _, _ := strings.Cut(last, "@")
	expect(t, g.ok(t, "/v1/feed?cursor="+last, nil), object{"events": []any{}, "more": false})
	for _, path := range []string{"/v1/feed", "/v1/feed/stream"} {
		g.send(t, path+"?from=900000", nil).is(t, 422, "refused", "cursor", "past the end")
		g.send(t, path+"?cursor="+position+"@0123456789abcdef.insurer2", nil).is(t, 422, "refused", "cursor", "another ledger")
		g.send(t, path+"?all=true&cursor="+last, nil).is(t, 422, "refused", "cursor", "another feed")
	}
	g.send(t, "/v1/feed/stream", nil, "Last-Event-ID", "900000").is(t, 422, "refused", "cursor", "past the end")
	for _, query := range []string{"limit=1", "limit=7", "limit=3&all=true", "all=true"} {
		var paged []string
		for page := (object{"more": true, "next": 0}); page["more"] == true; {
			page = g.ok(t, fmt.Sprintf("/v1/feed?%s&from=%v", query, page["next"]), nil)
			for _, event := range page["events"].([]any) {
				if event := event.(object); event["member"] == "insurer2" {
					paged = append(paged, fmt.Sprint(event["position"]))
				}
			}
		}
		if !slices.Equal(paged, want) || !slices.Equal(streamed, want) {
			t.Errorf("%s: paged %v and streamed %v, want %v", query, paged, streamed, want)
		}
	}
}
