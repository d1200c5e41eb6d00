package sim

import (
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/lab/known"
	"tidewater.example/tidewater/internal/lab/lines"
	"tidewater.example/tidewater/internal/node/consensus"
	"tidewater.example/tidewater/internal/node/intake"
	"tidewater.example/tidewater/internal/node/replica"
)

// A shape is the delay that a link has gained, by the time since its fault began.
type shape func(time.Duration) time.Duration

// drawShape returns a delay that climbs to between 0.1 and 3 s. It takes from no time to 16 s for that.
func (s *stage) drawShape() (shape, time.Duration) {
	top := time.Duration(float64(100*ms) * math.Pow(30, s.random.Float64()))
	climb := oneOf(s.random, 1, 500*ms, time.Second, 2*time.Second, 4*time.Second, 8*time.Second, 16*time.Second)
	curves := []struct {
		name  string
		share func(x float64) float64
	}{
		{"evenly", func(x float64) float64 { return min(x, 1) }},
		{"ever faster", func(x float64) float64 { return min(x*x*x, 1) }},
		{"ever slower", func(x float64) float64 { return min(math.Sqrt(x), 1) }},
		{"in four steps", func(x float64) float64 { return min(math.Ceil(4*x)/4, 1) }},
		{"in waves", func(x float64) float64 { return (1 - math.Cos(math.Pi*x)) / 2 }},
		{"in teeth", func(x float64) float64 { return x - math.Floor(x) }},
	}
	curve := oneOf(s.random, curves...)
	s.logf("a delay climbs %s to %v in %v", curve.name, top, climb)
	return func(since time.Duration) time.Duration {
		return time.Duration(float64(top) * curve.share(float64(since)/float64(climb)))
	}, climb
}

// follow calls set with a shape's delay, from now on.
func (s *stage) follow(delay shape, set func(time.Duration)) {
	began := s.now
	s.repeat(10*ms, func() bool {
		set(delay(s.now - began))
		return true
	})
}

// bend has the way from one machine to another follow a shape.
func (s *stage) bend(from, to int, delay shape) {
	plain := s.distance[from][to]
	s.follow(delay, func(extra time.Duration) { s.distance[from][to] = plain + extra })
}

// A probe is one moment's write. Its client reaches all the sound voters, and always knows the best.
type probe struct {
	at    time.Duration
	saved bool
}

// probeCall is a probe's copy at one node, which is sent again until it is saved.
type probeCall struct {
	call
	probe *probe
}

func (c *probeCall) answered(w *world, p *process) {
	c.probe.saved = c.probe.saved || c.Verdict.Fate == intake.Judged
	w.resendProbe(p, c.probe)
}

func (w *world) resendProbe(p *process, k *probe) {
	if !k.saved {
		w.after(50*ms, func() { w.sendProbe(p, k) })
	}
}

func (w *world) sendProbe(p *process, k *probe) {
	request := w.newRequest(1)
	c := &probeCall{probe: k}
	c.Line, c.Writes, c.Owner, c.Requests = request.Member, 1, c, [][]byte{request.Append(nil)}
	w.input(p, func(now replica.Now) {
		if p.desk.Accept(now.Elapsed, &c.Batch) {
			p.calls++
		} else {
			w.resendProbe(p, k)
		}
	})
}

// timeCalls has clients write at the given nodes, and fails if one waits past the bound for its answer.
func (s *stage) timeCalls(at set, length time.Duration) {
	var waiting []*probe
	s.repeat(150*ms, func() bool {
		waiting = append(waiting, &probe{at: s.now})
		for id := range at.ids() {
			s.sendProbe(s.machines[id].process, waiting[len(waiting)-1])
		}
		return true
	})
	s.runUntil(length, func() bool {
		if waiting = slices.DeleteFunc(waiting, func(k *probe) bool { return k.saved }); len(waiting) > 0 {
			s.recovery = max(s.recovery, s.now-waiting[0].at)
		}
		return false
	})
	if s.recovery > promisedWait {
		fail("two-seconds", "a write waited %v", s.recovery)
	}
}

func TestRandomShapesOfDelay(t *testing.T) { playSeeds(t, runWithShapes, "elections") }

// runWithShapes delays some or all links of a minority that has the leader: on the way out, on the way in, or both.
// Those share one shape, or each node has its own.
func runWithShapes(seed uint64, trace io.Writer) Result {
	r := rand.New(rand.NewPCG(seed, 3))
	voters := oneOf(r, 4, 5, 7)
	s := newStage(voters, r, trace, func(w *weather) { w.machines = voters })
	s.free = true
	if s.chance(0.75) {
		s.drawRegions()
	}
	return s.result(catch(func() {
		slow := nodes(s.leaderUnderLoad(2500 * ms))
		for size := 1 + r.IntN((voters-1)/2); slow.size() < size; {
			slow |= setOf(s.pick(s.all &^ slow))
		}
		s.timeCalls(s.all&^slow, s.bendLinksOf(slow))
	}))
}

// bendLinksOf delays some or all links between the slow nodes and the others. It returns for how long that is worth watching.
func (s *stage) bendLinksOf(slow set) time.Duration {
	share, ways, alike := oneOf(s.random, 1, 1, 0.8, 0.5), oneOf(s.random, "out", "in", "both"), s.chance(0.6)
	var delay shape
	var climb, longest time.Duration
	for id := range slow.ids() {
		if delay == nil || !alike {
			delay, climb = s.drawShape()
			longest = max(longest, climb)
		}
		var others set
		for other := range (s.all &^ slow).ids() {
			if !s.chance(share) {
				continue
			}
			if others |= setOf(other); ways != "in" {
				s.bend(id, other, delay)
			}
			if ways != "out" {
				s.bend(other, id, delay)
			}
		}
		s.logf("that is between %s and %v, %s", nameOf(id), others, ways)
	}
	return min(longest, 8*time.Second) + 4*time.Second
}

func TestRandomShapesOfDelayAtRelays(t *testing.T) { playSome(t, 3, runWithShapesAtRelays) }

// runWithShapesAtRelays delays two of six voters, so that every commit needs the others, whose entries those two may relay.
// The leader may be one of them, and its successor then meets links that are slow already.
func runWithShapesAtRelays(seed uint64, trace io.Writer) Result {
	s := newStage(6, rand.New(rand.NewPCG(seed, 4)), trace, func(w *weather) { w.machines = 6 })
	s.free = true
	oneWay := oneOf(s.random, 20*ms, 40*ms, 90*ms)
	place(s, []int{0, 1, 2, 0, 1, 2}, func(int, int) time.Duration { return oneWay })
	return s.result(catch(func() {
		s.leaderUnderLoad(2500 * ms)
		slow := setOf(s.pick(s.all))
		slow |= setOf(s.pick(s.all &^ slow))
		s.timeCalls(s.all&^slow, s.bendLinksOf(slow))
	}))
}

func TestRandomShapesOfDelayOnLines(t *testing.T) { playSome(t, 5, runWithShapesOnLines) }

// runWithShapesOnLines delays the pipes of the leader's region. The links then take the delay for a queue, and slow down.
func runWithShapesOnLines(seed uint64, trace io.Writer) Result {
	s := newStage(7, rand.New(rand.NewPCG(seed, 3)), trace, sevenMachines)
	return s.result(catch(func() {
		s.layLines()
		s.found()
		s.elect(1)
		s.runFor(2 * time.Second)
		if s.free = true; s.chance(0.5) {
			s.logf("the load is heavy")
			s.takeWhatFits()
		}
		s.runFor(time.Second + s.upTo(time.Second))
		delay, climb := s.drawShape()
		ways := oneOf(s.random, "out", "in", "both")
		s.logf("that is %s", ways)
		s.follow(delay, func(extra time.Duration) {
			for far := 1; far < regionCount; far++ {
				if ways != "in" {
					s.setPipe(0, far, lines.Quality{Delay: extra})
				}
				if ways != "out" {
					s.setPipe(far, 0, lines.Quality{Delay: extra})
				}
			}
		})
		s.timeCalls(nodes(2, 3, 5, 6), min(climb, 8*time.Second)+4*time.Second)
	}))
}

// The trial's ballast went only to two voters, of which one was turning slow too.
func TestATrialDoesNotWaitForAVoterWhoseAnswersHaveGrownLate(t *testing.T) {
	if result := runWithShapes(91000141, nil); result.Violation != nil {
		t.Error(result.Violation)
	}
}

// A leader on a busy machine keeps saying that it is short of time. That explains no delay of a second.
func TestALeadersHiccupsExcuseNoDelayThatIsFarLonger(t *testing.T) {
	story(t, 6, func(s *stage) {
		place(s, []int{0, 1, 2, 0, 1, 2}, func(int, int) time.Duration { return 40 * ms })
		s.free = true
		s.load(60 * ms)
		s.runFor(4 * time.Second)
		leader := s.leader()
		s.repeat(700*ms, func() bool {
			s.pause(s.machine(leader), 110*ms)
			return true
		})
		s.runFor(time.Second)
		sound := s.all &^ nodes(leader)
		for other := range sound.ids() {
			s.bend(leader-1, other, func(since time.Duration) time.Duration { return min(since, 3*time.Second) })
		}
		s.timeCalls(sound, 8*time.Second)
	})
}

// A needed voter's relay heard the leader well, and reached that voter ever later.
func TestAVoterIsFedDirectlyOnceItsWayFromTheRelayHasGrownLong(t *testing.T) {
	if result := runWithShapesAtRelays(91000044, nil); result.Violation != nil {
		t.Error(result.Violation)
	}
}

// Links that have just been slow carry little for seconds, and under load a trial has only one chance.
func TestAVoterWhoseLinksHaveJustBeenSlowIsNotTheOnlyOneToMakeTheTrial(t *testing.T) {
	story(t, 6, func(s *stage) {
		place(s, []int{0, 1, 2, 0, 1, 2}, func(int, int) time.Duration { return 40 * ms })
		s.runFor(3 * time.Second)
		s.free = true
		s.lengthen(300*ms, nodes(2))
		s.runFor(2 * time.Second)
		s.lengthen(-300*ms, nodes(2))
		s.heavyLoad(1500 * ms)
		s.block(sentBy(2), kind(consensus.KindBallast))
		s.block(sentBy(1), func(l letter) bool { l.Trial = 0; return false }) // its own requests come too late
		for other := 1; other < 6; other++ {
			s.bend(0, other, func(since time.Duration) time.Duration { return min(since/2, 3*time.Second) })
		}
		s.heavyLoad(promisedWait)
		s.expect(s.leader() > 1, "no other voter leads after %v", promisedWait)
	})
}

func TestRandomShapesOfDelayUnderLoad(t *testing.T) {
	playSome(t, 10, func(seed uint64, trace io.Writer) Result { return runWithShapesUnderLoad(seed, trace, false) })
}

// runWithShapesUnderLoad delays the leader's links, and perhaps another voter's, under a load that could fill a link.
// If misses is set, then in half of the runs the first voter to make a trial gets no ballast through.
func runWithShapesUnderLoad(seed uint64, trace io.Writer, misses bool) Result {
	s := newStage(6, rand.New(rand.NewPCG(seed, 5)), trace, func(w *weather) { w.machines = 6 })
	s.free = true
	oneWay := oneOf(s.random, 20*ms, 40*ms, 90*ms)
	place(s, []int{0, 1, 2, 0, 1, 2}, func(int, int) time.Duration { return oneWay })
	return s.result(catch(func() {
		slow := nodes(s.leaderUnderLoad(2500 * ms))
		s.repeat(40*ms, func() bool {
			for _, p := range s.leaders() {
				s.offer(p, s.newRequest(8))
			}
			return true
		})
		s.runFor(1500 * ms)
		if s.chance(0.5) {
			slow |= setOf(s.pick(s.all &^ slow))
		}
		if s.chance(0.5) && misses {
			s.logf("the first trial misses")
			first := -1
			s.block(kind(consensus.KindBallast), func(l letter) bool {
				if first < 0 {
					first = l.from
				}
				return l.from == first
			})
		}
		s.timeCalls(s.all&^slow, s.bendLinksOf(slow))
	}))
}

func TestATrialThatMissesLeavesNoSlowLeaderInPlace(t *testing.T) {
	result := runWithShapesUnderLoad(345, nil, true)
	if result.Violation != nil && result.Recovery <= promisedWait {
		t.Fatal(result.Violation)
	}
	known.Bug(t, "late-under-creep", func() error { return known.Excess("the wait", result.Recovery, promisedWait, 10*time.Second) })
}

// Without the leader's neighbour, every trial needs n6, whose links have just been slow and still carry little.
func TestATrialDoesNotCountOnAVoterWhoseLinksHaveJustBeenSlow(t *testing.T) {
	storyFromGenesis(t, 6, func(s *stage) {
		place(s, []int{0, 1, 2, 0, 1, 2}, func(int, int) time.Duration { return 40 * ms })
		s.elect(1)
		s.runFor(3 * time.Second)
		s.free = true
		s.lengthen(300*ms, nodes(6))
		s.runFor(2 * time.Second)
		s.lengthen(-300*ms, nodes(6))
		s.heavyLoad(1500 * ms)
		s.block(sentTo(6), kind(consensus.KindBallast))
		s.block(sentBy(1), func(l letter) bool { l.Trial = 0; return false }) // its own requests come too late
		for other := 1; other < 6; other++ {
			s.bend(0, other, func(since time.Duration) time.Duration { return min(since/2, 3*time.Second) })
		}
		s.heavyLoad(promisedWait)
		s.expect(s.leader() > 1, "no other voter leads after %v", promisedWait)
	})
}

// n2 comes first in its region, and a new leader has yet to hear four answers of it.
func TestAVoterThatIsSlowFromTheStartOfATermIsNoRelay(t *testing.T) {
	storyFromGenesis(t, 6, func(s *stage) {
		place(s, []int{0, 1, 2, 0, 1, 2}, func(int, int) time.Duration { return 40 * ms })
		s.elect(1)
		s.runFor(3 * time.Second)
		s.load(20 * ms)
		for other := range (s.all &^ nodes(2, 5)).ids() {
			s.distance[other][1] += 700 * ms
		}
		s.runFor(2 * time.Second)
		s.kill(1)
		s.free = true
		s.until("a new leader", func() bool { return s.leader() != 0 })
		s.runFor(250 * ms) // a round trip, and the margin
		relayed := s.record(sentTo(2), func(l letter) bool { return len(l.Onward) > 0 })
		s.runFor(3 * time.Second)
		s.expect(s.leader() > 2 && s.leader() != 5 && len(relayed.caught) == 0, "n%d leads, and has given n2 %d messages to pass on", s.leader(), len(relayed.caught))
	})
}
