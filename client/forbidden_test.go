package client_test

import (
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/lab/known"
	"tidewater.example/tidewater/internal/protocol"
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
		if wantError(t, err, client.NotNow, client.RuleForbidden, false); time.Since(began) > 3*time.Second {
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
		known.Bug(t, "revoked-repeat-not-now", func() error {
			_, err := c.Write(t.Context(), record(1))
			if result := client.ResultOf(err); result == client.NotNow {
				return known.Symptom("a saved write is told: %v", err)
			} else if result == client.Unknown {
				return nil
			}
			return err
		})
	})
}
