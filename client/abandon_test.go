package client_test

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/protocol"
)

// Two callers' writes share a signed request, which a busy node turns away. One gives up, and is told "not saved".
func TestAWriteThatWasGivenUpLeavesItsSignedRequest(t *testing.T) {
	scenario(t, client.Options{}, func(t *testing.T, f *fakes, c *client.Client) {
		f.elect("")
		f.change(func() { f.onWrite = func(call *fakeCall, _ *entry.Request) { call.fail(protocol.CodeBusy) } })
		synctest.Wait()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		var patient sync.WaitGroup
		patient.Go(func() { save(t, c, record(1)) })
		time.AfterFunc(100*time.Millisecond, func() { f.elect("n2") })
		_, err := c.Write(ctx, record(2))
		wantError(t, err, client.NotNow, client.RuleBusy, false)
		f.change(func() { f.onWrite = nil })
		patient.Wait()
		if shared := len(f.requests[0].Bodies); shared != 2 || len(f.saved) != 1 {
			t.Errorf("%d writes shared the first request, and %d were saved", shared, len(f.saved))
		}
	})
}
