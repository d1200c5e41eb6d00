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

func TestTheCopyThatChecksARefusalMayBeSaved(t *testing.T) {
	doubting(t, "n2", func(*busyRows) {}, func(t *testing.T, f *busyRows, c *client.Client) {
		f.change(func() {
			f.onWrite = func(call *fakeCall, q *entry.Request) {
				if call.node == "n2" {
					call.deny(protocol.Refused, trade.RuleNotHolder)
					return
				}
				f.save(q)
				go f.change(func() { f.dead["n1"], f.dead["n3"] = true, true })
			}
		})
		_, err := c.Write(patiently(t), record(1))
		wantError(t, err, client.Unknown, client.RuleUnconfirmed, true)
	})
}

func TestAWriteThatTimesOutBorrowsNoOtherWritesRule(t *testing.T) {
	scenario(t, client.Options{}, func(t *testing.T, f *fakes, c *client.Client) {
		f.onWrite = func(call *fakeCall, _ *entry.Request) {
			f.onWrite = func(*fakeCall, *entry.Request) {}
			call.deny(protocol.Unknown, trade.RuleNeedsApproval)
		}
		f.change(func() { f.dead["n2"], f.dead["n3"] = true, true }) // so that it stays with one node
		time.Sleep(time.Second)
		c.Submit(t.Context(), []entry.Write{record(1)}, func(int, *client.Saved, error) {})
		time.Sleep(100 * time.Millisecond)
		_, err := c.Write(within(t, 100*time.Millisecond), record(2))
		if e, _ := errors.AsType[*client.Error](err); e.Rule != client.RuleNoAnswer || !e.MayBeSaved {
			t.Errorf("the write ends with %+v", *e)
		}
	})
}
