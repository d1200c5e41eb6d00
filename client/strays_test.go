package client_test

import (
	"sync"
	"testing"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/protocol"
)

func TestAStrayCopySavesNothingBehindAWriteThatALaterCallHasRepeated(t *testing.T) {
	underFencesAndGuards(t, func(t *testing.T, nodes *unreliable) {
		var stray, last *entry.Request
		answer := func(call *fakeCall, q *entry.Request) {
			last = q
			call.answer(nodes.judge(q, nil, false), nodes.certify(nodes.set))
		}
		nodes.onWrite = answer
		c := nodes.openShipper(client.Options{})
		time.Sleep(time.Minute) // a leader is wary of all requests as it starts
		save(t, c, record(0))
		nodes.change(func() { nodes.onWrite = func(_ *fakeCall, q *entry.Request) { stray = q } })
		writes := []entry.Write{numbered("key", 1), numbered("other", 2)}
		var all sync.WaitGroup
		all.Add(len(writes))
		c.Submit(within(t, 100*time.Millisecond), writes, func(int, *client.Saved, error) { all.Done() })
		all.Wait()

		nodes.change(func() { nodes.onWrite = answer })
		save(t, c, writes[1])
		save(t, c, record(3))
		nodes.change(func() {
			if first := nodes.judge(stray, nil, false).Results[0]; first.Outcome == protocol.Saved {
				t.Error("the first write was saved after the second")
			}
			if last.IsGuard() || !last.HasExtras() && last.Expiry%100 != 0 {
				t.Errorf("a new write went with the expiry %v and %+v", last.Expiry, last.Extras)
			}
		})
	})
}
