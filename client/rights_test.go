package client_test

import (
	"bytes"
	"fmt"
	"testing"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/internal/transport"
	"tidewater.example/tidewater/sig"
	"tidewater.example/tidewater/trade"
)

func TestACallThatWaitsIsJudgedByTheRosterThatAnswersIt(t *testing.T) {
	r, ctx := startRig(t), t.Context()
	bank, writer, key := r.open("bank1"), r.open("bank2"), sig.GenerateKey()
	number, _, err := bank.AddWriterKey(ctx, key)
	r.check(err)
	keys := [][]byte{trade.RecordKey("a secret")}
	for i := range 60 {
		keys = append(keys, trade.RecordKey(fmt.Sprint("large", i)))
		must(writer.PutRecord(ctx, fmt.Sprint("large", i), make([]byte, 64_000)))
	}
	future := must(writer.Get(ctx, client.Read{Node: r.leader})).Position + 100

	// The replies to the first calls fill the connection, so the rest wait until those are read.
	const rounds = 12
	conns := map[string]*transport.Conn{}
	for who, key := range map[string]sig.Signer{
		"a revoked key": key, "a removed auditor": r.profile("auditor1").WriterKey, "a leaver": r.profile("insurer3").WriterKey,
	} {
		conn := r.dial(r.leader, key)
		for i := range uint64(rounds) {
			conn.Send(call(protocol.KindScan, 3*i+1, &protocol.Scan{Prefix: trade.RecordKey(""), Limit: 100}))
			conn.Send(call(protocol.KindGet, 3*i+2, &protocol.Get{Keys: keys}))
			conn.Send(call(protocol.KindEntries, 3*i+3, &protocol.Entries{From: future, Limit: 100, Wait: protocol.MaxWait}))
		}
		if first := must(protocol.ParseFrame(must(conn.ReadFrame()))); first.Kind != protocol.KindReply {
			t.Fatalf("%s may not read to begin with: %s", who, first.Body)
		}
		conns[who] = conn
	}
	must(bank.RevokeWriterKey(ctx, number))
	r.pass(governance.Action{Members: governance.MemberChange{Remove: []string{"insurer3"}}, Auditors: governance.AuditorChange{Remove: []string{"auditor1"}}})
	secret := []byte("written afterwards")
	for writer.Position() < future+2 {
		must(writer.PutRecord(ctx, "a secret", secret))
	}
	for who, conn := range conns {
		leaks := 0
		for range 3*rounds - 1 {
			if bytes.Contains(must(conn.ReadFrame()), secret) {
				leaks++
			}
		}
		if leaks > 0 {
			t.Errorf("%s got %d replies with a record that was written after it was shut out", who, leaks)
		}
	}
}

func TestALeaverReadsTheHistoryOfABillThatItNamesAndNoOtherReceipt(t *testing.T) {
	r, ctx := startRig(t), t.Context()
	carrier, leaver := r.open("shipper1"), r.open("bank5")
	r.issue(carrier, "OWN", "bank5")
	other := r.issue(carrier, "OTHER", "bank1").Position
	put := must(carrier.PutRecord(ctx, "key", []byte("value"))).Position
	r.pass(governance.Action{Members: governance.MemberChange{Remove: []string{"bank5"}}})
	note := must(carrier.NoteBill(ctx, "shipper1/OTHER", file("a note"))).Position
	if page, err := leaver.History(ctx, client.Read{}, trade.KindBill, "shipper1/OTHER", 0, 0); err != nil || page.Events[1].Position != note {
		t.Errorf("the history of a bill that it names: %+v, %v", page, err)
	}
	must(leaver.Get(ctx, client.Read{Node: r.leader}))
	conn := r.dial(r.leader, leaver.Profile().WriterKey)
	for _, asked := range []string{
		fmt.Sprintf(`{"position": %d}`, note),
		fmt.Sprintf(`{"position": %d, "document": %s}`, other, protocol.JSON(trade.BillKey("shipper1/OWN"))),
		fmt.Sprintf(`{"position": %d, "document": %s}`, put, protocol.JSON(trade.RecordKey("key"))),
	} {
		conn.Send(call(protocol.KindReceipt, 1, protocol.Raw(asked)))
		answer := must(protocol.ParseFrame(must(conn.ReadFrame())))
		if answer.Kind != protocol.KindFailure || must(protocol.ParseFailure(answer.Body)).Code != protocol.CodeForbidden {
			t.Errorf("%s gives %.80s", asked, answer.Body)
		}
	}
}

func TestANodeThatLagsRefusesNoNewKey(t *testing.T) {
	r, ctx := startRig(t), t.Context()
	heal := r.leaveBehind()
	profile := r.profile("bank1")
	profile.Dir, profile.WriterKey = "", sig.GenerateKey()
	_, _, err := r.open("bank1").AddWriterKey(ctx, profile.WriterKey)
	r.check(err)
	c := r.openAs(trusting(profile, r.lagging), client.Options{Dial: only(r.lagging), NoDetours: true})
	if _, err := c.Get(briefly(t), client.Read{Stale: true, Node: r.lagging}); client.ResultOf(err) != client.NotNow {
		t.Errorf("a read: %v", err)
	}
	if _, err := c.Status(ctx); client.ResultOf(err) == client.Refused {
		t.Errorf("the status: %v", err)
	}
	heal()
	must(c.Get(patiently(t), client.Read{Stale: true, Node: r.lagging}))

	stranger := *profile
	stranger.WriterKey = sig.GenerateKey()
	_, err = r.openAs(&stranger, client.Options{}).Get(patiently(t), client.Read{Stale: true, Node: r.lagging})
	wantError(t, err, client.Refused, client.RuleForbidden, false)
}
