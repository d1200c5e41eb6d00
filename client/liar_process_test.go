package client_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/sig"
	"tidewater.example/tidewater/trade"
)

// misleading returns a client to which one real node says "bank3" wherever the truth is "bank2", and refuses every write.
func (r *rig) misleading(name, liar string, lies *atomic.Int64) *client.Client {
	return r.relayed(name, func(node string) (call, reply func([]byte) []byte) {
		var writes sync.Map // call numbers
		call = func(frame []byte) []byte {
			parsed := must(protocol.ParseFrame(frame))
			if node == liar && (parsed.Kind == protocol.KindWrite || parsed.Kind == protocol.KindAbridge) {
				writes.Store(parsed.Call, parsed.Kind)
				if parsed.Kind == protocol.KindAbridge {
					frame[0] = 0x7f
				}
			}
			return frame
		}
		return call, func(frame []byte) []byte {
			parsed, told := must(protocol.ParseFrame(frame)), frame
			if kind, _ := writes.Load(parsed.Call); kind == protocol.KindWrite && parsed.Kind == protocol.KindReply {
				reply := must(protocol.ParseWriteReply(parsed.Body))
				reply.Proof, reply.Results = nil, slices.Repeat([]protocol.Result{{Outcome: protocol.Refused, Rule: "made-up"}}, len(reply.Results))
				told = reply.Append(protocol.Begin(nil, protocol.KindReply, parsed.Call))
			} else if node == liar && parsed.Kind == protocol.KindReply {
				told = bytes.ReplaceAll(frame, []byte("bank2"), []byte("bank3"))
			}
			if !bytes.Equal(told, frame) {
				lies.Add(1)
			}
			return told
		}
	})
}

func TestARealNodeThatLiesUnderLoadMisleadsNobody(t *testing.T) {
	r, ctx := startRig(t), t.Context()
	carrier, bank := r.open("shipper1"), r.open("bank2")
	bill := r.issue(carrier, "A", "bank2").Event.Document
	proposal, _, err := bank.Propose(ctx, "ref", governance.Motion{Action: governance.Action{Members: governance.MemberChange{Remove: []string{"bank5"}}}})
	r.check(err)

	// The holder's list changes with nearly every commit.
	loading, stop := context.WithCancel(ctx)
	var load sync.WaitGroup
	defer load.Wait()
	defer stop()
	for writer := range 4 {
		load.Go(func() {
			for i := 0; loading.Err() == nil; i++ {
				terms := trade.BillTerms{Commitment: trade.Commitment{1}, Holder: trade.Party{Member: "bank2"}}
				_, _ = carrier.Write(loading, trade.IssueBill(fmt.Sprintf("shipper1/B%d-%d", 9999-i, writer), 0, terms)) // it is only load
			}
		})
	}

	reads := map[string]func(c *client.Client) (bool, error){
		"Bill": func(c *client.Client) (bool, error) {
			return shows(c.Bill(ctx, client.Read{}, bill))(func(b *client.Bill) bool { return b.Holder.Member == "bank2" })
		},
		"List": func(c *client.Client) (bool, error) {
			return shows(c.List(ctx, client.Read{}, client.ListQuery{List: trade.Held, Member: "bank2", Limit: 20}))(func(p *client.ListPage) bool {
				return len(p.Items) > 0 && !slices.ContainsFunc(p.Items, func(i client.Item) bool { return i.Bill.Holder.Member != "bank2" })
			})
		},
		"History": func(c *client.Client) (bool, error) {
			return shows(c.History(ctx, client.Read{}, trade.KindBill, bill, 0, 0))(func(p *client.HistoryPage) bool { return p.Events[0].Details.Holder.Member == "bank2" })
		},
		"Roster": func(c *client.Client) (bool, error) {
			return shows(c.Roster(ctx, client.Read{}))(func(r *governance.Roster) bool { _, known := r.Member("bank2"); return known })
		},
		"Proposal": func(c *client.Client) (bool, error) {
			return shows(c.Proposal(ctx, client.Read{}, proposal))(func(p *client.Proposal) bool { return p.Proposer == "bank2" })
		},
		"Entries": func(c *client.Client) (bool, error) {
			return shows(c.Entries(ctx, client.Query{Member: "shipper1", Limit: 5}))(func(s *client.Span) bool {
				return len(s.Entries) > 0 && must(s.Entries[0].Event()).Details.Holder.Member == "bank2"
			})
		},
	}
	var lies atomic.Int64
	for _, liar := range []string{r.leader, r.lagging} {
		for name, read := range reads {
			for _, reader := range []string{"auditor1", "insurer1"} {
				if truth, err := read(r.misleading(reader, liar, &lies)); !truth {
					t.Errorf("%s of %s, while %s lies: %v", name, reader, liar, err)
				}
			}
		}
	}
	writer := r.misleading("insurer1", r.leader, &lies)
	must(writer.AwaitLeader(ctx))
	save(t, writer, record(1))
	for rule, write := range map[string]entry.Write{
		trade.RuleConflict:  trade.PutRecord("key1", 0, []byte("another"), false),
		trade.RuleNotHolder: trade.Transfer(bill, 1, trade.Party{Member: "bank4"}),
	} {
		_, err := writer.Write(ctx, write)
		wantError(t, err, client.Refused, rule, false)
	}
	if lies.Load() == 0 {
		t.Error("no lie was told")
	}
}

func TestOneNodeCannotFalsifyTheKeyThatSignedAWrite(t *testing.T) {
	r, ctx := startRig(t), t.Context()
	bank := r.open("bank2")
	saveAll(t, bank, []entry.Write{trade.AppendRecord("key", "a", nil, false), trade.AppendRecord("key", "b", nil, false), trade.AppendRecord("key", "c", nil, false)})
	second := must(bank.History(ctx, client.Read{}, trade.KindRecord, "key", 1, 1)).Events[0]
	for _, liar := range r.Nodes() {
		c := r.relayed("insurer1", func(node string) (call, reply func([]byte) []byte) {
			return func(frame []byte) []byte { return frame }, func(frame []byte) []byte {
				parsed := must(protocol.ParseFrame(frame))
				if page, err := protocol.ParseEventsReply(parsed.Body); node == liar && err == nil {
					page.Keys = slices.Repeat([]uint32{7}, len(page.Keys))
					return page.Append(protocol.Begin(nil, parsed.Kind, parsed.Call))
				} else if node == liar {
					return bytes.Replace(frame, fmt.Appendf(nil, `"key":%d`, second.Key), []byte(`"key":7`), 1)
				}
				return frame
			}
		})
		for _, e := range must(c.History(ctx, client.Read{}, trade.KindRecord, "key", 0, 0)).Events {
			if e.Key != second.Key {
				t.Errorf("while %s lies, a history has key %d", liar, e.Key)
			}
		}
		for _, from := range []uint64{second.Position - 1, second.Position} {
			for _, e := range must(c.Entries(ctx, client.Query{From: from, Limit: 2, Node: liar})).Entries {
				if e.Key == 7 {
					t.Errorf("the feed of %s from position %d has its key", liar, from)
				}
			}
		}
	}
}

// The leader's "not now" passes through an honest node unchecked, under whatever rule the leader names.
func TestANotNowCannotPassForAKeysRevocation(t *testing.T) {
	r := startRig(t)
	profile, ledger := r.profile("insurer1"), r.open("auditor1").Genesis().ID()
	wanted, denied := governance.RevokeKey(1), governance.RevokeKey(99)
	c := r.relayed("insurer1", func(string) (call, reply func([]byte) []byte) {
		call = func(frame []byte) []byte {
			parsed := must(protocol.ParseFrame(frame))
			request, err := entry.ParseRequest(parsed.Body)
			if parsed.Kind != protocol.KindWrite || err != nil || !bytes.Equal(request.Bodies[0], wanted.Append(nil)) {
				return frame
			}
			request.Bodies[0] = denied.Append(nil)
			request.Sign(ledger, profile.GovernanceKey.(*sig.PrivateKey))
			return request.Append(protocol.Begin(nil, parsed.Kind, parsed.Call))
		}
		return call, func(frame []byte) []byte {
			return bytes.ReplaceAll(frame, []byte("unknown-key"), []byte("key-revoked"))
		}
	})
	_, err := c.RotateWriterKey(t.Context())
	if failure, _ := errors.AsType[*client.Error](err); failure == nil || failure.Result != client.NotNow || failure.Rule != "key-revoked" {
		t.Errorf("the old key is live, and the rotation ends with %v", err)
	}
}
