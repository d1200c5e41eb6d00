package client_test

import (
	"fmt"
	"regexp"
	"testing"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/attempts"
	"tidewater.example/tidewater/internal/lab/bubble"
	"tidewater.example/tidewater/internal/protocol"
)

// checkAttempts sends a write, and matches the nodes and answers of its attempts.
func checkAttempts(t *testing.T, c *client.Client, want string) {
	t.Helper()
	ctx, log := attempts.Keep(t.Context())
	last, got := time.Now(), ""
	_, _ = c.Write(ctx, record(1))
	for _, a := range log.All() {
		if a.Sent.Before(last) || a.Ended.Before(a.Sent) {
			t.Errorf("the times of %+v are out of order", a)
		}
		last, got = a.Sent, got+fmt.Sprintf("<%s %s>", a.Node, a.Answer)
	}
	if !regexp.MustCompile("^" + want + "$").MatchString(got) {
		t.Errorf("the attempts are %s, and not %s", got, want)
	}
}

func TestEachAttemptAtAWriteIsKept(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		f := newFakes(t)
		f.roundTrip, f.near = 160*time.Millisecond, map[string]time.Duration{"n2": time.Millisecond}
		f.dead["n3"] = true
		calls := 0
		f.onWrite = func(call *fakeCall, request *entry.Request) {
			if calls++; calls == 1 {
				call.fail(protocol.CodeBusy)
			} else if call.node == "n1" {
				call.answer(f.save(request))
			}
		}
		c := f.open("", client.Options{})
		time.Sleep(5 * time.Second)
		checkAttempts(t, c, "<n2 [^>]*busy[^>]*><n2 recalled><n1 saved>")
	})
}

func TestTheSecondCopyOfARefusedWriteIsAnAttempt(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		f := newFakes(t)
		f.member, f.trusted = "insurer1", nil // it runs none of the nodes
		f.onWrite = func(call *fakeCall, _ *entry.Request) { call.deny(protocol.Refused, "not-holder") }
		checkAttempts(t, f.open("", client.Options{}), `(<n\d refused \(not-holder\)>){2}`)
	})
}
