package client_test

import (
	"errors"
	"testing"
	"testing/synctest"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/protocol"
)

func TestAWriteThatIsCutShortIsBusyAndInNoDoubt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFakes(t)
		f.onWrite = func(call *fakeCall, _ *entry.Request) { call.deny(protocol.Unknown, protocol.RuleCutShort) }
		_, err := f.open("", client.Options{}).Write(t.Context(), record(1))
		if e, _ := errors.AsType[*client.Error](err); e == nil || e.Result != client.NotNow || e.Rule != client.RuleBusy || e.MayBeSaved || f.requestCount() < 2 {
			t.Errorf("after %d requests: %+v", f.requestCount(), e)
		}
	})
}
