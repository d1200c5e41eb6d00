package client_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/lab/bubble"
	"tidewater.example/tidewater/internal/protocol"
)

func underFencesAndGuards(t *testing.T, test func(*testing.T, *unreliable)) {
	for _, version := range []int{5, 6} {
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) {
			bubble.Run(t, func(t *testing.T) { test(t, newUnreliable(newFakesAt(t, version), rand.New(rand.NewPCG(1, 1)))) })
		})
	}
}

// A request's expiry goes by the clock of its entry node. So a repeat can be due to expire before the stray that it must stop.
func TestAStrayThatExpiresLaterThanANewRequestIsStopped(t *testing.T) {
	underFencesAndGuards(t, func(t *testing.T, nodes *unreliable) {
		const pulse = 3 * time.Second // by then a node has told its time again
		var stray, last *entry.Request
		answer := func(call *fakeCall, q *entry.Request) {
			last = q
			call.answer(nodes.judge(q, nil, false), nodes.certify(nodes.set))
		}
		nodes.onWrite = answer
		c := nodes.openShipper(client.Options{})
		time.Sleep(time.Minute) // a leader is wary of all requests as it starts
		save(t, c, record(0))

		nodes.change(func() { nodes.skew, nodes.onWrite = 10*time.Second, func(_ *fakeCall, q *entry.Request) { stray = q } })
		time.Sleep(pulse)
		writes := []entry.Write{numbered("key", 1), numbered("other", 2)}
		var all sync.WaitGroup
		all.Add(len(writes))
		c.Submit(within(t, 100*time.Millisecond), writes, func(int, *client.Saved, error) { all.Done() })
		all.Wait()

		nodes.change(func() { nodes.skew, nodes.onWrite = 0, answer })
		time.Sleep(pulse)
		save(t, c, writes[1])
		save(t, c, record(3))
		nodes.change(func() {
			if last.Expiry > stray.Expiry.Add(-time.Second) {
				t.Errorf("the case is not set up: a new request expires at %v, and the stray at %v", last.Expiry, stray.Expiry)
			}
			if first := nodes.judge(stray, nil, false).Results[0]; first.Outcome == protocol.Saved {
				t.Error("the first write was saved after the second")
			}
		})
	})
}

// Each write but the last times out while an old leader holds its request. All but the first are fences or guards themselves.
func TestAWriteThatTimedOutIsNeverSavedBehindALaterOneOnItsKey(t *testing.T) {
	for _, timeout := range []time.Duration{10 * time.Millisecond, 200 * time.Millisecond} {
		underFencesAndGuards(t, func(t *testing.T, nodes *unreliable) {
			answer := func(call *fakeCall, q *entry.Request) {
				call.answer(nodes.judge(q, nil, false), nodes.certify(nodes.set))
			}
			nodes.onWrite = answer
			c := nodes.openShipper(client.Options{})
			time.Sleep(time.Minute) // a leader is wary of all requests as it starts
			save(t, c, record(0))

			var strays []*entry.Request
			nodes.change(func() { nodes.onWrite = func(_ *fakeCall, q *entry.Request) { strays = append(strays, q) } })
			for i := range 40 {
				_, err := c.Write(within(t, timeout), numbered("key", i))
				if e, _ := errors.AsType[*client.Error](err); !e.MayBeSaved || e.Until > entry.TimeOf(time.Now().Add(protocol.RequestLifetime)) {
					t.Fatalf("at %v write %d ends with %v", entry.TimeOf(time.Now()), i, err)
				}
			}
			time.Sleep(100 * time.Millisecond) // the last copy arrives
			nodes.change(func() { nodes.onWrite = answer })
			save(t, c, numbered("key", 99))
			nodes.change(func() {
				for i, stray := range strays {
					if nodes.judge(stray, nil, false).Results[0].Outcome == protocol.Saved {
						t.Errorf("with a timeout of %v, copy %d is saved behind the last write", timeout, i)
					}
				}
			})
		})
	}
}

func TestAWriteThatAnotherClientsFenceHasStoppedGoesAgainAtOnce(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		nodes := newUnreliable(newFakesAt(t, 5), rand.New(rand.NewPCG(1, 1)))
		copies := 0
		nodes.onWrite = func(call *fakeCall, q *entry.Request) {
			if copies++; copies == 1 {
				nodes.judge(nodes.Request("shipper1", protocol.FenceExpiry(q.Expiry), numbered("key", 1)), nil, false)
			}
			call.answer(nodes.judge(q, nil, false), nodes.certify(nodes.set))
		}
		c := nodes.openShipper(client.Options{})
		time.Sleep(time.Minute)
		if _, took := save(t, c, numbered("key", 2)); copies < 2 || took > 500*time.Millisecond {
			t.Errorf("the write took %v and %d copies", took, copies)
		}
	})
}

func TestAClientGoesOnAcrossTheVoteForVersion6AndItsStrayDoesNot(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		nodes := newUnreliable(newFakesAt(t, 5), rand.New(rand.NewPCG(1, 1)))
		var stray *entry.Request
		nodes.onWrite = func(_ *fakeCall, q *entry.Request) { stray = q }
		c := nodes.openShipper(client.Options{})
		time.Sleep(time.Minute)
		if _, err := c.Write(within(t, 100*time.Millisecond), numbered("key", 1)); err == nil {
			t.Fatal("the case is not set up")
		}
		nodes.change(func() {
			for _, step := range nodes.Pass(nodes.machine.Roster(), governance.Action{Code: governance.CodeChange{ApplyVersion: 6}}) {
				nodes.judge(nodes.Request(step.Member, stray.Expiry, step.Write), nil, false)
			}
			nodes.onWrite = func(call *fakeCall, q *entry.Request) {
				call.answer(nodes.judge(q, nil, false), nodes.certify(nodes.set))
			}
		})
		if _, took := save(t, c, numbered("key", 2)); took > 500*time.Millisecond {
			t.Errorf("the first write after the vote took %v", took)
		}
		nodes.change(func() {
			if nodes.judge(stray, nil, false).Results[0].Outcome == protocol.Saved {
				t.Error("the stray is saved behind the later write")
			}
		})
	})
}

// Dates follow the voters' clocks, and so may leap and fall back. Only the ledger's own time ends a stray.
func TestAClientRemembersItsStrayThroughALeapOfTheDate(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		nodes := newUnreliable(newFakesAt(t, 6), rand.New(rand.NewPCG(1, 1)))
		var last *entry.Request
		nodes.onWrite = func(_ *fakeCall, q *entry.Request) { last = q }
		c := nodes.openShipper(client.Options{})
		for _, skew := range []time.Duration{0, time.Hour, 0} {
			nodes.change(func() { nodes.skew = skew })
			time.Sleep(3 * time.Second) // for a pulse
			_, _ = c.Write(within(t, 100*time.Millisecond), numbered(fmt.Sprint("key", skew), 1))
		}
		nodes.change(func() {
			if !last.IsGuard() {
				t.Error("the last write is no guard")
			}
		})
	})
}
