package client_test

import (
	"errors"
	"sync"
	"testing"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/lab/bubble"
	"tidewater.example/tidewater/internal/protocol"
)

func TestAWriteThatIsCutShortIsBusyAndInNoDoubt(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		f := newFakes(t)
		f.onWrite = func(call *fakeCall, _ *entry.Request) { call.deny(protocol.Unknown, protocol.RuleCutShort) }
		_, err := f.open("", client.Options{}).Write(t.Context(), record(1))
		if e, _ := errors.AsType[*client.Error](err); e == nil || e.Result != client.NotNow || e.Rule != client.RuleBusy || e.MayBeSaved || f.requestCount() < 2 {
			t.Errorf("after %d requests: %+v", f.requestCount(), e)
		}
	})
}

// Its version or reference is used up, so no later write can have passed it.
func TestARepeatThatANodeHasNotReadIsSentAgainBehindALaterWrite(t *testing.T) {
	for _, rule := range []string{protocol.RuleRepeatWaits, "no-history", "reply-full"} {
		scenario(t, client.Options{}, func(t *testing.T, f *fakes, c *client.Client) {
			f.onWrite = func(call *fakeCall, q *entry.Request) {
				f.onWrite = nil
				last := *q
				last.Bodies = q.Bodies[1:]
				last.Sign(f.Genesis.ID(), f.Member("bank1").Writer)
				reply, certificate := f.save(&last)
				reply.Results = append([]protocol.Result{{Outcome: protocol.Unknown, Rule: rule}}, reply.Results...)
				call.answer(reply, certificate)
			}
			var all sync.WaitGroup
			all.Add(2)
			c.Submit(t.Context(), []entry.Write{numbered("key", 1), numbered("key", 2)}, func(i int, _ *client.Saved, err error) {
				defer all.Done()
				if err != nil {
					t.Errorf("after %s, write %d: %v", rule, i, err)
				}
			})
			all.Wait()
		})
	}
}
