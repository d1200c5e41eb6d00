package gateway

import (
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
)

// foretelling makes send hold each event to its preview, and to the steps that were offered.
var foretelling atomic.Bool

func foretell(t *testing.T) {
	foretelling.Store(true)
	t.Cleanup(func() { foretelling.Store(false) })
}

// sendForetold has the nodes judge the gateway's dry run: they must answer as it has, and leave the rows that it has shown.
func (s *served) sendForetold(t testing.TB, r *route, body object, headers ...string) answer {
	t.Helper()
	kinds, verb, _ := strings.Cut(strings.TrimPrefix(r.path, "/v1/"), "/")
	kind := strings.TrimSuffix(kinds, "s")
	if verb == "grant" { // which is a note
		verb = "note"
	}
	preview := s.exchange(t, r.preview.path, body, headers...)
	if preview.body["duplicate"] == false && kind != "record" && body["id"] != "shipper1/NONE" {
		query := url.Values{"kind": {kind}}
		for _, name := range []string{"id", "drawing"} {
			if value, ok := body[name].(string); ok && (name == "id" || verb != "present") {
				query.Set(name, value)
			}
		}
		if offered := s.allowed(t, query.Encode(), headers...); !slices.Contains(strings.Fields(offered), verb) {
			t.Errorf("%s %v passes its preview, but the steps are only: %s", r.path, body, offered)
		}
	}
	actual := s.exchange(t, r.path, body, headers...)
	switch {
	case preview.body["needs_approval"] == true:
		actual.is(t, 424, "not now", "awaiting-approval", "")
	case actual.status != http.StatusOK || preview.status != http.StatusOK:
		expect(t, preview.body, object{"status": actual.status, "result": actual.body["result"], "rule": actual.body["rule"]})
	default:
		expect(t, preview.body, object{"duplicate": actual.body["position"].(float64) <= preview.body["position"].(float64)})
		for _, effect := range preview.body["effects"].([]any) {
			s.expectRow(t, effect.(object)["after"].(object))
		}
	}
	return actual
}

func (s *served) expectRow(t testing.TB, item object) {
	t.Helper()
	kind, id := item["kind"].(string), url.QueryEscape(item["id"].(string))
	want := item[kind].(object)
	var got object
	if kind == "drawing" {
		all := s.ok(t, "/v1/credits/drawings?id="+id, nil)["drawings"].([]any)
		got = all[slices.IndexFunc(all, func(d any) bool { return d.(object)["drawing"] == want["drawing"] })].(object)
	} else {
		got = s.ok(t, "/v1/"+kind+"s/show?id="+id, nil)
	}
	for name := range want { // positions and times are the leader's to give
		if strings.HasSuffix(name, "_at") || name == "position" || name == "keep_after" {
			delete(want, name)
		}
	}
	if offer, ok := want["offer"].(object); ok {
		offer["until"] = got["offer"].(object)["until"]
	}
	expect(t, got, want)
}

// allowed returns the verbs of the steps that are allowed, with a star after each that needs approval.
func (s *served) allowed(t testing.TB, query string, headers ...string) string {
	t.Helper()
	var verbs []string
	for _, step := range s.ok(t, "/v1/steps?"+query, nil, append([]string{"Authorization", "Bearer " + testTokens.Write}, headers...)...)["steps"].([]any) {
		if step := step.(object); step["allowed"] == true {
			_, verb, _ := strings.Cut(step["event"].(string), ".")
			if verbs = append(verbs, verb); step["needs_approval"] == true {
				verbs = append(verbs, "*")
			}
		}
	}
	return strings.Join(verbs, " ")
}

func (s *served) offersOnly(t testing.TB, want, query string, headers ...string) {
	t.Helper()
	if got := s.allowed(t, query, headers...); got != want {
		t.Errorf("the steps of %s for %s are %q, want %q", s.Client.Profile().Name, query, got, want)
	}
}

func (w *world) stepsAndEvidence(t *testing.T) {
	const id, query = "shipper1/STEPS", "kind=bill&id=shipper1/STEPS"
	carrier, holder := w.as("shipper1"), w.as("bank1")
	issue := carrier.ok(t, "/v1/bills/issue", object{"file": file("steps"), "number": "STEPS", "holder": "bank1", "endorsee": "bank2"})
	holder.offersOnly(t, "transfer pledge note certify offer", query)
	holder.offersOnly(t, "", query, "Authorization", "Bearer "+testTokens.Read)
	holder.offersOnly(t, "", "kind=bill")
	w.as("auditor1").offersOnly(t, "", query)
	holder.ok(t, "/v1/bills/offer", at(id, 1, object{"to": "bank2", "against_payment": true}))
	holder.offersOnly(t, "note certify", query)
	w.as("bank2").offersOnly(t, "note certify take decline", query)
	holder.send(t, "/v1/steps?kind=bill&id=shipper1/ABSENT", nil).is(t, 404, "refused", "not-found", "")

	salted := carrier.ok(t, "/v1/proofs/salted", object{"position": issue["position"], "file": file("steps")})
	expect(t, salted, object{"salt": issue["receipt"].(object)["salt"]})
	carrier.send(t, "/v1/proofs/salted", object{"position": issue["position"], "file": file("other")}).is(t, 422, "refused", "wrong-document", "")
	holder.send(t, "/v1/proofs/salted", object{"position": issue["position"], "file": file("steps")}).is(t, 422, "refused", "wrong-document", "salt secret")
	packed := holder.ok(t, "/v1/bills/dossier", object{"file": file("steps"), "receipt": salted})
	again := object{"file": file(jsonText(packed))}
	holder.send(t, "/v1/bills/check", again).is(t, 400, "refused", "malformed", `"id" is missing`)
	expect(t, w.as("bank2").ok(t, "/v1/bills/check", object{"id": id, "file": again["file"]}), object{"live": true, "verdict": "locked", "lock": "offered"})
	if events := len(w.as("bank2").ok(t, "/v1/bills/dossier", again)["history"].([]any)); events != 2 {
		t.Errorf("the dossier has %d events, want the issue and the offer", events)
	}
	holder.send(t, "/v1/bills/check", object{"file": file(fmt.Sprintf("%.200s", jsonText(packed)))}).is(t, 400, "refused", "malformed", "the dossier")
	holder.send(t, "/v1/bills/check", object{"file": file("steps")}).is(t, 400, "refused", "malformed", `"receipt" is missing`)
}
