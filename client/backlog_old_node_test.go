package client_test

import (
	"testing"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/lab/bubble"
	"tidewater.example/tidewater/internal/protocol"
)

// Twelve backlogs share a network that saves 12,000 writes a second. This is one of them, whose member writes at 40% of
// its share. Its node runs release 0.3.0, so it keeps old and new writes in one line, and gives credit until it has 2,048 at the leader.
func TestABacklogOnASlowNetworkKeepsNoNewWriteWaiting(t *testing.T) {
	const share, every, afterwards = 1000, 250 * time.Millisecond, 10 * time.Second
	for _, outage := range []time.Duration{10 * time.Second, 30 * time.Second} {
		bubble.Run(t, func(t *testing.T) {
			f := newFakes(t)
			f.elect("")
			f.giveCredit()
			f.drainAt(share, func(entry.Write) {})
			f.change(func() {
				f.onCall = func(call *fakeCall) bool {
					if call.Kind == protocol.KindClearance {
						room := time.Until(*f.queueEnd) - 2048*time.Second/share
						time.AfterFunc(room, func() { f.change(func() { call.reply(protocol.Raw(nil)) }) })
					}
					if call.Kind >= protocol.KindHello {
						call.fail(protocol.CodeInvalid)
					}
					return call.Kind == protocol.KindClearance || call.Kind >= protocol.KindHello
				}
			})
			c := f.open("", client.Options{Timeout: time.Hour, MaxBatch: 20})
			back, hundreds := time.Now().Add(outage), int((outage+afterwards)/every)
			time.AfterFunc(outage, func() { f.elect("n2") })
			if longest := offer(t, c, every, hundreds, int(outage/every)); longest > 2*time.Second {
				t.Errorf("after an outage of %v, a new write waited %v", outage, longest)
			}
			if least := max(afterwards, time.Duration(100*hundreds)*time.Second/share); time.Since(back) > least*11/10 {
				t.Errorf("after an outage of %v, %v of work took %v", outage, least, time.Since(back))
			}
		})
	}
}
