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

// The first node refuses by another rule, just before the version is used.
func TestAConflictThatOnlyLaterNodesFindNamesTheirPosition(t *testing.T) {
	for name, test := range map[string]struct {
		trusted  []string
		reviewed bool // the leader had judged the second copy too early as well
	}{
		"two nodes, in their reviews":   {reviewed: true},
		"two nodes":                     {},
		"a trusted node, in its review": {trusted: []string{"n1"}, reviewed: true},
		"a trusted node":                {trusted: []string{"n1"}},
	} {
		t.Run(name, func(t *testing.T) {
			doubting(t, "n2", func(f *busyRows) { f.trusted = test.trusted }, func(t *testing.T, f *busyRows, c *client.Client) {
				var used uint64
				f.change(func() {
					judged := f.tree.Size()
					f.appendRoot()
					f.appendRoot()
					used = f.tree.Size() - 1
					f.onWrite = func(call *fakeCall, _ *entry.Request) {
						size, result := judged, protocol.Result{Outcome: protocol.Refused, Rule: trade.RuleConflict}
						switch {
						case call.node == "n2":
							result.Rule = trade.RuleNotHolder
						case call.node == "n3":
							result.Position = 1 << 40 // a lie, which must not enter the session
						case test.reviewed:
							result.Position = used
						default:
							size = used + 1
						}
						call.answer(&protocol.WriteReply{Size: size, Time: f.now(), Results: []protocol.Result{result}}, f.certify(f.set))
					}
				})
				_, err := c.Write(t.Context(), record(1))
				wantError(t, err, client.Refused, trade.RuleConflict, false)
				if failure, _ := errors.AsType[*client.Error](err); failure.Position != used || c.Position() != used {
					t.Errorf("a conflict that holds from position %d is as of %d, and the session is at %d", used, failure.Position, c.Position())
				}
			})
		})
	}
}
