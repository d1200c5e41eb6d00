package client_test

import (
	"testing"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/trade"
)

// The entry node n1 refuses every write, and its neighbour n2 is asked what its own state says.
func TestASecondNodeConfirmsARefusalWithNoSecondCommit(t *testing.T) {
	const commit = 200 * time.Millisecond
	refusal := protocol.Result{Outcome: protocol.Refused, Rule: trade.RuleNotHolder, Reason: "bank2 holds it"}
	for name, opinion := range map[string]*protocol.Result{
		"it agrees":             &refusal,
		"it finds no refusal":   {Outcome: protocol.Unknown},
		"it finds another rule": {Outcome: protocol.Refused, Rule: trade.RuleNotCreator},
		"it does not answer":    nil,
	} {
		setUp := func(f *busyRows) { f.near["n2"] = trip }
		doubting(t, "n1", setUp, func(t *testing.T, f *busyRows, c *client.Client) {
			f.change(func() {
				f.onWrite = func(call *fakeCall, q *entry.Request) {
					reply, certificate := &protocol.WriteReply{Size: f.tree.Size(), Results: []protocol.Result{refusal}}, f.certify(f.set)
					if call.node != "n1" {
						reply, certificate = f.save(q)
					}
					time.AfterFunc(commit, func() { f.change(func() { call.answer(reply, certificate) }) })
				}
				f.onCall = func(call *fakeCall) bool {
					if call.Kind != protocol.KindReview {
						return f.read(call)
					}
					if asked := must(protocol.ParseReview(call.Body)); call.node != "n2" || asked.MinSize < f.tree.Size() {
						t.Errorf("%s: %s is asked about size %d", name, call.node, asked.MinSize)
					}
					if opinion != nil {
						call.reply(&protocol.WriteReply{Size: f.tree.Size(), Results: []protocol.Result{*opinion}})
					}
					return true
				}
			})
			began := time.Now()
			_, err := c.Write(t.Context(), record(1))
			if opinion != &refusal {
				if err != nil {
					t.Errorf("%s, and the valid write ends as %v", name, err)
				}
				return
			}
			wantError(t, err, client.Refused, trade.RuleNotHolder, false)
			if wait := time.Since(began); wait > commit+3*trip || f.requestCount() != 1 {
				t.Errorf("the refusal took %v and %d requests", wait, f.requestCount())
			}
		})
	}
}

func TestTheLeaderConfirmsARefusalIfTheNeighbourIsCatchingUp(t *testing.T) {
	refusal := []protocol.Result{{Outcome: protocol.Refused, Rule: trade.RuleNotHolder}}
	doubting(t, "n2", func(f *busyRows) { f.near["n3"] = trip }, func(t *testing.T, f *busyRows, c *client.Client) {
		f.change(func() {
			f.onWrite = func(call *fakeCall, _ *entry.Request) {
				if call.node == "n2" { // no second copy is answered
					call.deny(protocol.Refused, trade.RuleNotHolder)
				}
			}
			f.onCall = func(call *fakeCall) bool {
				if call.Kind == protocol.KindReview && call.node == "n1" {
					call.reply(&protocol.WriteReply{Size: f.tree.Size(), Results: refusal})
				}
				return call.Kind == protocol.KindReview || f.read(call)
			}
		})
		_, err := c.Write(t.Context(), record(1))
		wantError(t, err, client.Refused, trade.RuleNotHolder, false)
	})
}

// The loser of a race is first refused for a bill that it does not hold. By the time of the second opinion its version is used.
func TestARefusalThatTurnsIntoAConflictNeedsNoSecondCommit(t *testing.T) {
	for name, firstAgrees := range map[string]bool{"the first node agrees": true, "the second has made it up": false} {
		doubting(t, "n1", func(f *busyRows) { f.near["n2"] = trip }, func(t *testing.T, f *busyRows, c *client.Client) {
			f.change(func() {
				f.onWrite = func(call *fakeCall, q *entry.Request) {
					if call.node == "n1" {
						call.deny(protocol.Refused, trade.RuleNotHolder)
					} else {
						call.answer(f.save(q))
					}
				}
				f.onCall = func(call *fakeCall) bool {
					if call.Kind != protocol.KindReview {
						return f.read(call)
					}
					opinion := protocol.Result{Outcome: protocol.Unknown}
					if call.node == "n2" || firstAgrees {
						opinion = protocol.Result{Outcome: protocol.Refused, Rule: trade.RuleConflict}
					}
					call.reply(&protocol.WriteReply{Size: f.tree.Size(), Results: []protocol.Result{opinion}})
					return true
				}
			})
			if _, err := c.Write(t.Context(), record(1)); firstAgrees {
				wantError(t, err, client.Refused, trade.RuleConflict, false)
			} else if err != nil {
				t.Errorf("%s, and the valid write ends as %v", name, err)
			}
		})
	}
}

// n1 leads. The nearest second node is n3, which is silent.
func TestAnotherNodeConfirmsARefusalIfTheNearestIsFarAndSilent(t *testing.T) {
	const far = 80 * time.Millisecond
	refusal := []protocol.Result{{Outcome: protocol.Refused, Rule: trade.RuleNotHolder}}
	for refuser, witness := range map[string]string{"n2": "n1", "n1": "n2"} {
		setUp := func(f *busyRows) { f.near["n3"], f.near[witness] = far, 2*far }
		doubting(t, refuser, setUp, func(t *testing.T, f *busyRows, c *client.Client) {
			f.change(func() {
				f.onWrite = func(call *fakeCall, _ *entry.Request) {
					if call.node == refuser {
						call.deny(protocol.Refused, trade.RuleNotHolder)
					}
				}
				f.onCall = func(call *fakeCall) bool {
					if call.Kind == protocol.KindReview && call.node == witness {
						call.reply(&protocol.WriteReply{Size: f.tree.Size(), Results: refusal})
					}
					return call.Kind == protocol.KindReview || f.read(call)
				}
			})
			_, err := c.Write(t.Context(), record(1))
			wantError(t, err, client.Refused, trade.RuleNotHolder, false)
		})
	}
}
