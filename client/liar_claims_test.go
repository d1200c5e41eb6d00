package client_test

import (
	"slices"
	"sync"
	"testing"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/lab/bubble"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/merkle"
)

func TestALostEntryNeedsASecondNodesWord(t *testing.T) {
	for _, saying := range [][]string{{"n1"}, {"n1", "n2", "n3"}} {
		doubting(t, "n1", nil, func(t *testing.T, f *busyRows, c *client.Client) {
			f.change(func() {
				f.onWrite = func(call *fakeCall, q *entry.Request) {
					if slices.Contains(saying, call.node) {
						call.deny(protocol.Unknown, protocol.RuleLostEntry)
					} else {
						call.answer(f.save(q))
					}
				}
			})
			began := time.Now()
			_, err := c.Write(t.Context(), record(1))
			if len(saying) > 1 {
				wantError(t, err, client.Unknown, client.RuleLostEntry, true)
			}
			if len(saying) == 1 && err != nil || time.Since(began) > time.Second {
				t.Errorf("%v say so: after %v: %v", saying, time.Since(began), err)
			}
		})
	}
}

// Whoever holds a signed request can have it saved until it expires.
func TestOneNodesClockCannotMakeARequestLast(t *testing.T) {
	doubting(t, "n1", func(f *busyRows) { f.ahead = map[string]time.Duration{"n1": 10000 * time.Hour} }, func(t *testing.T, f *busyRows, c *client.Client) {
		save(t, c, record(1))
		save(t, f.open("", client.Options{}), record(2)) // which has heard no other node yet
		f.change(func() {
			for _, q := range f.requests {
				if q.Expiry > f.now().Add(11*time.Minute) {
					t.Errorf("at %v, a request expires at %v", f.now(), q.Expiry)
				}
			}
		})
	})
}

func TestANodeThatHidesAllOthersCannotMakeARequestLast(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		f := strangers(t)
		f.ahead, f.paused["n2"], f.dead["n3"] = map[string]time.Duration{"n1": 10000 * time.Hour}, true, true
		c := f.open("", client.Options{})
		time.Sleep(time.Minute)
		save(t, c, record(1))
		f.change(func() {
			if expiry := f.requests[0].Expiry; expiry > f.now().Add(11*time.Minute) {
				t.Errorf("at %v, a request expires at %v", f.now(), expiry)
			}
		})
	})
}

func TestOneNodeCannotPassOffARepeatAsNew(t *testing.T) {
	doubting(t, "n1", nil, func(t *testing.T, f *busyRows, c *client.Client) {
		f.change(func() {
			f.onWrite = func(call *fakeCall, q *entry.Request) {
				f.seal = &entry.Seal{Entries: 1, Key: q.Key, Expiry: q.Expiry, Signature: q.Signature}
				reply, certificate := f.save(q)
				if r := &reply.Results[0]; r.Outcome == protocol.Duplicate {
					r.Outcome, reply.Proof, r.Path = protocol.Saved, r.Path, nil
				}
				call.answer(reply, certificate)
			}
		})
		for _, repeat := range []bool{false, true} {
			if saved, _ := save(t, c, record(1)); saved.Duplicate != repeat {
				t.Errorf("a repeat: %v; called one: %v", repeat, saved.Duplicate)
			}
			time.Sleep(time.Second)
		}
	})
}

func TestANodeThatNeverEndsItsAnswerBlocksNoRead(t *testing.T) {
	for _, read := range []client.Read{{}, {Stale: true}} {
		doubting(t, "n2", nil, func(t *testing.T, f *busyRows, c *client.Client) {
			f.change(func() {
				f.liar, f.lie = "n2", func(call *fakeCall, _ *protocol.ListReply) bool {
					call.lost = true
					go func() {
						for _, err := call.raw.Write([]byte{0, 1, 0, 0}); err == nil; _, err = call.raw.Write([]byte{0}) {
							time.Sleep(120 * time.Millisecond)
						}
					}()
					return true
				}
			})
			if _, err := c.Get(within(t, 2*time.Second), read, []byte("a")); err != nil {
				t.Errorf("%+v: %v", read, err)
			}
		})
	}
}

func TestANodeThatCitesASetAndNeverShowsItBlocksNoRead(t *testing.T) {
	doubting(t, "n2", nil, func(t *testing.T, f *busyRows, c *client.Client) {
		f.change(func() {
			f.onCall = func(call *fakeCall) bool {
				if call.node == "n2" && call.Kind == protocol.KindReceipt {
					proof := f.prove(1)
					proof.Certificate.Set = 9
					call.reply(protocol.JSON(proof))
				}
				return call.node == "n2" && (call.Kind == protocol.KindReceipt || call.Kind == protocol.KindDirectory)
			}
		})
		for _, limit := range []time.Duration{4 * time.Second, time.Second} {
			var all sync.WaitGroup
			for range 16 { // as a history asks
				all.Go(func() {
					if _, err := c.Receipt(within(t, limit), 1); err != nil {
						t.Error(err)
					}
				})
			}
			all.Wait()
		}
	})
}

func TestOneNodeCannotSpoilAConsistencyProof(t *testing.T) {
	for _, alone := range []bool{false, true} {
		doubting(t, "n1", func(f *busyRows) { f.dead["n2"], f.dead["n3"] = alone, alone }, func(t *testing.T, f *busyRows, c *client.Client) {
			truth := []merkle.Hash{{1}}
			f.change(func() {
				f.onCall = func(call *fakeCall) bool {
					reply := protocol.ConsistencyReply{Certificate: f.certify(f.set), Proof: truth}
					if call.node == "n1" && !alone {
						reply.Proof = []merkle.Hash{{2}}
					}
					if call.Kind == protocol.KindConsistency {
						call.reply(protocol.JSON(reply))
					}
					return call.Kind == protocol.KindConsistency
				}
			})
			if proof, _, err := c.Consistency(within(t, time.Second), "", 1, 2); !slices.Equal(proof, truth) {
				t.Errorf("alone: %v: the proof is %v, %v", alone, proof, err)
			}
		})
	}
}
