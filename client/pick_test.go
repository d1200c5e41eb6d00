package client_test

import (
	"bytes"
	"slices"
	"testing"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/trade"
)

// picked answers a Pick with at most room entries.
func (f *fakes) picked(call *fakeCall, room int) *protocol.PickReply {
	positions := must(protocol.ParsePick(call.Body)).Positions
	reply := &protocol.PickReply{Picked: make([]protocol.Picked, len(positions)), Certificate: f.certify(f.set)}
	for i, position := range positions[:min(room, len(positions))] {
		reply.Picked[i] = protocol.Picked{Entry: f.entries[position], Path: f.path(position)}
	}
	return reply
}

func TestAPickTakesOnlyWhatIsProved(t *testing.T) {
	for name, spoil := range map[string]func(*protocol.PickReply){
		"nothing":       func(*protocol.PickReply) {},
		"another entry": func(r *protocol.PickReply) { r.Picked[0].Entry = []byte("forged") },
		"a swap":        func(r *protocol.PickReply) { r.Picked[0], r.Picked[1] = r.Picked[1], r.Picked[0] },
		"one too few":   func(r *protocol.PickReply) { r.Picked = r.Picked[1:] },
		"a lone signature": func(r *protocol.PickReply) {
			r.Picked[0].Entry, r.Picked[1].Entry, r.Certificate.Signers = []byte("forged"), nil, r.Certificate.Signers[:1]
			r.Certificate.Root = merkle.RootThrough(merkle.LeafHash(r.Picked[0].Entry), 0, r.Certificate.Size, r.Picked[0].Path)
		},
	} {
		doubting(t, "n1", nil, func(t *testing.T, f *busyRows, c *client.Client) {
			last := must(c.Write(t.Context(), record(1))).Position
			f.change(func() {
				f.onCall = func(call *fakeCall) bool {
					if call.Kind != protocol.KindPick {
						return false
					}
					reply := f.picked(call, 2)
					if call.node == "n1" {
						spoil(reply)
					}
					call.reply(reply)
					return true
				}
			})
			got := c.Pick(t.Context(), last, 1, 0, 1)
			f.change(func() {
				for _, position := range []uint64{0, 1, last} {
					if !bytes.Equal(got[position], f.entries[position]) {
						t.Errorf("with %s spoilt, position %d is %q", name, position, got[position])
					}
				}
			})
		})
	}
}

func TestAClientSoonStopsPickingAtNodesThatCannot(t *testing.T) {
	doubting(t, "n1", nil, func(t *testing.T, f *busyRows, c *client.Client) {
		calls := 0
		f.change(func() {
			f.onCall = func(call *fakeCall) bool {
				if call.Kind == protocol.KindPick {
					calls++
					call.send(protocol.UnknownCall(call.Kind).Append(protocol.Begin(nil, protocol.KindFailure, call.Call)))
				}
				return call.Kind == protocol.KindPick
			}
		})
		for range 20 {
			if got := c.Pick(t.Context(), 0); len(got) > 0 {
				t.Errorf("it has picked %v", got)
			}
		}
		f.change(func() {
			if calls == 0 || calls > len(f.set.Voters) {
				t.Errorf("it has asked %d times", calls)
			}
		})
	})
}

func TestALeaverPicksNothingAndStillGetsItsStates(t *testing.T) {
	r, ctx := startRig(t), t.Context()
	carrier, leaver := r.open("shipper1"), r.open("bank5")
	issue := r.issue(carrier, "PASSED", "bank1")
	must(r.open("bank1").Transfer(ctx, "shipper1/PASSED", trade.Party{Member: "bank5"}))
	must(leaver.Transfer(ctx, "shipper1/PASSED", trade.Party{Member: "bank2"}))
	if got := leaver.Pick(ctx, issue.Position, 1<<40); len(got) != 1 || !bytes.Equal(got[issue.Position], must(carrier.Receipt(ctx, issue.Position)).Entry) {
		t.Errorf("a member picks %v", got)
	}
	r.pass(governance.Action{Members: governance.MemberChange{Remove: []string{"bank5"}}})
	must(leaver.Get(ctx, client.Read{Node: r.leader}))
	conn := r.dial(r.leader, leaver.Profile().WriterKey)
	conn.Send(call(protocol.KindPick, 1, &protocol.Pick{Positions: []uint64{issue.Position}}))
	if answer := must(protocol.ParseFrame(must(conn.ReadFrame()))); answer.Kind != protocol.KindFailure || must(protocol.ParseFailure(answer.Body)).Code != protocol.CodeForbidden {
		t.Errorf("a leaver picks %.80q", answer.Body)
	}
	var holders []string
	for event, err := range must(leaver.Entries(ctx, client.Query{Member: "bank5", States: true})).Events() {
		if r.check(err); len(event.After) > 0 && !event.After[0].Later {
			holders = append(holders, event.After[0].Bill.Holder.Member)
		}
	}
	if !slices.Equal(holders, []string{"bank5", "bank2"}) {
		t.Errorf("the holders in its feed are %v", holders)
	}
}
