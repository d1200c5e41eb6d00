package sim

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/lab/effort"
	"tidewater.example/tidewater/internal/node/consensus"
	"tidewater.example/tidewater/internal/node/replica"
)

// These run on simulated time with the default timing, so they are exact on any machine.

// queueFrom has all that some nodes send wait ever longer, up to 700 ms.
func (s *stage) queueFrom(senders set) {
	for from := range senders.ids() {
		for to := range s.all.ids() {
			s.bend(from, to, func(since time.Duration) time.Duration { return min(2*since, 700*ms) })
		}
	}
}

func TestLongestWaitWhenANodeFails(t *testing.T) {
	effort.Long(t)
	for _, c := range []struct {
		name      string
		fault     func(s *stage)
		limit     time.Duration
		elections int
	}{
		{"leader dies", func(s *stage) { s.kill(1) }, 50 * ms, 1},
		{"leader dies, and the first in line lag", func(s *stage) {
			s.block(sentBy(1), sentTo(2, 3, 4), hasEntries)
			s.runFor(25 * ms)
			s.kill(1)
		}, 100 * ms, 1},
		{"leader goes silent", func(s *stage) { s.isolate(1) }, 600 * ms, 1},
		{"leader goes deaf", func(s *stage) { s.block(sentTo(1)) }, 900 * ms, 1},
		{"leader's links turn slow", func(s *stage) {
			place(s, []int{0, 1, 1, 1, 1, 1, 1}, func(int, int) time.Duration { return 440 * ms })
		}, time.Second, 1}, // as for a silent leader; its resignation alone travels for 440 ms
		{"leader's messages queue", func(s *stage) { s.queueFrom(nodes(1)) }, 100 * ms, 1},
		{"everyone's messages queue", func(s *stage) { s.queueFrom(s.all) }, 100 * ms, 0}, // which a new leader would not cure
		{"leader's disk stalls", func(s *stage) { s.machine(1).syncDelay = time.Hour }, 50 * ms, 1},
		{"leader stops as planned", func(s *stage) { s.input(s.node(1), s.node(1).PassLead) }, 30 * ms, 1},
		{"leader stops as planned, and its heir's disk stalls", func(s *stage) {
			s.tamper(func(l letter) {
				if s.where(func(m *machine) bool { return m.syncDelay > 0 }) == 0 {
					s.machines[l.to].syncDelay = time.Hour
				}
			}, kind(consensus.KindTakeLead))
			s.input(s.node(1), s.node(1).PassLead)
		}, 100 * ms, 1},
		{"leader cannot hear two voters, and two that it hears have slow disks", func(s *stage) {
			s.block(sentBy(2, 3), sentTo(1))
			s.machine(6).syncDelay, s.machine(7).syncDelay = 3*time.Second, 3*time.Second
		}, 700 * ms, 1},
		{"two voters die, and two have slow disks", func(s *stage) { // no other leader could do better
			s.kill(2, 3)
			s.machine(6).syncDelay, s.machine(7).syncDelay = 700*ms, 700*ms
		}, 1500 * ms, 0},
		{"follower dies", func(s *stage) { s.kill(2) }, 10 * ms, 0},
		{"follower's disk stalls", func(s *stage) { s.machine(2).syncDelay = time.Hour }, 10 * ms, 0},
		{"one link drops", func(s *stage) { s.severed[0], s.severed[1] = nodes(2), nodes(1) }, 10 * ms, 0},
	} {
		t.Run(c.name, func(t *testing.T) {
			story(t, 7, func(s *stage) {
				s.free = true
				longestWait := s.load(10 * ms)
				s.runFor(time.Second + 35*ms)
				c.fault(s)
				s.runFor(1500 * ms)
				t.Logf("longest wait %v", longestWait())
				s.expect(longestWait() <= c.limit, "a write waited %v", longestWait())
				s.expect(s.counts["elections"] == 1+c.elections, "%d elections", s.counts["elections"]-1)
			}, func(w *weather) { w.machines = 7 })
		})
	}
}

// place puts each node in a region, given the one-way delays between regions.
func place(s *stage, regions []int, delay func(a, b int) time.Duration) {
	for a, regionA := range regions {
		for b, regionB := range regions {
			if regionA != regionB {
				s.distance[a][b] = delay(min(regionA, regionB), max(regionA, regionB))
			}
		}
	}
}

func TestLongLinksCauseNoElectionAndNoSplitVote(t *testing.T) {
	for _, c := range []struct{ roundTrip, jitter time.Duration }{{80 * ms, 0}, {180 * ms, 0}, {80 * ms, 10 * ms}, {180 * ms, 10 * ms}} {
		roundTrip := c.roundTrip
		// News of the death, and then pre-votes, votes and signatures, each there and back.
		sevenHops := 7*(roundTrip/2+c.jitter) + 10*ms
		t.Run(fmt.Sprint(roundTrip, "+", c.jitter), func(t *testing.T) {
			story(t, 7, func(s *stage) {
				threeRegions(s, roundTrip)
				s.write(1)
				s.runFor(5 * ms)
				began := s.now
				s.save(1)
				s.expect(s.now-began < roundTrip+25*ms, "a write behind another took %v", s.now-began)
				s.expect(s.counts["elections"] == 1, "n1 leads throughout")

				term, began := s.node(1).status.Term, s.now
				s.kill(1)
				s.until("a new leader commits", func() bool { return s.held.term > term })
				t.Logf("failover took %v", s.now-began)
				s.expect(s.held.term == term+1 && s.now-began < sevenHops, "term %d took %v", s.held.term, s.now-began)
			}, func(w *weather) { w.delay = c.jitter })
		})
	}
}

// threeRegions spreads seven nodes over three regions, and lets them measure their links.
func threeRegions(s *stage, roundTrip time.Duration) {
	place(s, []int{0, 1, 2, 0, 1, 2, 0}, func(int, int) time.Duration { return roundTrip / 2 })
	s.free = true
	s.runFor(20 * time.Second)
}

// While TCP finds its pace, the leader's messages fall ever further behind. Another voter's links are as cold.
func TestBurstOverColdLongLinksCausesNoElection(t *testing.T) {
	story(t, 7, func(s *stage) {
		threeRegions(s, 180*ms)
		s.load(50 * ms)
		s.block(kind(consensus.KindBallast), func(l letter) bool {
			s.deliver(s.distance[0][1], l)
			return true
		})
		for range 5 {
			for _, far := range []int{1, 2, 4, 5} {
				s.distance[0][far] += 250 * ms
			}
			s.runFor(100 * ms)
		}
		s.runFor(3 * time.Second)
		s.expect(s.node(1).status.Leads && s.counts["elections"] == 1, "n1 leads throughout")
	})
}

func TestBurstOverIdleLinesCausesNoElection(t *testing.T) {
	s := newStage(7, rand.New(rand.NewPCG(1, 2)), nil, sevenMachines)
	s.layLines()
	s.found()
	s.elect(1)
	s.free = true
	s.runFor(5 * time.Second)
	s.offerLarge(1, 8, 35)
	size := s.node(1).status.Size
	if s.runFor(3 * time.Second); s.counts["elections"] != 1 || s.held.size < size {
		t.Errorf("%d of %d entries are committed after %d elections", s.held.size, size, s.counts["elections"])
	}
}

func TestNewLeaderCommitsABacklogInOneRoundTrip(t *testing.T) {
	story(t, 7, func(s *stage) {
		threeRegions(s, 80*ms)
		s.block(sentBy(1), sentTo(3, 6), hasEntries)
		s.save(1)
		s.kill(1, 4, 7) // so n3 and n6, which lag, are needed
		s.until("a new leader", func() bool { return s.leader() != 0 })
		began, leader := s.now, s.leader()
		var last *entry.Request
		for range 20 {
			last = s.newRequest(100)
			s.offer(s.node(leader), last)
		}
		s.until("the backlog commits", func() bool { return s.committedAt(leader, last) })
		s.expect(s.now-began < 90*ms, "it took %v", s.now-began)
	})
}

func TestLeadSettlesNearestToAMajority(t *testing.T) {
	story(t, 5, func(s *stage) {
		// n1 is far from all. n2 and n3 are 20 ms from n4 and n5, so any of the four would do.
		place(s, []int{0, 1, 1, 2, 2}, func(a, _ int) time.Duration { return []time.Duration{60 * ms, 10 * ms}[a] })
		s.free = true
		s.runFor(time.Minute)
		s.expect(s.leader() > 1 && s.counts["elections"] == 2, "the lead moves once; it moved %d times", s.counts["elections"]-1)
	}, func(w *weather) { w.delay = 8 * ms })
}

func TestStarvedMachineCausesNoElection(t *testing.T) {
	story(t, 5, func(s *stage) {
		s.free = true
		for range 20 {
			stall := s.upTo(3 * time.Second)
			for _, m := range s.machines {
				s.pause(m, stall+s.upTo(250*ms)) // they wake in any order
			}
			s.runFor(stall + 400*ms)
		}
		s.expect(s.counts["elections"] == 1 && s.node(1).status.Leads, "n1 leads throughout")
	})
}

func TestSlowDisksEverywhereStillElectAndKeepALeader(t *testing.T) {
	story(t, 5, func(s *stage) {
		for _, m := range s.machines {
			m.syncDelay = 400 * ms
		}
		s.free = true
		s.load(100 * ms)
		s.runFor(5 * time.Second)
		s.expect(s.counts["elections"] == 1, "no other node would do better")
		s.kill(1)
		term := s.held.term
		s.expect(s.runUntil(4*time.Second, func() bool { return s.held.term > term }), "a new leader commits")
	})
}

func TestOneWriteCostsThreeMessagesForEachFollower(t *testing.T) {
	story(t, 5, func(s *stage) {
		beat := s.record(kind(consensus.KindAck))
		s.until("a heartbeat is answered", func() bool { return len(beat.caught) == 4 })
		sent, began := s.record(kind(consensus.KindAppend, consensus.KindAck)), s.now
		write := s.save(1)
		s.expect(s.now-began <= 2*s.weather.delay+s.weather.syncDelay*5/4, "it took %v: more than a round trip and a sync", s.now-began)
		s.runFor(10 * ms)
		s.expect(s.committedAt(5, write) && len(sent.caught) == 3*4, "%d messages", len(sent.caught))
	})
}

// Otherwise it would give way, spend a campaign on learning the term, and then give way again.
func TestVoterWithoutALeaderLearnsTheTermFromAPreVote(t *testing.T) {
	story(t, 3, func(s *stage) {
		s.settle()
		was := s.node(3).status
		ask := replica.Message{Kind: consensus.KindAskPreVote, Term: was.Term + 1, LastTerm: was.Term, Size: was.Size}
		s.forge(2, 3, ask)
		s.settle()
		s.expect(s.node(3).status.Term == was.Term, "while it hears its leader, a pre-vote changes nothing")
		s.kill(1, 2)
		s.settle()
		s.forge(2, 3, ask)
		s.runFor(ms)
		s.expect(s.node(3).status.Term == ask.Term, "n3 is still in term %d", s.node(3).status.Term)
	})
}

func TestLeaderThatLosesItsLongLinksGivesWayAtOnce(t *testing.T) {
	effort.Medium(t)
	story(t, 7, func(s *stage) {
		threeRegions(s, 180*ms)
		longestWait := s.load(10 * ms)
		s.runFor(time.Second)
		s.kill(6) // so the others need one of its neighbours
		for id := range nodes(2, 3, 5).ids() {
			near, far := s.node(1), s.machines[id].process
			s.severed[0], s.severed[id] = s.severed[0]|setOf(id), nodes(1)
			s.after(100*ms, func() {
				s.input(near, func(now replica.Now) { near.LinkDown(now, far.name) })
				s.input(far, func(now replica.Now) { far.LinkDown(now, near.name) })
			})
		}
		s.runFor(2 * time.Second)
		s.expect(longestWait() < 800*ms, "a write waited %v", longestWait())
	})
}
