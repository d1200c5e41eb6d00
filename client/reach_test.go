package client_test

import (
	"testing"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/lab/bubble"
	"tidewater.example/tidewater/internal/protocol"
)

// strangers returns nodes of which their clients trust none.
func strangers(t *testing.T) *fakes {
	f := newFakes(t)
	f.member, f.trusted, f.roundTrip = "insurer1", nil, time.Millisecond
	return f
}

func TestARefusalIsConfirmedByNodesThatHaveOnlyJustRestarted(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		f := strangers(t)
		f.dead["n2"], f.dead["n3"] = true, true
		f.onWrite = func(call *fakeCall, _ *entry.Request) {
			clear(f.dead)
			call.deny(protocol.Refused, "rule")
		}
		c := f.open("", client.Options{})
		time.Sleep(10 * time.Second)
		began := time.Now()
		_, err := c.Write(t.Context(), record(1))
		if wantError(t, err, client.Refused, "rule", false); time.Since(began) > 50*time.Millisecond {
			t.Errorf("that took %v", time.Since(began))
		}
	})
}

func TestASlowClockAndHangingDialsCostAWriteUnderTwoSeconds(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		f := strangers(t)
		f.skew, f.paused["n2"], f.paused["n3"] = time.Hour, true, true
		if _, wait := save(t, f.open("", client.Options{}), record(1)); wait > 1500*time.Millisecond {
			t.Errorf("it waited %v", wait)
		}
	})
}

func TestARefusalOutlastsTheOnlyDetourThatHadOpened(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		f := strangers(t)
		f.dead["n2"] = true
		f.onWrite = func(call *fakeCall, _ *entry.Request) { call.deny(protocol.Refused, "rule") }
		c := f.open("", client.Options{Dial: f.dialOnly("n1")})
		time.Sleep(3 * time.Second)
		f.change(func() { f.dead["n2"], f.dead["n3"] = false, true })
		time.Sleep(400 * time.Millisecond) // a new detour to n3 has failed, and n2 has yet to be tried again
		_, err := c.Write(t.Context(), record(1))
		wantError(t, err, client.Refused, "rule", false)
	})
}

func TestARefusalIsConfirmedThroughAGuideThatHasOnlyJustRestarted(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		f := strangers(t)
		f.dead["n2"], f.dead["n3"] = true, true
		f.onWrite = func(call *fakeCall, _ *entry.Request) { call.deny(protocol.Refused, "rule") }
		c := f.open("", client.Options{Dial: f.dialOnly("n1")})
		time.Sleep(3 * time.Second)
		f.change(func() { f.dead["n1"] = true })
		time.Sleep(time.Second)
		f.change(func() { clear(f.dead) })
		_, err := c.Write(t.Context(), record(1))
		wantError(t, err, client.Refused, "rule", false)
	})
}
