package braid

import (
	"testing"
	"time"
)

// strain sends 12 Mbit/s for a second, and then for a while more. Of that only a share arrives, later by the queue.
func strain(while time.Duration, share float64, queue time.Duration, losing bool) (p pacer, now time.Duration) {
	const roundTrip = 80 * time.Millisecond
	p = newPacer(roundTrip, func() bool { return losing })
	received := 0.0
	for now = time.Millisecond; now <= time.Second+while; now += time.Millisecond {
		p.sent(now, 1500, false)
		r := &report{stamp: now, echo: now - roundTrip}
		if now <= time.Second {
			received += 1500
		} else if received, r.delay = received+share*1500, queue; losing && now > 1200*time.Millisecond {
			p.resent(now, 1, 0)
		}
		if r.received = uint64(received); now%reportTime == 0 && r.echo > 0 {
			p.observe(now, r)
		}
	}
	return p, now
}

func TestAnOverflowIsToldFromABadLineAndABusyPeer(t *testing.T) {
	const soon, threeRoundsOn = 300 * time.Millisecond, 500 * time.Millisecond
	for _, while := range []time.Duration{soon, threeRoundsOn} {
		if p, now := strain(while, 0.3, 50*time.Millisecond, true); p.limit > 4e6/8 || !p.overflowing(now) || p.badLine(now) {
			t.Errorf("an overflow of %v leaves %+v", while, p)
		}
		if p, now := strain(while, 0.7, 0, true); p.limit < 4e6/8 || p.overflowing(now) || while == threeRoundsOn && !p.badLine(now) {
			t.Errorf("a bad line of %v leaves %+v", while, p)
		}
		if p, _ := strain(while, 0.3, 50*time.Millisecond, false); p.limit < startRate {
			t.Errorf("a peer that is busy for %v leaves %+v", while, p)
		}
	}
}

func TestAPulsePassesAStalledLane(t *testing.T) {
	b := New(t.Context())
	b.began = b.began.Add(-time.Hour)
	pulses := make(chan string)
	go b.DeliverPulses(func(frame []byte) error { pulses <- string(frame); return nil })
	b.in.inboxes[0].passedAt = 2 * time.Hour
	if err := b.receive((&report{stamp: time.Second, pulse: "in its turn"}).append(nil)); err != nil || b.in.pulse.frame != "" {
		t.Fatalf("a lane that moves is passed (error: %v)", err)
	}
	b.in.inboxes[0].passedAt = 0
	if err := b.receive((&report{stamp: 2 * time.Second, pulse: "alive"}).append(nil)); err != nil {
		t.Fatal(err)
	}
	if got := <-pulses; got != "alive" {
		t.Errorf("the pulse is %q", got)
	}
}
