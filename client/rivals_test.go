package client_test

import (
	"errors"
	"testing"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/trade"
)

// rival saves a member's write, and returns its proof.
func (f *fakes) rival(member string, write entry.Write) *protocol.Rival {
	position := f.append(append((&entry.Header{Time: f.now(), Member: member}).Append(nil), write.Body()...))
	f.appendRoot()
	return &protocol.Rival{Position: position, Size: f.tree.Size(), Entry: f.entries[position], Path: f.path(position)}
}

func (c *fakeCall) refuseFor(rival *protocol.Rival) {
	f, result := c.fakes, protocol.Result{Outcome: protocol.Refused, Rule: "made-up", Reason: "made up", Rival: rival}
	c.answer(&protocol.WriteReply{Size: f.tree.Size(), Time: f.now(), Results: []protocol.Result{result}}, f.certify(f.set))
}

// No second node answers, so only a true proof can end the write.
func TestAConflictThatIsProvedWaitsLittleForASecondNode(t *testing.T) {
	own, winner := trade.PutRecord("key", 3, []byte("own"), false), trade.PutRecord("key", 3, []byte("other"), false)
	for name, test := range map[string]struct {
		saved  entry.Write
		forge  func(*protocol.Rival)
		proved bool
	}{
		"a true rival":             {saved: winner, proved: true},
		"the write itself":         {saved: own},
		"another version":          {saved: trade.PutRecord("key", 2, nil, false)},
		"an entry that is made up": {saved: winner, forge: func(r *protocol.Rival) { r.Entry = append(r.Entry[:len(r.Entry):len(r.Entry)], 0) }},
		"an unknown certificate":   {saved: winner, forge: func(r *protocol.Rival) { r.Size++ }},
	} {
		t.Run(name, func(t *testing.T) {
			doubting(t, "n2", func(*busyRows) {}, func(t *testing.T, f *busyRows, c *client.Client) {
				f.change(func() {
					f.onWrite = func(call *fakeCall, q *entry.Request) {
						if len(f.requests) > 1 {
							return
						}
						rival := f.rival(q.Member, test.saved)
						if test.forge != nil {
							test.forge(rival)
						}
						call.refuseFor(rival)
					}
				})
				began := time.Now()
				_, err := c.Write(t.Context(), own)
				if refused := client.ResultOf(err) == client.Refused; refused != test.proved || refused && time.Since(began) > time.Second {
					t.Fatalf("after %v the write ends with %v", time.Since(began), err)
				} else if refused {
					wantError(t, err, client.Refused, trade.RuleConflict, false)
				}
			})
		})
	}
}

func TestARealNodeProvesAConflictToAClientThatReachesNoOther(t *testing.T) {
	r := startRig(t)
	c := r.openAs(r.profile("insurer1"), client.Options{Ephemeral: true, NoDetours: true, Dial: only(r.lagging)})
	must(c.Write(t.Context(), trade.PutRecord("key", 0, []byte("first"), false)))
	_, err := c.Write(t.Context(), trade.PutRecord("key", 0, []byte("second"), false))
	wantError(t, err, client.Refused, trade.RuleConflict, false)
}

// The refusal is true, so a second node agrees. Only its position is made up.
func TestARefusalAtAMadeUpPositionDoesNotBlockTheSession(t *testing.T) {
	for _, rule := range []string{trade.RuleNotCreator, "expired", "revoked-key"} {
		doubting(t, "n2", nil, func(t *testing.T, f *busyRows, c *client.Client) {
			f.change(func() {
				f.onWrite = func(call *fakeCall, _ *entry.Request) {
					result := protocol.Result{Outcome: protocol.Refused, Rule: trade.RuleNotCreator}
					if call.node == "n2" {
						result.Rule, result.Position = rule, 1<<60
					}
					call.answer(&protocol.WriteReply{Size: f.tree.Size(), Time: f.now(), Results: []protocol.Result{result}}, f.certify(f.set))
				}
			})
			_, err := c.Write(t.Context(), record(1))
			f.change(func() {
				if e, _ := errors.AsType[*client.Error](err); e == nil || max(e.Position, c.Position()) >= f.tree.Size() {
					t.Errorf("after %q the session is at position %d of %d, and the error is %#v", rule, c.Position(), f.tree.Size(), e)
				}
			})
		})
	}
}
