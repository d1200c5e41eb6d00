package client_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/internal/protocol"
)

func TestConcurrentGetsShareCallsAndEachGetsItsOwnFreshRows(t *testing.T) {
	const readers, roundTrip = 1000, 20 * time.Millisecond
	scenario(t, client.Options{}, func(t *testing.T, f *fakes, c *client.Client) {
		start, calls := time.Now(), 0
		size := func() uint64 { return 10 + uint64(time.Since(start).Microseconds()) } // the ledger grows all the time
		f.change(func() {
			f.roundTrip = roundTrip
			f.onCall = func(call *fakeCall) bool {
				if call.Kind == protocol.KindGet {
					calls++
					call.reply(&protocol.GetReply{Size: size(), Values: must(protocol.ParseGet(call.Body)).Keys})
				}
				return call.Kind == protocol.KindGet
			}
		})
		var all sync.WaitGroup
		for i := range readers {
			time.Sleep(50 * time.Microsecond)
			all.Go(func() {
				// One run of callers gives up, and with them some who make a call for others.
				ctx, impatient := t.Context(), i >= 100 && i < 150 && i%3 > 0
				if impatient {
					ctx = within(t, roundTrip/4)
				}
				began, least, keys := time.Now(), size()-1, [][]byte{fmt.Append(nil, i), fmt.Append(nil, "also ", i)}[:1+i%2]
				rows, err := c.Get(ctx, client.Read{}, keys...)
				switch took := time.Since(began); {
				case impatient:
					if !errors.Is(err, context.DeadlineExceeded) || took > roundTrip/4 {
						t.Errorf("reader %d gave up after %v, with %v", i, took, err)
					}
				case err != nil || fmt.Sprint(rows.Values) != fmt.Sprint(keys) || rows.Position < least:
					t.Errorf("reader %d began at position %d, and got %+v, %v", i, least, rows, err)
				case i == 0 && took > roundTrip || i > 200 && took > roundTrip+time.Millisecond:
					t.Errorf("reader %d waited %v", i, took)
				}
			})
		}
		if all.Wait(); calls > readers/5 {
			t.Errorf("%d readers made %d calls", readers, calls)
		}
	})
}
