package client_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
)

func TestABacklogOfRepliesIsVerifiedSideBySide(t *testing.T) {
	const count = 1200 // what a client sends before it has any answer
	scenario(t, client.Options{MaxBatch: 1}, func(t *testing.T, f *fakes, c *client.Client) {
		var calls []*fakeCall
		f.onWrite = func(call *fakeCall, _ *entry.Request) {
			if calls = append(calls, call); len(calls) == count {
				for i, request := range f.requests {
					calls[i].answer(f.save(request))
				}
			}
		}
		var all sync.WaitGroup
		var results atomic.Int32
		var seen [count]atomic.Bool
		second := make(chan struct{})
		all.Add(count)
		c.Submit(t.Context(), records(count), func(i int, _ *client.Saved, err error) {
			defer all.Done()
			if again := seen[i].Swap(true); again || err != nil {
				t.Errorf("write %d: %v; it had a result already: %v", i, err, again)
			}
			switch results.Add(1) {
			case 1:
				select {
				case <-second:
				case <-time.After(time.Millisecond):
					t.Error("no other reply was verified while the first was being reported")
				}
			case 2:
				close(second)
			}
		})
		all.Wait()
	})
}
