package lines

import (
	"flag"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/lab/effort"
	"tidewater.example/tidewater/internal/lab/known"
	"tidewater.example/tidewater/internal/transport/pace"
)

const second = time.Second

var seeds = flag.Uint64("seeds", 40, "how many random paths to play")

// each runs a test for each of some paths, side by side.
func each(t *testing.T, paths map[string]Quality, test func(t *testing.T, q Quality)) {
	effort.Medium(t)
	t.Parallel()
	for name, q := range paths {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, q)
		})
	}
}

func expect(t *testing.T, holds bool, f *flow) {
	t.Helper()
	if t.Log(f); !holds {
		t.Fail()
	}
}

// 250,000 writes that share signatures are 20 MB.
func TestABacklogLeavesAtOnce(t *testing.T) {
	each(t, map[string]Quality{"near": {Delay: 40 * ms}, "far": {Delay: 90 * ms}, "far and lossy": {Delay: 90 * ms, Loss: 0.01}}, func(t *testing.T, q Quality) {
		q.Width, q.Queue = 1000*Mbit, 50*ms
		r := newRig(1, q)
		f := r.flow(0, false)
		for range 250 {
			f.send(100_000)
		}
		if r.run(1100 * ms); q.Loss > 0 {
			r.run(2 * q.Delay) // a packet that has to be sent again comes a round trip later
		}
		expect(t, f.bytes == 25e6, f)
	})
}

func TestPacingAddsNothingAtThePeak(t *testing.T) {
	each(t, map[string]Quality{"clean": {}, "0.1% lost": {Loss: 0.001}, "1% lost": {Loss: 0.01}}, func(t *testing.T, q Quality) {
		q.Delay = 80 * ms
		r := newRig(1, q)
		f := r.flow(20*Mbit, false)
		r.run(2 * second)
		f.restart()
		r.run(3 * second)
		expect(t, f.wait(0.5) == 0 && f.wait(0.99) <= time.Duration(q.Loss*float64(600*ms)) && f.near.Limit() >= pace.StartRate, f)
	})
}

func TestALinkFillsAPathAndKeepsItsQueueShort(t *testing.T) {
	each(t, map[string]Quality{
		"narrow":            {Width: 10 * Mbit, Queue: 50 * ms},
		"with a deep queue": {Width: 10 * Mbit, Queue: 2 * second},
		"narrow and lossy":  {Width: 10 * Mbit, Queue: 50 * ms, Loss: 0.01},
		"very narrow":       {Width: Mbit, Queue: 50 * ms},
		"policed":           {Width: 2 * Mbit, Queue: 50 * ms, Policed: true},
	}, func(t *testing.T, q Quality) {
		q.Delay = 80 * ms
		r := newRig(1, q)
		f := r.flow(3*q.Width, true)
		r.run(5 * second)
		f.restart()
		r.run(10 * second)
		dropped := r.there.droppedShare()
		expect(t, f.rate() > 0.8*q.Width && r.there.LongestQueue < 80*ms && f.wait(1) < second && (dropped < 0.05 || q.Policed && dropped < 0.2), f)
	})
}

func TestWhatWasSentAsAPathNarrowedArrivesInTime(t *testing.T) {
	each(t, map[string]Quality{"a short queue": {Queue: 50 * ms}, "a deep one": {Queue: 2 * second}, "a policer": {Queue: 50 * ms, Policed: true}}, func(t *testing.T, q Quality) {
		q.Delay, q.Width = 40*ms, Mbit
		for seed := range uint64(6) {
			r := newRig(seed, Quality{Delay: q.Delay})
			f, _ := r.flow(2*Mbit, true), r.flow(Mbit/3, true)
			r.run(second + time.Duration(seed)*9*ms)
			r.set(q)
			r.run(5 * second)
			expect(t, f.wait(1) < 1200*ms && f.silence < 500*ms && f.near.Crowded() && f.far.Crowded(), f)
		}
	})
}

func TestALinkSoonFindsThatItsPathHasWidened(t *testing.T) {
	each(t, map[string]Quality{"near": {Delay: 40 * ms}, "far": {Delay: 90 * ms}}, func(t *testing.T, q Quality) {
		for seed := range uint64(6) {
			r := newRig(seed, Quality{Delay: q.Delay, Width: Mbit, Queue: 50 * ms})
			f := r.flow(3*Mbit, true)
			r.run(5*second + time.Duration(seed)*190*ms)
			f.restart()
			r.set(q)
			f.offered, f.heedsRoom = 10*Mbit, false
			r.run(1500 * ms)
			expect(t, f.wait(1) < 700*ms && f.near.Unsent(1) < 10_000, f)
		}
	})
}

func TestALongerRouteIsNotThrottled(t *testing.T) {
	effort.Long(t)
	each(t, map[string]Quality{
		"sound": {}, "with jitter": {Jitter: 15 * ms}, "1% lost": {Loss: 0.01}, "7% lost": {Loss: 0.07}, "10% lost": {Loss: 0.1},
		"15% lost": {Loss: 0.15}, "3% lost, with jitter": {Loss: 0.03, Jitter: 15 * ms},
	}, func(t *testing.T, q Quality) {
		q.Delay = 95 * ms
		for seed := uint64(0); seed == 0 || seed < effort.Seeds[uint64](30) && q.Loss > 0.01; seed++ {
			r := newRig(seed, Quality{Delay: 8 * ms})
			f := r.flow(8*Mbit, false)
			r.run(300 * ms)
			r.set(q)
			held := 0 // the most bytes that have waited for the limit
			for end := r.now + 10*second; r.now < end; {
				r.run(10 * ms)
				held = max(held, f.near.Unsent(1))
			}
			expect(t, float64(held) < f.offered && max(f.wait(1), f.behind()) < 1500*ms, f)
		}
	})
}

// Others fill the pipe by themselves. The link's delay then grows by 50 ms and it loses a fifth, as on a longer and lossy route.
func TestAQueueThatOverflowsIsNotTakenForALongerRoute(t *testing.T) {
	effort.Medium(t)
	t.Parallel()
	const width = 10 * Mbit
	dropped := func(others float64) float64 {
		r := newRig(1, Quality{Delay: 40 * ms, Width: width, Queue: 50 * ms})
		f := r.flow(0.3*width, true)
		r.run(second)
		r.others(others)
		r.run(5 * second)
		f.restart()
		r.run(5 * second)
		t.Log(f)
		return r.there.droppedShare()
	}
	if share := dropped(1.25 * width); share > 0.22 {
		t.Errorf("the pipe drops %.2f, and would drop 0.20 without the link", share)
	}
	known.Bug(t, "no-way-for-a-standing-queue", func() error {
		return known.Excess("the share that a nearly full pipe drops", dropped(0.9*width), 0.05, 0.4)
	})
}

func TestADelayThatComesAndGoesThrottlesNothing(t *testing.T) {
	for _, delays := range [][]time.Duration{{8 * ms, 95 * ms, 30 * ms}, {95 * ms, 8 * ms, 95 * ms}} {
		r := newRig(1, Quality{Delay: delays[0]})
		f := r.flow(8*Mbit, false)
		for _, delay := range delays {
			r.set(Quality{Delay: delay})
			r.run(1500 * ms)
		}
		expect(t, f.wait(1) < 200*ms && f.behind() < 200*ms, f)
	}
}

func TestABadLineCarriesALightLoad(t *testing.T) {
	effort.Medium(t)
	t.Parallel()
	for seed := range uint64(20) {
		r := newRig(seed, Quality{Delay: 40 * ms})
		f := r.flow(0.8*Mbit, false)
		r.run(second)
		r.set(Quality{Delay: 40 * ms, Loss: 0.28})
		r.run(6 * second)
		expect(t, f.wait(1) < 1500*ms && f.behind() < 1500*ms && f.silence < 400*ms, f)
	}
}

func TestAnOutageOrAPauseLeavesTheLimitAlone(t *testing.T) {
	for name, strike := range map[string]func(*rig){
		"a short outage": func(r *rig) { r.there.Loss, r.back.Loss = 1, 1; r.run(300 * ms) },
		"a long one":     func(r *rig) { r.there.Loss, r.back.Loss = 1, 1; r.run(second) },
		"one way":        func(r *rig) { r.there.Loss = 1; r.run(second) },
		"the other way":  func(r *rig) { r.back.Loss = 1; r.run(second) },
		"a pause":        func(r *rig) { r.there.lastDue = r.now + 400*ms },
	} {
		r := newRig(1, Quality{Delay: 80 * ms})
		f := r.flow(8*Mbit, false)
		r.run(second)
		strike(r)
		r.set(Quality{Delay: 80 * ms})
		if r.run(second); f.near.Limit() < pace.StartRate || f.behind() > 10*ms {
			t.Errorf("%s leaves a limit of %d, and %v", name, f.near.Limit(), f)
		}
	}
}

func TestALinkThatGivesWayFindsTheRoomWithoutFillingTheQueue(t *testing.T) {
	effort.Medium(t)
	t.Parallel()
	const width = 10 * Mbit
	taken := func(disturb func(*rig)) (f *flow, share float64) {
		r := newRig(1, Quality{Delay: 80 * ms, Width: width, Queue: 2 * second})
		f = r.flow(4*width, true)
		f.near.Yield(true)
		r.run(5 * second)
		disturb(r)
		r.run(8 * second)
		f.restart()
		r.run(6 * second)
		return f, f.rate() / width
	}
	f, share := taken(func(*rig) {})
	expect(t, share > 0.7 && f.rig.there.LongestQueue < 80*ms, f)
	f, share = taken(func(r *rig) { r.others(0.92 * width); r.run(17 * second) })
	expect(t, share < 0.1 && f.rig.there.LongestQueue < 80*ms, f)
	var voter *flow
	taken(func(r *rig) { voter = r.flow(0.7*width, false) })
	expect(t, voter.wait(1) < second && voter.behind() < 200*ms, voter)

	// To the link this is the same as a route that has grown longer, to which it must not give way.
	known.Bug(t, "no-way-for-a-standing-queue", func() error {
		if _, share := taken(func(r *rig) { r.there.Delay += 20 * ms }); share > 0.1 {
			return known.Symptom("it used %.2f of a path on which others queue", share)
		}
		return nil
	})
}

// A longer way there is all that a link sees of another sender's constant queue, too.
func TestAJoinerIsNotHeldBackByARouteThatGrowsLongerOneWay(t *testing.T) {
	effort.Medium(t)
	t.Parallel()
	for _, back := range []time.Duration{8 * ms, 30 * ms} {
		r := newRig(1, Quality{Delay: 8 * ms})
		f := r.flow(8*Mbit, false)
		f.near.Yield(true)
		r.run(3 * second)
		f.restart()
		r.there.Delay, r.back.Delay = 30*ms, back
		r.run(3 * second)
		f.offered *= 3
		r.run(7 * second)
		expect(t, f.wait(1) < second && f.behind() < second, f)
	}
}

// Three links share a path that changes at random. Nothing may be lost, no link may flood a path that has stood for a
// while, and all must be prompt soon after it has mended.
func TestRandomPaths(t *testing.T) {
	t.Parallel()
	for seed := range effort.Seeds(*seeds) {
		r := newRig(seed, Quality{})
		oneOf := func(choices ...float64) float64 { return choices[r.Random.IntN(len(choices))] }
		sound := Quality{Delay: time.Duration(oneOf(10, 40, 90)) * ms}
		r.set(sound)
		flows := []*flow{r.flow(oneOf(1, 4)*Mbit, true), r.flow(Mbit/2, true), r.flow(0, true)}
		r.run(second)
		for range 3 {
			for _, p := range []*Pipe{&r.there, &r.back} {
				p.Quality = Quality{
					Delay: sound.Delay + time.Duration(oneOf(0, 0, 80))*ms, Jitter: time.Duration(oneOf(0, 3, 20)) * ms, Loss: oneOf(0, 0, 0, 0.01, 0.15, 0.3, 1),
					Width: oneOf(0, 1, 2, 10) * Mbit, Queue: time.Duration(oneOf(50, 50, 500)) * ms, Policed: oneOf(0, 0, 1) > 0,
				}
			}
			r.run(2 * second)
			r.there.Carried, r.there.Dropped = 0, 0
			if r.run(2 * second); r.there.droppedShare() > 0.6 && max(r.there.Loss, r.back.Loss) < 1 {
				t.Errorf("seed %d, at %v: %.2f was dropped by %+v", seed, r.now, r.there.droppedShare(), r.there.Quality)
			}
		}
		r.set(sound)
		r.run(4 * second)
		for _, f := range flows[:2] {
			if f.behind() > 100*ms {
				t.Errorf("seed %d: a link is still %v behind: %v", seed, f.behind(), f)
			}
			f.offered = 0
		}
		if r.run(second); flows[0].bytes != flows[0].sent || flows[1].bytes != flows[1].sent {
			t.Errorf("seed %d: not all has arrived", seed)
		}
	}
}

func TestADelayThatCreepsThrottlesNothingForLong(t *testing.T) {
	effort.Medium(t)
	for _, perSecond := range []time.Duration{15 * ms, 30 * ms, 100 * ms, 250 * ms} {
		r := newRig(1, Quality{Delay: 20 * ms})
		f := r.flow(4*Mbit, false)
		r.run(second)
		for delay := 20 * ms; delay < 400*ms; delay += perSecond / 10 {
			r.set(Quality{Delay: delay})
			r.run(100 * ms)
		}
		r.run(3 * second)
		expect(t, max(f.wait(1), f.behind()) < 500*ms+3*perSecond, f)
	}
}
