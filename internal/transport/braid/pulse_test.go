package braid

import (
	"testing"
	"time"
)

func TestAPulsePassesAStalledLane(t *testing.T) {
	b := New(t.Context())
	b.now = func() time.Duration { return time.Hour }
	pulses := make(chan string)
	go b.DeliverPulses(func(frame []byte) error { pulses <- string(frame); return nil })
	b.in.inboxes[0].passedAt = 2 * time.Hour
	if err := b.receive((&report{stamp: time.Second, pulse: "in its turn"}).append(nil), headerBytes); err != nil || b.in.pulse.frame != "" {
		t.Fatalf("a lane that moves is passed (error: %v)", err)
	}
	b.in.inboxes[0].passedAt = 0
	if err := b.receive((&report{stamp: 2 * time.Second, pulse: "alive"}).append(nil), headerBytes); err != nil {
		t.Fatal(err)
	}
	if got := <-pulses; got != "alive" {
		t.Errorf("the pulse is %q", got)
	}
}
