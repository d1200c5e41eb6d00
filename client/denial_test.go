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

func TestADenialNamesThePositionThatItsWriteMet(t *testing.T) {
	c := startRig(t).open("bank1")
	writes := []entry.Write{record(1), record(2), trade.PutRecord("key2", 0, []byte("another"), false), record(3)}
	positions, finished := make([]uint64, len(writes)), make(chan error, len(writes))
	c.Submit(t.Context(), writes, func(i int, saved *client.Saved, err error) {
		if failure, ok := errors.AsType[*client.Error](err); ok {
			positions[i] = failure.Position
		} else {
			positions[i] = saved.Position
		}
		finished <- err
	})
	for range writes {
		if err := <-finished; err != nil {
			wantError(t, err, client.Refused, trade.RuleConflict, false)
		}
	}
	if positions[2] != positions[1] {
		t.Errorf("a conflict with position %d is as of position %d", positions[1], positions[2])
	}
}

func TestOnlyARefusalOfARecalledCopyEndsItsWrite(t *testing.T) {
	for _, test := range []struct {
		outcome protocol.Outcome
		rule    string
		ends    bool
	}{{protocol.Refused, "not-holder", true}, {protocol.NotNow, "not-found", false}, {protocol.Refused, "revoked-key", false}} {
		scenario(t, client.Options{}, func(t *testing.T, f *fakes, c *client.Client) {
			var first *fakeCall
			f.onWrite = func(call *fakeCall, q *entry.Request) {
				if first == nil {
					first = call
					time.AfterFunc(10*time.Millisecond, func() { // the old leader stays unaware
						f.change(func() { f.outlooks = map[string]protocol.Outlook{"n1": {Term: 1, Leader: "n1"}} })
						f.elect("n2")
					})
					return
				}
				first.deny(test.outcome, test.rule)
				time.AfterFunc(3*time.Second, func() { f.change(func() { call.answer(f.save(q)) }) })
			}
			began := time.Now()
			_, err := c.Write(t.Context(), record(1))
			if ended := client.ResultOf(err) == client.Refused && time.Since(began) < time.Second; ended != test.ends || !ended && err != nil {
				t.Errorf("%s: after %v: %v", test.rule, time.Since(began), err)
			}
		})
	}
}

// The version is used only after the leader has judged every copy, so the size of each reply is too early.
func TestAConflictThatOnlyLaterNodesFindNamesTheirPosition(t *testing.T) {
	doubting(t, "n2", nil, func(t *testing.T, f *busyRows, c *client.Client) {
		var judged, used uint64
		f.change(func() {
			judged = f.tree.Size()
			f.appendRoot()
			f.appendRoot()
			used = f.tree.Size() - 1
			f.onWrite = func(call *fakeCall, _ *entry.Request) {
				result := map[string]protocol.Result{
					"n2": {Outcome: protocol.Refused, Rule: trade.RuleNotHolder},
					"n1": {Outcome: protocol.Refused, Rule: trade.RuleConflict, Position: used},
					"n3": {Outcome: protocol.Refused, Rule: trade.RuleConflict, Position: 1 << 40}, // a lie, which must not enter the session
				}[call.node]
				call.answer(&protocol.WriteReply{Size: judged, Time: f.now(), Results: []protocol.Result{result}}, f.certify(f.set))
			}
		})
		_, err := c.Write(t.Context(), record(1))
		wantError(t, err, client.Refused, trade.RuleConflict, false)
		if failure, _ := errors.AsType[*client.Error](err); failure.Position != used || c.Position() != used {
			t.Errorf("a conflict that holds from position %d is as of %d, and the session is at %d", used, failure.Position, c.Position())
		}
	})
}
