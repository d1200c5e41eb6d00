package client_test

import (
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/trade"
)

// A new leader may not yet know that the vote which admitted a key has committed.
func TestWriteOutlastsALeaderThatHasNotHeardOfItsKey(t *testing.T) {
	scenario(t, client.Options{}, func(t *testing.T, f *fakes, c *client.Client) {
		learns := time.Now().Add(time.Second)
		f.onWrite = func(call *fakeCall, q *entry.Request) {
			if time.Now().Before(learns) {
				call.fail(protocol.CodeForbidden)
			} else {
				call.answer(f.save(q))
			}
		}
		if _, wait := save(t, c, record(1)); wait > 2*time.Second {
			t.Errorf("the write waited %v", wait)
		}
	})
}

// A later vote may admit the key, and the write may have been saved before the key was revoked.
func TestWriteUnderAnUnknownKeyIsNeverRefused(t *testing.T) {
	scenario(t, client.Options{}, func(t *testing.T, f *fakes, c *client.Client) {
		f.onWrite = func(call *fakeCall, _ *entry.Request) { call.fail(protocol.CodeForbidden) }
		began := time.Now()
		_, err := c.Write(t.Context(), record(1))
		if wantError(t, err, client.Unknown, client.RuleForbidden, true); time.Since(began) > 3*time.Second {
			t.Errorf("the answer took %v", time.Since(began))
		}
	})
}

func TestTheRepeatOfASavedWriteUnderARevokedKeyIsUnknown(t *testing.T) {
	scenario(t, client.Options{}, func(t *testing.T, f *fakes, c *client.Client) {
		var revoked atomic.Bool
		f.onWrite = func(call *fakeCall, q *entry.Request) {
			if revoked.Load() {
				call.fail(protocol.CodeForbidden)
			} else {
				call.answer(f.save(q))
			}
		}
		save(t, c, record(1))
		revoked.Store(true)
		_, err := c.Write(t.Context(), record(1))
		wantError(t, err, client.Unknown, client.RuleForbidden, true)

		// An action reads its bill first, and gets no further.
		f.change(func() {
			f.onCall = func(call *fakeCall) bool {
				if call.Kind == protocol.KindGet {
					call.fail(protocol.CodeForbidden)
				}
				return call.Kind == protocol.KindGet
			}
		})
		_, err = c.Do(t.Context(), client.Action{Event: trade.Event{Op: trade.OpPledge, Document: "shipper1/B"}})
		wantError(t, err, client.Unknown, client.RuleForbidden, true)
	})
}
