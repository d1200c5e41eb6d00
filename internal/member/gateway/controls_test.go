package gateway

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/trade"
)

// dualControl has bank5's clerk file a transfer, and its checker approve that, through one gateway.
func (w *world) dualControl(t *testing.T) {
	dir := t.TempDir()
	second, err := w.as("bank5").Client.AddProfile(t.Context(), filepath.Join(dir, "checker"))
	check(t, err)
	named, logPath := NamedTokensIn(dir), filepath.Join(dir, "writes.log")
	g := serve(t, w.Network, "bank5", client.Options{}, func(c *Config) { c.Named, c.WriteLog = named, logPath })
	token := func(name, profile string, limits governance.Limits) []string {
		secret, err := named.Add(NamedToken{Name: name, Limits: limits, Profile: profile})
		check(t, err)
		return []string{"Authorization", "Bearer " + secret, keyHeader, name}
	}
	transfers := governance.Events{"bill.transfer"}
	alice := token("alice", "", governance.Limits{Writes: transfers, Approves: transfers})
	bob := token("bob", filepath.Join(dir, "checker"), governance.Limits{Approves: transfers})
	carol := token("carol", filepath.Join(dir, "checker"), governance.Limits{Writes: governance.Events{"bill.endorse"}})
	stray := token("stray", w.Profile("bank1"), governance.Limits{Writes: transfers})
	expect(t, g.ok(t, "/v1/status/about", nil, bob...), object{"caller": "bob", "key": second.New, "limits": object{"approves": transfers}})

	demand := object{"controls": object{"needs_approval": transfers}}
	g.send(t, "/v1/governance/controls", demand, alice...).is(t, 403, "refused", "scope", "govern")
	g.send(t, "/v1/governance/controls", object{"controls": object{"needs_approval": []string{"transfer"}}}, keyHeader, "c").is(t, 400, "refused", "malformed", "bill.transfer")
	g.ok(t, "/v1/governance/controls", demand, keyHeader, "controls")
	id := w.as("shipper1").ok(t, "/v1/bills/issue", object{"file": file("controlled"), "number": "CONTROLLED", "holder": "bank5", "blank": true})["id"].(string)
	transfer := at(id, 1, object{"to": "bank2"})
	g.send(t, "/v1/bills/transfer", transfer, bob...).is(t, 403, "refused", "scope", "bob may not write bill.transfer")
	g.send(t, "/v1/bills/endorse", at(id, 1, object{"blank": true, "holder": "bank2"}), carol...).is(t, 403, "refused", "scope", "bill.transfer")
	g.send(t, "/v1/bills/transfer", transfer, stray...).is(t, 503, "not now", "no-key", "not a profile of bank5")
	g.offersOnly(t, "transfer *", "kind=bill&id="+id, alice...)
	unfiled := trade.InstructionID("bank5", trade.Transfer(id, 1, trade.Party{Member: "bank2"}).Body())
	for _, verb := range []string{"approve", "cancel", "renew"} {
		g.send(t, "/v1/instructions/"+verb, at(unfiled, 1), bob...).is(t, 424, "not now", "not-found", "")
	}
	filed := g.send(t, "/v1/bills/transfer", transfer, alice...)
	filed.is(t, 424, "not now", "awaiting-approval", "second key")
	instruction := filed.body["instruction"].(string)
	expect(t, w.as("bank5").send(t, "/v1/bills/transfer", transfer).body, object{"rule": "awaiting-approval", "instruction": instruction})

	listed := w.as("bank5").ok(t, "/v1/instructions/list", nil)["items"].([]any)
	expect(t, listed[0].(object)["instruction"].(object), object{"id": instruction, "event": "bill.transfer", "state": "waiting", "filed_by": 1, "version": 1})
	g.offersOnly(t, "renew cancel", "kind=instruction&id="+instruction, alice...)
	g.offersOnly(t, "cancel approve", "kind=instruction&id="+instruction, bob...)
	g.send(t, "/v1/instructions/approve", at(instruction, 1), alice...).is(t, 422, "refused", "same-key", "another key")
	for _, verb := range []string{"approve", "cancel", "renew"} {
		g.send(t, "/v1/instructions/"+verb, at(instruction, 1), carol...).is(t, 403, "refused", "scope", "carol may not")
	}
	g.ok(t, "/v1/instructions/cancel", at(instruction, 1), bob...)
	g.send(t, "/v1/bills/transfer", transfer, alice...).is(t, 424, "not now", "instruction-cancelled", "renewed")
	g.ok(t, "/v1/instructions/renew", at(instruction, 2), alice...)
	saved := g.ok(t, "/v1/instructions/approve", at(instruction, 3), bob...)
	first := object{"position": w.verify(t, saved["receipt"]).Position, "id": id, "version": 2, "approval": object{"filed_by": 1, "approved_by": second.New, "version": 3}}
	expect(t, saved, first)
	expect(t, g.ok(t, "/v1/instructions/approve", at(instruction, 3), bob...), first)
	expect(t, g.ok(t, "/v1/bills/transfer", transfer, alice...), first)
	g.send(t, "/v1/instructions/approve", at(instruction, 1), bob...).is(t, 409, "refused", "conflict", "version 1")
	expect(t, g.ok(t, "/v1/instructions/show?id="+instruction, nil), object{"state": "approved", "ended_by": second.New})
	expect(t, g.ok(t, "/v1/instructions/history?id="+instruction, nil), object{"total": 4})
	expect(t, g.ok(t, "/v1/instructions/list", nil), object{"items": []any{}})

	// No approval is demanded of a pledge, so only its sender's wish has it filed.
	id = w.as("shipper1").ok(t, "/v1/bills/issue", object{"file": file("undemanded"), "number": "UNDEMANDED", "holder": "bank5", "blank": true})["id"].(string)
	pledge := at(id, 1, object{"for_approval": true})
	filed = g.send(t, "/v1/bills/pledge", pledge)
	filed.is(t, 424, "not now", "awaiting-approval", "second key")
	dave := token("dave", filepath.Join(dir, "checker"), governance.Limits{Approves: governance.Events{"bill"}})
	saved = g.ok(t, "/v1/instructions/approve", at(filed.body["instruction"].(string), 1), dave...)
	expect(t, g.ok(t, "/v1/bills/pledge", pledge), object{"position": w.verify(t, saved["receipt"]).Position, "duplicate": true})

	// A write that one key has saved already does not await approval.
	id = w.as("shipper1").ok(t, "/v1/bills/issue", object{"file": file("plain"), "number": "PLAIN", "holder": "bank5", "blank": true})["id"].(string)
	saved = g.ok(t, "/v1/bills/pledge", at(id, 1))
	expect(t, g.ok(t, "/v1/bills/pledge", at(id, 1, object{"for_approval": true})), object{"position": w.verify(t, saved["receipt"]).Position, "duplicate": true})
	expect(t, g.ok(t, "/v1/instructions/list", nil), object{"items": []any{}})

	lines := loggedLines(t, logPath)
	for _, want := range []string{
		"alice 0 changeControls refused scope 0", "govern.token 0 changeControls sending  0", "bob 2 transferBill refused scope 0", "alice 1 transferBill sending  0",
		"stray null transferBill not now no-key 0", "alice 1 transferBill not now awaiting-approval 0", fmt.Sprint("bob 2 approveInstruction saved  ", first["position"]),
	} {
		if !slices.Contains(lines, want) {
			t.Errorf("the log lacks %q:\n%s", want, strings.Join(lines, "\n"))
		}
	}
	unlogged := serve(t, w.Network, "bank5", client.Options{}, func(c *Config) { c.Named, c.WriteLog = NamedTokensIn(dir), dir })
	unlogged.exchange(t, "/v1/records/put", at("unlogged", 0, object{"value": []byte("v")})).is(t, 503, "not now", "write-log", "nothing was sent")
	unlogged.send(t, "/v1/records/show?id=unlogged", nil).is(t, 404, "refused", "not-found", "")
}

func loggedLines(t *testing.T, path string) (lines []string) {
	text, err := os.ReadFile(path)
	check(t, err)
	for line := range strings.Lines(string(text)) {
		var l logLine
		check(t, json.Unmarshal([]byte(line), &l))
		lines = append(lines, fmt.Sprintf("%s %s %s %s %s %d", l.Token, mustEncode(json.Marshal(l.Key)), l.Operation, l.Result, l.Rule, l.Position))
	}
	return lines
}
