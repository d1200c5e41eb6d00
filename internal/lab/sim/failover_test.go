package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidewater.example/tidewater/entry"
)

// The worst wait of a write while a leader is replaced, in three regions that are 80, 160 and 180 ms apart.

// farRegions is a stage whose leader is in the first region, which has the most voters. The names are dealt out at random.
type farRegions struct {
	*stage
	region  []int
	waiting []*forwarded
	worst   time.Duration
}

// forwarded is a write that waits at its entry node.
type forwarded struct {
	request *entry.Request
	at      *process
	began   time.Duration
	sentTo  string // and in which term
	verdict *record
}

func newFarRegions(voters int, seed uint64, trace io.Writer) *farRegions {
	s := &farRegions{stage: newStage(voters, rand.New(rand.NewPCG(seed, 1)), trace, func(w *weather) { w.machines = voters })}
	for id := range voters {
		s.region = append(s.region, id%3)
	}
	s.random.Shuffle(voters, func(i, j int) { s.region[i], s.region[j] = s.region[j], s.region[i] })
	place(s.stage, s.region, func(a, b int) time.Duration { return []time.Duration{40 * ms, 80 * ms, 90 * ms}[a+b-1] })
	return s
}

func (s *farRegions) in(region int) set {
	return s.where(func(m *machine) bool { return s.region[m.id] == region })
}

func (s *farRegions) begin() {
	s.logf("regions %v", s.region)
	s.found()
	s.runFor(time.Second)
	s.elect(s.pick(s.in(0)) + 1)
	s.free = true
	s.runFor(1500*ms + s.upTo(time.Second))
}

// takeWrites has one of the given nodes in each region take a write now and then.
func (s *farRegions) takeWrites(among set) {
	for region := range 3 {
		if here := among & s.in(region); here != 0 {
			p := s.machines[s.pick(here)].process
			s.repeat(25*ms, func() bool {
				s.waiting = append(s.waiting, &forwarded{request: s.newRequest(1), at: p, began: s.now})
				return true
			})
		}
	}
	s.repeat(ms/2, func() bool {
		s.waiting = slices.DeleteFunc(s.waiting, s.tend)
		return true
	})
}

// tend sends a write to each node that its entry node chooses, and tells whether its wait is over.
func (s *farRegions) tend(w *forwarded) bool {
	p := w.at
	if !p.alive() || s.severed[p.id].size() > len(s.machines)/2 {
		return true // its client moves on
	}
	s.worst = max(s.worst, s.now-w.began)
	if w.verdict != nil && p.status.Commit >= w.verdict.size && p.tip.holds(w.verdict) {
		return true
	}
	if to := fmt.Sprint(p.status.Chosen, p.status.ChosenTerm); p.status.Chosen != "" && to != w.sentTo {
		w.sentTo = to
		chosen := s.machines[idOf(p.status.Chosen)]
		s.carry(p.id, chosen.id, func() { s.judge(w, chosen) })
	}
	return false
}

// judge keeps a write at a candidate until that has won or lost.
func (s *farRegions) judge(w *forwarded, m *machine) {
	switch p := m.process; {
	case p == nil:
	case p.status.Leads && !p.status.Passing:
		s.offer(p, w.request)
		tip := p.tip
		s.carry(p.id, w.at.id, func() { w.verdict = tip })
	case p.status.Chosen == p.name || p.status.Campaigns:
		s.after(ms, func() { s.judge(w, m) })
	}
}

func (s *farRegions) carry(from, to int, arrive func()) {
	if !s.severed[from].has(to) {
		s.after(s.distance[from][to], arrive)
	}
}

// failure is something that befalls a leader, and the longest wait that it may cause.
type failure struct {
	name  string
	limit time.Duration
	// Once three of seven retire, a quorum may need all three regions. Each round trip then takes 180 ms, and a
	// write is under way for up to 240 ms before the failure.
	limitOfFour time.Duration
	struck      func(s *farRegions, leader int) set
	strike      func(s *farRegions, struck set)
}

func justLeader(_ *farRegions, leader int) set { return nodes(leader) }

func cutOff(s *farRegions, struck set) { s.split(struck) }

var failures = []failure{
	{"dies", 380 * ms, 800 * ms, justLeader, func(s *farRegions, struck set) { s.kill(s.pick(struck) + 1) }},
	{"silent", 680 * ms, 1100 * ms, justLeader, cutOff},
	{"region", 1000 * ms, 1400 * ms, func(s *farRegions, leader int) set { return s.in(s.region[leader-1]) }, cutOff},
}

// run strikes the leader. If some voters are to retire, it does so at any moment of that change.
func (f failure) run(voters, retiring int) func(uint64, io.Writer) Result {
	limit := f.limit
	if retiring > 0 {
		limit = f.limitOfFour
	}
	return func(seed uint64, trace io.Writer) Result {
		s := newFarRegions(voters, seed, trace)
		return s.result(catch(func() {
			s.begin()
			target := s.all
			for target.size() > voters-retiring {
				target &^= setOf(s.pick(target))
			}
			leader := s.leader()
			s.takeWrites(target &^ nodes(leader))
			s.runFor(250*ms + s.upTo(50*ms))
			if retiring > 0 {
				s.expect(s.vote(s.node(leader), target), "the vote passes")
				s.runFor(s.upTo(700 * ms))
			}
			struck := f.struck(s, leader)
			if !target.majorityIn(s.all &^ struck) {
				return // nothing is promised
			}
			s.logf("STRIKE %v", struck)
			f.strike(s, struck)
			s.runFor(limit + 300*ms)
			s.recovery = s.worst
			s.expect(s.worst <= limit, "a write waited %v", s.worst)
		}))
	}
}

func TestFailoverBetweenRegions(t *testing.T) {
	for _, f := range failures {
		for _, c := range []struct{ voters, retiring int }{{7, 0}, {13, 0}, {7, 3}} {
			t.Run(fmt.Sprintf("%s-%d-%d", f.name, c.voters, c.retiring), func(t *testing.T) {
				playSome(t, 15, f.run(c.voters, c.retiring))
			})
		}
	}
}

// playSome is playSeeds for runs that are costly: it plays one seed in so many.
func playSome(t *testing.T, oneIn uint64, run func(uint64, io.Writer) Result) {
	playSeeds(t, func(seed uint64, out io.Writer) Result {
		if seed%oneIn != 0 && out == nil {
			return Result{}
		}
		return run(seed, out)
	})
}

// A voter's clock leaves out its own pause. A round trip that spanned one once seemed short, and drew the lead to it.
func TestAPauseShortensNoRoundTrip(t *testing.T) {
	story(t, 7, func(s *stage) {
		threeRegions(s, 180*ms)
		s.runFor(2 * time.Second)
		for range 40 {
			s.pause(s.machine(4), 150*ms)
			s.runFor(170 * ms)
			s.expect(s.node(4).status.Reach >= 180*ms, "n4 takes a majority to be %v away", s.node(4).status.Reach)
		}
	}, sevenMachines)
}

// The default seeds come to 30 minutes for each size.
func TestPoorLinksAndShortStallsCauseNoElection(t *testing.T) {
	for _, voters := range []int{7, 13} {
		t.Run(fmt.Sprint(voters), func(t *testing.T) {
			playSome(t, 15, func(seed uint64, trace io.Writer) Result {
				s := newFarRegions(voters, seed, trace)
				return s.result(catch(func() {
					s.begin()
					s.weather.loss, s.weather.delay = 0.01, 20*ms
					s.load(time.Second)
					leader := s.node(s.leader())
					term := leader.status.Term
					s.repeat(time.Second, func() bool {
						if m := s.machines[oneOf(s.random, leader.id, s.pick(s.all))]; m.pausedUntil+100*ms < s.now {
							s.pause(m, 150*ms)
						}
						return true
					})
					lost := s.runUntil(3*time.Minute, func() bool { return !leader.status.Leads || leader.status.Term != term })
					s.expect(!lost, "the leader is lost at %v", s.now)
				}))
			})
		})
	}
}

// The leader goes silent. Four more voters do so or die, at any time from well before that until its successor is elected.
func TestFailoverToABareMajority(t *testing.T) {
	playSome(t, 15, func(seed uint64, trace io.Writer) Result {
		s := newFarRegions(12, seed, trace)
		return s.result(catch(func() {
			s.begin()
			leader := s.leader()
			left := s.all &^ nodes(leader)
			fail := func(id int, dies bool) {
				if dies {
					s.kill(id + 1)
				} else {
					s.pause(s.machines[id], time.Minute)
				}
			}
			for range 4 {
				id, dies := s.pick(left), s.chance(0.3)
				left &^= setOf(id)
				s.after(s.upTo(1500*ms), func() { fail(id, dies) })
			}
			s.takeWrites(left)
			s.runFor(time.Second)
			fail(leader-1, false)
			s.runFor(3 * time.Second)
			s.recovery = s.worst
			s.expect(s.worst <= 1600*ms, "a write waited %v", s.worst)
		}))
	})
}

// A window that doubled in each round trip would keep the first commit waiting for three.
func TestAFarLaggardThatCommitNeedsGetsAFullWindow(t *testing.T) {
	const trip = 180 * ms
	story(t, 3, func(s *stage) {
		place(s, []int{0, 1, 2}, func(int, int) time.Duration { return trip / 2 })
		s.runFor(3 * time.Second)
		s.block(sentBy(1), sentTo(3), func(l letter) bool { return l.InStream() })
		for range 50 {
			s.offer(s.node(1), s.newRequest(100))
			s.runFor(10 * ms)
		}
		s.until("n2 commits all", func() bool { return s.node(2).status.Commit == s.node(1).status.Size })
		s.free = true
		s.kill(1)
		s.until("n2 leads", func() bool { return s.leader() == 2 })
		size := s.node(2).status.Size
		s.expect(s.runUntil(trip+50*ms, func() bool { return s.node(2).status.Commit >= size }), "a commit in one round trip")
	}, func(w *weather) { w.limits.WindowBytes = 256 << 10 })
}

func TestALaggardCatchesUpWhileThereIsNoLeader(t *testing.T) {
	story(t, 4, func(s *stage) {
		s.block(sentBy(1), sentTo(3), func(l letter) bool { return l.InStream() })
		for range 100 {
			s.offer(s.node(1), s.newRequest(100))
			s.runFor(2 * ms)
		}
		s.settle()
		s.kill(1)
		s.runFor(400 * ms)
		s.expect(s.leader() == 0 && s.node(3).status.Commit > 5000, "n3 has committed %d entries", s.node(3).status.Commit)
		s.recover()
	}, func(w *weather) { w.limits.WindowBytes = 64 << 10 })
}
