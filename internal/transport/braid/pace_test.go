package braid

import (
	"fmt"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/lab/known"
)

// A pipe is a path with a queue of limited length, in steps of a millisecond.
type pipe struct {
	width, offered float64 // bytes a second
	buffer         time.Duration
	loss           float64       // by chance
	standing       time.Duration // another sender's queue
	others         float64       // the share of the width that other senders take, from 5 s on
	manners        Manners
}

// run returns the share of the width or the offer, whichever is less, that the last 30 s of 60 carried, and
// their longest queue.
func (path pipe) run() (share float64, worst time.Duration) {
	const roundTrip, packet = 160 * time.Millisecond, 1500
	p := newPacer(roundTrip, always)
	p.setManners(path.manners)
	reports, losses := map[time.Duration]*report{}, map[time.Duration]float64{}
	var queued, own, received, carried, owed, lost float64
	for now := time.Millisecond; now < time.Minute; now += time.Millisecond {
		for owed += path.offered / 1000; owed >= packet && p.allowedAt(now) <= now; owed -= packet {
			p.sent(now, packet, false)
			if queued > path.width*path.buffer.Seconds() {
				losses[now+roundTrip]++
			} else {
				losses[now+roundTrip] += path.loss
				queued, own = queued+packet, own+packet
			}
		}
		left := min(queued, path.width/1000)
		if queued -= left; now > 5*time.Second {
			queued += path.others * path.width / 1000
		}
		left *= own / max(queued+left, 1)
		own, received = own-left, received+left
		queue := time.Duration(queued / path.width * float64(time.Second))
		if now > 30*time.Second {
			carried, worst = carried+left, max(worst, queue)
		}
		if now > 5*time.Second {
			queue += path.standing
		}
		if now%reportTime == 0 {
			reports[now+roundTrip] = &report{stamp: now, delay: time.Hour + queue, received: uint64(received)}
		}
		for lost += losses[now]; lost >= 1; lost-- {
			p.round.resent++
		}
		if r := reports[now]; r != nil {
			p.observe(now, r)
		}
	}
	return carried / 30 / min(path.width, path.offered), worst
}

func TestAnOutageLeavesTheLimitAlone(t *testing.T) {
	const roundTrip = 160 * time.Millisecond
	p, received := newPacer(roundTrip, always), uint64(0)
	for now := reportTime; now < 4*time.Second; now += reportTime {
		out := now > time.Second && now < 2*time.Second
		for range 200 {
			p.sent(now, 1500, false)
		}
		if out {
			p.round.resent += 200
		} else {
			received += 200 * 1500
			p.observe(now, &report{stamp: now, received: received})
		}
	}
	if p.limit < startRate {
		t.Errorf("the limit fell to %.0f", p.limit)
	}
}

func TestABadLineDoesNotChokeALightLoad(t *testing.T) {
	path := pipe{width: startRate, offered: smallRate / 2, buffer: 50 * time.Millisecond, loss: 0.3}
	if share, _ := path.run(); share < 0.95 {
		t.Errorf("it carried %.2f of the load", share)
	}
}

func TestUrgentPacketsLeaveTheOthersHalfOfTheLimit(t *testing.T) {
	p, others := newPacer(160*time.Millisecond, always), 0.0
	p.limit = leastRate
	for now := time.Duration(0); now < 10*time.Second; now += time.Millisecond {
		if p.sent(now, 200, true); p.allowedAt(now) <= now {
			p.sent(now, 1500, false)
			others += 1500
		}
	}
	if share := others / 10 / leastRate; share < 0.45 || share > 0.55 {
		t.Errorf("they got %.2f", share)
	}
}

func TestThePacerFillsAPathAndKeepsItsQueueShort(t *testing.T) {
	const mbit = 1e6 / 8
	for name, path := range map[string]pipe{
		"narrow":                    {width: 20 * mbit, offered: 50 * mbit, buffer: 50 * time.Millisecond},
		"narrow, with a deep queue": {width: 20 * mbit, offered: 50 * mbit, buffer: 2 * time.Second},
		"narrow and lossy":          {width: 100 * mbit, offered: 200 * mbit, buffer: 50 * time.Millisecond, loss: 0.01},
		"wide":                      {width: 1000 * mbit, offered: 300 * mbit, buffer: 50 * time.Millisecond, loss: 0.001},
		"shared with a transfer":    {width: 100 * mbit, offered: 50 * mbit, buffer: 50 * time.Millisecond, standing: 45 * time.Millisecond},
	} {
		if share, worst := path.run(); share < 0.8 || worst > longQueue {
			t.Errorf("%s: it used %.2f of the path, with a queue of up to %v", name, share, worst)
		} else {
			t.Log(name, share, worst)
		}
	}
}

func always() bool { return true }

func TestALinkThatGivesWayFindsTheRoomWithoutFillingTheQueue(t *testing.T) {
	const mbit = 1e6 / 8
	free := pipe{width: 50 * mbit, offered: 200 * mbit, buffer: 2 * time.Second, manners: Yielding}
	if share, worst := free.run(); share < 0.7 || worst > longQueue {
		t.Errorf("it used %.2f of a free path, with a queue of up to %v", share, worst)
	}
	free.others = 0.92
	if share, worst := free.run(); share > 0.1 || worst > longQueue {
		t.Errorf("it used %.2f of a path that others all but fill, with a queue of up to %v", share, worst)
	}
	// To the link this is the same as a route that has grown longer, to which it must not give way.
	free.others, free.standing = 0, 20*time.Millisecond
	known.Bug(t, "no-way-for-a-standing-queue", func() error {
		if share, _ := free.run(); share > 0.1 {
			return fmt.Errorf("it used %.2f of a path on which others queue", share)
		}
		return nil
	})
}
