package braid

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/lab/known"
)

const ms = time.Millisecond

// A route is a path with no limit, whose delay changes. The way back changes with it.
type route struct {
	delay   func(now time.Duration) time.Duration // one way
	loss    float64
	manners Manners
	surges  bool   // the load trebles at 8 s
	oneWay  bool   // the way back stays as it was
	draw    uint64 // picks the packets that are lost
}

// run offers a steady load for 15 s, and returns the pacer, and the longest that any of the load waited for the limit from 4 s on.
func (path route) run() (p pacer, worst time.Duration) {
	const packet = 1000
	offered := 1e6
	p = newPacer(2*path.delay(0), func() bool { return false })
	p.setManners(path.manners)
	random := rand.New(rand.NewPCG(1+path.draw, 2))
	reports := map[time.Duration]*report{}
	var owed, received float64
	for now := ms; now < 15*time.Second; now += ms {
		if path.surges && now == 8*time.Second {
			offered *= 3
		}
		for owed += offered / 1000; owed >= packet && p.allowedAt(now) <= now; owed -= packet {
			p.sent(now, packet, false)
			if received += packet; random.Float64() < path.loss {
				p.resent(now, 1, 0)
			}
		}
		if now < 4*time.Second {
			owed = 0
		}
		worst = max(worst, time.Duration(owed/offered*float64(time.Second)))
		if delay := path.delay(now); now%reportTime == 0 {
			back := delay
			if path.oneWay {
				back = path.delay(0)
			}
			reports[now+delay+back] = &report{stamp: now + delay + time.Hour, echo: now, delay: time.Hour + delay, received: uint64(received)}
		}
		if r := reports[now]; r != nil {
			p.observe(now, r)
			p.followRoute(now, r)
		}
	}
	return p, worst
}

// steps returns the first delay for 5 s, the second for 1.5 s, and then the third.
func steps(first, second, third time.Duration) func(time.Duration) time.Duration {
	return func(now time.Duration) time.Duration {
		switch {
		case now < 5*time.Second:
			return first
		case now < 6500*ms:
			return second
		}
		return third
	}
}

func TestACutThatDoesNotShortenTheDelayIsUndone(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for name, path := range map[string]route{
		"longer":               {delay: steps(8*ms, 95*ms, 95*ms)},
		"longer, and lossy":    {delay: steps(8*ms, 95*ms, 95*ms), loss: 0.01},
		"longer, to a joiner":  {delay: steps(8*ms, 30*ms, 30*ms), manners: Yielding, surges: true},
		"a spike":              {delay: steps(8*ms, 95*ms, 30*ms)},
		"shorter for a moment": {delay: steps(95*ms, 8*ms, 95*ms)},
		"longer, with jitter": {delay: func(now time.Duration) time.Duration {
			return steps(8*ms, 90*ms, 90*ms)(now) + time.Duration(random.IntN(15))*ms
		}},
	} {
		p, worst := path.run()
		if trip := 2 * path.delay(time.Minute); worst > time.Second || (p.roundTrip-trip).Abs() > trip/4 {
			t.Errorf("%s: the load waited %v, and the round trip is taken for %v", name, worst, p.roundTrip)
		}
		t.Log(name, worst)
	}
}

// This is all that a link sees of another sender's constant queue, too.
func TestAJoinerIsNotHeldBackByARouteThatGrowsLongerOneWay(t *testing.T) {
	if _, worst := (route{delay: steps(8*ms, 30*ms, 30*ms), manners: Yielding, surges: true, oneWay: true}).run(); worst > time.Second {
		t.Errorf("the load waited %v", worst)
	}
}

func TestALongerRouteThatAlsoLosesPacketsIsNotThrottled(t *testing.T) {
	for _, loss := range []float64{0.04, 0.07, 0.1} {
		p, worst := route{delay: steps(8*ms, 95*ms, 95*ms), loss: loss}.run()
		if p.lossUntil = time.Hour; worst > time.Second || p.lossy(time.Minute) && loss > muchLoss {
			t.Errorf("with %v lost, the load waited %v, and a bad line is %v", loss, worst, p.lossy(time.Minute))
		}
	}
}

// throttledInSomeDraw tells of the first of 30 draws of its losses in which the load waits over a second.
func (path route) throttledInSomeDraw() error {
	for path.draw = range 30 {
		if _, worst := path.run(); worst > time.Second {
			return fmt.Errorf("with %v lost, the load waited %v in draw %d", path.loss, worst, path.draw)
		}
	}
	return nil
}

func TestALongerRouteThatLosesFewPacketsIsNotThrottledWhicheverTheyAre(t *testing.T) {
	if err := (route{delay: steps(8*ms, 95*ms, 95*ms), loss: 0.07}).throttledInSomeDraw(); err != nil {
		t.Error(err)
	}
}

// To the link this is all but the same as a queue that others keep overflowing, which a later test has.
func TestALongerRouteThatLosesManyPacketsIsNotThrottled(t *testing.T) {
	known.Bug(t, "longer-lossy-route", func() error {
		if _, worst := (route{delay: steps(8*ms, 95*ms, 95*ms), loss: 0.15}).run(); worst > time.Second {
			return fmt.Errorf("the load waited %v", worst)
		}
		return nil
	})
	known.Bug(t, "longer-lossy-route", route{delay: steps(8*ms, 95*ms, 95*ms), loss: 0.1}.throttledInSomeDraw)

	random := rand.New(rand.NewPCG(3, 4))
	jittering := func(now time.Duration) time.Duration {
		return steps(8*ms, 90*ms, 90*ms)(now) + time.Duration(random.IntN(15))*ms
	}
	known.Bug(t, "longer-lossy-route", route{delay: jittering, loss: 0.03}.throttledInSomeDraw)
}

// A queue that only just overflows loses no more than a route may, but its length goes up and down by a packet or two.
func TestOnlyAFlatDelayExcusesLosses(t *testing.T) {
	for swing, isRoute := range map[time.Duration]bool{ms: true, 6 * ms: false} {
		p := newPacer(80*ms, always)
		p.base = 0
		p.try()
		for now := reportTime; now < 5*time.Second; now += reportTime {
			p.trial.note(&round{packets: 50, resent: 5})
			p.judge(now, 40*ms+min(now%(2*reportTime), swing)-p.base)
		}
		if (p.base > 0) != isRoute {
			t.Errorf("with a swing of %v the base is %v", swing, p.base)
		}
	}
}

func TestAQueueThatOverflowsIsNotTakenForALongerRoute(t *testing.T) {
	p, _ := route{delay: steps(40*ms, 90*ms, 90*ms), loss: 0.2}.run()
	if p.base != time.Hour+40*ms || p.limit > smallRate {
		t.Errorf("the base is %v, and the limit %.0f", p.base-time.Hour, p.limit)
	}
}

func TestResendsThatProveNeedlessAreNoLoss(t *testing.T) {
	const roundTrip = 160 * ms
	p, received := newPacer(roundTrip, always), uint64(0)
	for now := reportTime; now < 4*time.Second; now += reportTime {
		for range 100 {
			p.sent(now, 1500, false)
		}
		switch now {
		case 3 * time.Second:
			p.resent(now, 120, 0)
		case 3*time.Second + 8*reportTime:
			p.resent(now, 0, 120)
		}
		received += 100 * 1500
		if p.observe(now, &report{stamp: now, received: received}); p.limit < startRate {
			t.Fatalf("at %v the limit is %.0f", now, p.limit)
		}
	}
	if !p.record.clean() || p.loss > usualLoss {
		t.Errorf("the record is %+v, and the loss %f", p.record, p.loss)
	}
	p.resent(4*time.Second, 2, 0)
	if p.resent(4*time.Second+roundTrip, 0, 1); p.record.clean() {
		t.Error("a real loss beside a needless resend is forgiven")
	}
}
