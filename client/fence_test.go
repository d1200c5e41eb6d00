package client_test

import (
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/lab/bubble"
	"tidewater.example/tidewater/internal/protocol"
)

// A request's expiry goes by the clock of its entry node. So a repeat can be due to expire before the stray that it must fence.
func TestAFenceCoversAStrayThatExpiresLaterThanANewRequest(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		nodes := newUnreliable(newFakes(t), rand.New(rand.NewPCG(1, 1)))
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
