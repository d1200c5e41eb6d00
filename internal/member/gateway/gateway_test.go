package gateway

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"os"
	"strings"
	"testing"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/document"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/governance/governancetest"
	"tidewater.example/tidewater/internal/lab/localnet"
	"tidewater.example/tidewater/internal/lab/localnet/localnettest"
	"tidewater.example/tidewater/internal/version"
	"tidewater.example/tidewater/receipt"
	"tidewater.example/tidewater/sig"
)

// TestGateway shares one network of real nodes, which its last part breaks.
func TestGateway(t *testing.T) {
	localnettest.TakeTurnByDefault(t)
	w := &world{localnettest.Start(t, localnet.Options{Nodes: 3}), t, map[string]*served{}}
	t.Run("every endpoint", func(t *testing.T) {
		foretell(t)
		w.trade(t)
		w.otherEvents(t)
		w.governance(t)
		w.proofsAndStatus(t)
		w.dualControl(t)
		w.offers(t)
		w.stepsAndEvidence(t)
		w.forms(t)
		w.cargo(t)
		w.search(t)
		for _, r := range allRoutes() {
			if _, ok := succeeded.Load(r.path); !ok && r.media == "" && !needsSealing(r) {
				t.Errorf("%s was never used", r.path)
			}
		}
	})
	t.Run("retries", w.retries)
	t.Run("documents", w.documents)
	t.Run("SWIFT messages", w.swiftMessages)
	t.Run("several files", w.severalFiles)
	t.Run("odd numbers", w.oddNumbers)
	t.Run("sessions", w.sessions)
	t.Run("feed", w.feed)
	t.Run("guards", w.guards)
	t.Run("log names what is sent", w.logNamesWhatIsSent)
	t.Run("not ready without its log", w.notReadyWithoutItsLog)
	t.Run("removed token stops", w.removedTokenStops)
	t.Run("new token signs with its own key", w.newTokenSignsWithItsOwnKey)
	t.Run("revoked gateway stops", w.revokedGatewayStops)
	t.Run("hung profile holds up no other", w.hungProfileHoldsUpNoOther)
	t.Run("nested empty fields", w.nestedEmptyFields)
	t.Run("bad input", w.badInput)
	t.Run("empty fields", w.emptyFields)
	t.Run("large proposals", w.largeProposals)
	t.Run("stop during an upload", w.stopDuringUpload)
	t.Run("limits", w.limits)
	t.Run("stop and outage", w.stopAndOutage)
}

// twice sends a write through two gateways of a member, and wants one entry.
func (w *world) twice(t *testing.T, member, path string, body object, headers ...string) object {
	t.Helper()
	first := w.as(member).ok(t, path, body, headers...)
	if w.gateways[member+"'"] == nil {
		w.gateways[member+"'"] = serve(w.t, w.Network, member, client.Options{})
	}
	again := w.gateways[member+"'"].ok(t, path, body, headers...)
	expect(t, again, object{"position": first["position"], "duplicate": true, "version": first["version"], "drawing": first["drawing"]})
	for _, saved := range []object{first, again} {
		proved := w.verify(t, saved["receipt"])
		expect(t, saved, object{"position": proved.Position, "time": proved.Time})
	}
	return first
}

func (w *world) verify(t *testing.T, value any) *receipt.Proved {
	t.Helper()
	r, err := receipt.Parse(mustEncode(json.Marshal(value)))
	check(t, err)
	proved, err := receipt.Verify(r, w.Genesis.ID())
	check(t, err)
	return proved
}

func at(id string, version int, more ...object) object {
	body := object{"id": id, "version": version}
	for _, fields := range more {
		maps.Copy(body, fields)
	}
	return body
}

func (w *world) trade(t *testing.T) {
	const bill, credit = "shipper1/B-1", "bank1/LC-1"
	w.twice(t, "bank1", "/v1/credits/issue", object{"file": file("terms"), "number": "lc-1", "beneficiary": "shipper2", "nominated": "bank2", "confirming": "bank2", "expiry": "2099-04-30", "tolerance": "5"})
	w.twice(t, "bank2", "/v1/credits/advise", at(credit, 1))
	w.twice(t, "bank2", "/v1/credits/confirm", at(credit, 2))
	issue := w.twice(t, "shipper1", "/v1/bills/issue", object{"file": file("bill"), "number": "b-1", "holder": "shipper2", "endorsee": "shipper2"})
	expect(t, issue, object{"id": bill, "version": 1})
	w.twice(t, "shipper2", "/v1/bills/endorse", at(bill, 1, object{"blank": true}))
	w.twice(t, "insurer1", "/v1/bills/note", object{"id": bill, "file": file("cover")}, keyHeader, "cover")
	w.twice(t, "insurer1", "/v1/credits/note", object{"id": credit, "file": file("cover")}, keyHeader, "cover 2")
	presented := w.twice(t, "shipper2", "/v1/credits/present", object{"id": credit, "bills": []string{bill}, "amount": "50", "original": "200.00"}, keyHeader, "draw")
	drawing := object{"id": credit, "drawing": presented["drawing"]}
	awaiting := w.as("bank1").ok(t, "/v1/lists/awaiting?kind=drawing", nil)["items"].([]any)
	expect(t, awaiting[0].(object)["drawing"].(object), object{"share": 250_000_000, "state": "presented"})
	w.twice(t, "bank1", "/v1/credits/refuse", drawing, keyHeader, "refuse")
	w.twice(t, "bank1", "/v1/credits/honour", drawing, keyHeader, "honour")
	checked := w.as("bank1").ok(t, "/v1/bills/check", object{"file": file("bill"), "receipt": issue["receipt"]})
	expect(t, checked, object{"live": true, "state": "active"})
	expect(t, checked["bill"].(object), object{"holder": "bank1", "version": 4})
	w.as("bank1").send(t, "/v1/bills/check", object{"file": file("forged"), "receipt": issue["receipt"]}).is(t, 400, "refused", "invalid", "not the document")
	w.twice(t, "bank1", "/v1/bills/pledge", at(bill, 4))
	w.twice(t, "bank1", "/v1/credits/settle", drawing, keyHeader, "settle")
	w.twice(t, "bank1", "/v1/bills/release", at(bill, 5, object{"to": "bank1:customer-7"}))
	w.twice(t, "bank1", "/v1/bills/transfer", at(bill, 6, object{"to": "bank3"}))
	expect(t, w.as("bank3").ok(t, "/v1/lists/held", nil)["items"].([]any)[0].(object), object{"id": bill})
	expect(t, w.as("bank3").ok(t, "/v1/lists/issued?member=shipper1", nil)["items"].([]any)[0].(object), object{"kind": "bill"})
	w.twice(t, "bank3", "/v1/bills/surrender", at(bill, 7, object{"for_amendment": true}))
	w.twice(t, "shipper1", "/v1/bills/reject", at(bill, 8))
	w.twice(t, "bank3", "/v1/bills/surrender", at(bill, 9))
	w.twice(t, "shipper1", "/v1/bills/accept", at(bill, 10))

	auditor := w.as("auditor1")
	expect(t, auditor.ok(t, "/v1/bills/show?id="+bill, nil), object{"state": "accomplished", "holder": "bank3", "version": 11})
	expect(t, auditor.ok(t, "/v1/credits/show?stale=true&id="+credit, nil), object{"drawn": 250_000_000, "cap": 1_050_000_000, "confirmed": true})
	expect(t, auditor.ok(t, "/v1/credits/drawings?id="+credit, nil)["drawings"].([]any)[0].(object), object{"state": "settled", "waived": true})
	expect(t, auditor.ok(t, "/v1/credits/history?limit=2&skip=1&id="+credit, nil), object{"total": 8, "next": 3})
	for _, event := range auditor.ok(t, "/v1/bills/history?id="+bill, nil)["events"].([]any) {
		expect(t, event.(object), object{"position": w.verify(t, event.(object)["receipt"]).Position})
	}
	auditor.send(t, "/v1/bills/pledge", at(bill, 11)).is(t, 403, "refused", "forbidden", "auditor")
}

func (w *world) otherEvents(t *testing.T) {
	const credit = "bank1/LC-2"
	w.twice(t, "bank1", "/v1/credits/issue", object{"file": file("terms"), "number": "LC-2", "beneficiary": "shipper2", "expiry": "2099-01-01T00:00:00Z"})
	w.twice(t, "shipper2", "/v1/credits/present", object{"id": credit, "percent": "150", "drawing": "d1"}, keyHeader, "too much")
	drawing := object{"id": credit, "drawing": "D1"}
	w.as("bank1").send(t, "/v1/credits/honour", drawing, keyHeader, "over").is(t, 424, "not now", "over-cap", "cap")
	w.twice(t, "shipper2", "/v1/credits/withdraw", drawing, keyHeader, "withdraw")
	w.twice(t, "bank1", "/v1/credits/cancel", at(credit, 1))
	w.twice(t, "shipper2", "/v1/credits/reject", at(credit, 2))
	w.twice(t, "bank1", "/v1/credits/amend", at(credit, 3, object{"file": file("new terms"), "expiry": "2001-01-01", "percent": "200", "tolerance": "10"}))
	expect(t, w.as("bank1").ok(t, "/v1/credits/show?id="+credit, nil), object{"cap": 1_000_000_000})
	w.twice(t, "shipper2", "/v1/credits/accept", at(credit, 4))
	w.twice(t, "bank1", "/v1/credits/close", at(credit, 5))
	expect(t, w.as("bank1").ok(t, "/v1/credits/show?id="+credit, nil), object{"cap": 2_200_000_000, "state": "closed"})

	w.twice(t, "bank1", "/v1/credits/issue", object{"file": file("terms"), "number": "LC-3", "beneficiary": "shipper2", "nominated": "bank2", "expiry": "2099-04-30"})
	w.twice(t, "shipper2", "/v1/credits/present", object{"id": "bank1/LC-3", "percent": "10", "drawing": "D1"}, keyHeader, "third")
	drawing = object{"id": "bank1/LC-3", "drawing": "D1"}
	w.twice(t, "bank2", "/v1/credits/honour", drawing, keyHeader, "third")
	w.twice(t, "bank1", "/v1/credits/dispute", drawing, keyHeader, "dispute")
	w.twice(t, "bank1", "/v1/credits/reimburse", drawing, keyHeader, "reimburse")
	expect(t, w.twice(t, "bank4", "/v1/bills/certify", object{"id": "shipper1/B-1"}, keyHeader, "whose")["claim"].(object), object{"holder": "bank3", "state": "accomplished"})
	expect(t, w.twice(t, "bank4", "/v1/bills/certify", object{"id": "shipper1/NONE"}, keyHeader, "none"), object{"claim": nil})
	w.as("bank4").send(t, "/v1/credits/cancel", at("bank1/LC-3", 1, object{"for": "bank1"})).is(t, 424, "not now", "not-successor", "only the successor of bank1")
	w.as("bank1").send(t, "/v1/credits/cancel", at("bank1/LC-3", 1, object{"for": ""})).is(t, 400, "refused", "malformed", `"for" is empty`)

	w.twice(t, "bank1", "/v1/records/put", at("r/ü", 0, object{"value": []byte("one"), "shared": true}))
	w.twice(t, "bank2", "/v1/records/put", object{"id": "r/ü", "value": ""}, keyHeader, "empty")
	expect(t, w.as("bank1").ok(t, "/v1/records/show?id=r/%C3%BC", nil), object{"value": "", "version": 2})
	expect(t, w.as("bank1").ok(t, "/v1/records/history?id=r/%C3%BC", nil), object{"total": 2})
}

func (w *world) governance(t *testing.T) {
	propose := func(name string) string {
		admit := []governance.Auditor{{Name: name, Key: sig.GenerateKey().Public()}}
		return w.twice(t, "bank1", "/v1/governance/propose", object{"action": object{"auditors": object{"admit": admit}}}, keyHeader, name)["id"].(string)
	}
	dropped, id := propose("auditor2"), propose("auditor3")
	w.twice(t, "bank1", "/v1/governance/withdraw", object{"id": dropped})
	w.twice(t, "insurer1", "/v1/governance/vote", object{"id": id, "yes": false})
	w.as("bank1").send(t, "/v1/governance/vote", object{"id": id}).is(t, 400, "refused", "malformed", `"yes" is missing`)
	expect(t, w.as("bank1").ok(t, "/v1/governance/proposal?id="+id, nil), object{"state": "open", "no": []string{"insurer1"}})
	majority := []string{"bank1", "bank2", "bank3", "bank4", "bank5", "shipper1", "shipper2"}
	for _, member := range majority {
		w.as(member).ok(t, "/v1/governance/vote", object{"id": id, "yes": true})
	}
	page := w.as("bank1").ok(t, "/v1/governance/proposals?limit=1", nil)
	expect(t, page["proposals"].([]any)[0].(object), object{"proposal": id, "state": "applied"})
	page = w.as("bank1").ok(t, fmt.Sprint("/v1/governance/proposals?before=", page["next"]), nil)
	expect(t, page["proposals"].([]any)[0].(object), object{"proposal": dropped, "state": "lapsed"})
	expect(t, w.as("bank1").ok(t, "/v1/governance/proposals?state=open", nil), object{"proposals": []any{}})
	w.as("bank1").send(t, "/v1/governance/proposal?id=none", nil).is(t, 404, "not now", "unknown-proposal", "no proposal")

	change := func(key string, code object) object {
		return object{"id": w.as("bank1").ok(t, "/v1/governance/propose", object{"action": object{"code": code}}, keyHeader, key)["id"], "yes": true}
	}
	accept := change("accept", object{"accept": []governance.Code{{Version: "9.0", Apply: governance.MaxApplyVersion}}})
	for _, member := range majority {
		w.as(member).ok(t, "/v1/governance/vote", accept)
	}
	drop := change("drop", object{"drop": []string{version.Code}})
	w.as("bank1").send(t, "/v1/governance/vote", drop).is(t, 424, "not now", "would-halt", "would stop the ledger")
	drop["anyway"] = true
	w.as("bank1").ok(t, "/v1/governance/vote", drop)

	added := governancetest.ProveKey(w.Genesis.ID(), "bank1", sig.GenerateKey())
	w.twice(t, "bank1", "/v1/governance/keys", object{"add": []any{added}}, keyHeader, "key")
	node := w.Genesis.Roster().Nodes[0]
	address := strings.Replace(node.Address, "127.0.0.1", "localhost", 1)
	w.twice(t, node.Owner, "/v1/governance/address", object{"node": node.Name, "address": address}, keyHeader, "move")
	roster := w.as("bank1").ok(t, "/v1/governance/roster", nil)
	expect(t, roster["nodes"].([]any)[0].(object), object{"address": address})
}

func (w *world) proofsAndStatus(t *testing.T) {
	g := w.as("bank1")
	w.verify(t, g.ok(t, "/v1/proofs/receipt?position=0", nil))
	g.send(t, "/v1/proofs/receipt?position=99999999", nil).is(t, 404, "not now", "not-found", "not committed")
	anchor, err := receipt.ParseAnchor(mustEncode(json.Marshal(g.ok(t, "/v1/proofs/anchor", nil))))
	check(t, err)
	_, err = receipt.ParseConsistency(mustEncode(json.Marshal(g.ok(t, fmt.Sprint("/v1/proofs/consistency?old=2&new=", anchor.Certificate.Size), nil))))
	check(t, err)
	genesis, err := governance.ParseGenesis(mustEncode(json.Marshal(g.ok(t, "/v1/proofs/genesis", nil))))
	check(t, err)
	expect(t, g.ok(t, "/v1/status/about", nil), object{"name": "bank1", "ledger": genesis.ID(), "token": "read", "governance": true})
	if status := g.ok(t, "/v1/status", nil); status["leader"] == "" || len(status["nodes"].([]any)) != 3 {
		t.Errorf("status: %v", status)
	}
	g.ok(t, "/v1/status/activity", nil)
	g.ok(t, "/v1/status/signing", nil)
	g.ok(t, "/v1/feed", nil)
	if metrics := g.text(t, "/metrics", http.StatusOK); !strings.Contains(metrics, `tidewater_gateway_requests_total{operation="honourDrawing",result="not now"} 1`) {
		t.Errorf("the metrics lack the drawing that was over its cap:\n%s", metrics)
	}
}

// A bill that has gone and come back is what a retry must not move a second time.
func (w *world) retries(t *testing.T) {
	foretell(t)
	const bill = "shipper1/B-2"
	bank := w.as("bank1")
	w.as("shipper1").ok(t, "/v1/bills/issue", object{"blank": true, "file": file("bill 2"), "number": "B-2", "holder": "bank1"})
	first := bank.ok(t, "/v1/bills/transfer", at(bill, 1, object{"to": "bank2"}))
	w.as("bank2").ok(t, "/v1/bills/transfer", at(bill, 2, object{"to": "bank1"}))
	expect(t, w.twice(t, "bank1", "/v1/bills/transfer", at(bill, 1, object{"to": "bank2"})), object{"position": first["position"], "duplicate": true})
	expect(t, bank.ok(t, "/v1/bills/show?id="+bill, nil), object{"holder": "bank1", "version": 3})

	bank.send(t, "/v1/bills/transfer", object{"id": bill, "to": "bank2"}, keyHeader, "k").is(t, 400, "refused", "malformed", `"version" is missing`)
	bank.send(t, "/v1/bills/transfer", at(bill, 1, object{"to": "bank3"})).is(t, 409, "refused", "conflict", "")
	bank.send(t, "/v1/bills/transfer", at(bill, 9, object{"to": "bank3"})).is(t, 424, "not now", "future-version", "")
	w.as("bank2").send(t, "/v1/bills/transfer", at(bill, 3, object{"to": "bank3"})).is(t, 422, "refused", "not-holder", "")

	put := object{"id": "keyed", "value": []byte("a")}
	bank.send(t, "/v1/records/put", put).is(t, 400, "refused", "malformed", keyHeader)
	first = bank.ok(t, "/v1/records/put", put, keyHeader, "same")
	expect(t, bank.ok(t, "/v1/records/put", put, keyHeader, `"same"`), object{"position": first["position"]})
	bank.send(t, "/v1/records/put", object{"id": "keyed", "value": []byte("b")}, keyHeader, "same").is(t, 409, "refused", "conflict", "")
}

func (w *world) documents(t *testing.T) {
	carrier := w.as("shipper1")
	issue := func(number, file string) answer {
		return carrier.send(t, "/v1/bills/issue", `{"blank":true,"holder":"bank1",`+number+`"file":`+file+`}`)
	}
	dcsa, err := os.ReadFile("../../../samples/bill.json")
	check(t, err)
	inPlace, inBase64 := issue("", `{"json":`+string(dcsa)+`}`), issue("", string(mustEncode(json.Marshal(file("\xef\xbb\xbf"+string(dcsa))))))
	parsed, err := document.Parse(dcsa)
	check(t, err)
	expect(t, inPlace.body, object{"checksum": parsed.Checksum, "id": "shipper1/" + parsed.Number})
	expect(t, inBase64.body, object{"position": inPlace.body["position"], "duplicate": true})

	pdf := strings.Repeat("%PDF\x00\xff\r\n", maxBody)
	parsed, err = document.Parse([]byte(pdf))
	check(t, err)
	body := mustEncode(json.Marshal(object{"holder": "bank1", "blank": true, "number": "PDF", "file": file(pdf)}))
	expect(t, carrier.ok(t, "/v1/bills/issue", string(body)), object{"checksum": parsed.Checksum})
	expect(t, carrier.ok(t, "/v1/bills/issue", chunked(string(body))), object{"duplicate": true})

	// A gateway that decoded the document and encoded it again would hide both of these.
	issue(`"number":"X",`, `{"json":{"weight":9007199254740993}}`).is(t, 400, "refused", "malformed", "9007199254740993")
	issue(`"number":"X",`, `{"json":{"a":1,"a":2}}`).is(t, 400, "refused", "malformed", "duplicate")
	expect(t, issue(`"number":"NULL","endorsee":null,`, `{"json":null,"base64":"QQ=="}`).body, object{"version": 1})
	issue(`"number":"X",`, `{"json":"text"}`).is(t, 400, "refused", "malformed", "JSON object")
	issue(`"number":"X",`, `{"json":{},"base64":"QQ=="}`).is(t, 400, "refused", "malformed", "either")
}

func (w *world) oddNumbers(t *testing.T) {
	for _, number := range []string{"..", "A/../B", "/", "100%25 &ID=#?+", "<IMG SRC=X>"} {
		id := w.as("shipper1").ok(t, "/v1/bills/issue", object{"blank": true, "file": file("odd"), "number": number, "holder": "bank1"})["id"].(string)
		expect(t, w.as("bank1").ok(t, "/v1/bills/show?id="+url.QueryEscape(id), nil), object{"id": "shipper1/" + number})
	}
}

func (w *world) sessions(t *testing.T) {
	other := serve(t, w.Network, "bank1", client.Options{Timeout: 2 * time.Second})
	for i := range 30 {
		saved := w.as("bank1").send(t, "/v1/records/put", at("session", i, object{"value": ""}))
		position := saved.header.Get(positionHeader)
		shown := other.ok(t, fmt.Sprintf("/v1/records/show?id=session&stale=true&node=n%d", 1+i%3), nil, positionHeader, position)
		expect(t, shown, object{"version": i + 1})
	}
	ahead := other.send(t, "/v1/records/show?id=session&stale=true", nil, positionHeader, "4000000000")
	if ahead.body["result"] != "not now" || ahead.header.Get(positionHeader) != "4000000000" {
		t.Errorf("a read from behind the session: %v, %v", ahead.body, ahead.header)
	}
	other.ok(t, "/v1/records/show?id=session&stale=true", nil) // one caller's mistake holds up no other
}
