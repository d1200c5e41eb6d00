package sim

import (
	"io"
	"math/rand/v2"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/node/consensus"
	"tidewater.example/tidewater/internal/node/replica"
)

// Elections while some voters' connections close again and again.

// reset closes a node's connections, and loses what is on its way. Each opens again after the given time and
// the given number of its round trips, unless it has been reset meanwhile.
func (s *stage) reset(n int, closed time.Duration, trips int) {
	near := s.node(n)
	s.logf("%s has its connections reset", near.name)
	s.era[near.id]++
	for id := range (s.all &^ nodes(n)).ids() {
		far, era := s.machines[id].process, s.eraOf(near.id, id)
		s.sever(nodes(n), setOf(id))
		if far != nil {
			s.input(near, func(now replica.Now) { near.LinkDown(now, far.name) })
			s.input(far, func(now replica.Now) { far.LinkDown(now, near.name) })
		}
		s.after(closed+time.Duration(trips)*(s.distance[near.id][id]+s.distance[id][near.id]), func() {
			if era != s.eraOf(near.id, id) {
				return
			}
			s.severed[near.id] &^= setOf(id)
			s.severed[id] &^= nodes(n)
			if far := s.machines[id].process; far != nil {
				s.input(near, func(replica.Now) { near.LinkUp(far.name) })
				s.input(far, func(replica.Now) { far.LinkUp(near.name) })
			}
		})
	}
}

// It has the best log, and its links are back before the others can stand. They are likely to close again.
func TestNodeThatLostItsConnectionsLetsTheOthersElect(t *testing.T) {
	for _, reset := range []int{1, 4} {
		t.Run(nameOf(reset-1), func(t *testing.T) {
			story(t, 7, func(s *stage) {
				threeRegions(s, 180*ms)
				s.block(sentBy(1), func(l letter) bool { return l.to != reset-1 }, hasEntries)
				s.write(1)
				s.runFor(5 * ms)
				if reset != 1 {
					s.kill(1)
					s.runFor(91 * ms) // until all have noticed
				}
				s.reset(reset, 60*ms, 0)
				term := s.held.term
				s.until("a new leader commits", func() bool { return s.held.term > term })
				s.expect(s.leader() != reset, "n%d is elected", reset)
			}, sevenMachines)
		})
	}
}

// Its new connections have held for three round trips when the others begin to campaign.
func TestVotersShunANodeWhoseConnectionsClosedOfLate(t *testing.T) {
	story(t, 7, func(s *stage) {
		threeRegions(s, 80*ms)
		s.write(1)
		s.reset(1, 10*ms, 2) // so it alone holds that write
		early := s.block(kind(consensus.KindPreVote))
		s.runFor(500 * ms)
		early.lifted = true
		s.expectNewLeader(25*ms + 3*80*ms + 20*ms)
		s.expect(s.leader() != 1, "n1 is elected")
	}, sevenMachines)
}

func TestNodeWhoseConnectionsClosedWinsAtOnceIfItIsNeeded(t *testing.T) {
	story(t, 7, func(s *stage) {
		threeRegions(s, 80*ms)
		s.kill(2, 3, 4)
		s.write(1)
		s.reset(1, 60*ms, 2)
		s.expectNewLeader(60*ms + 2*80*ms + 3*80*ms + 20*ms)
	}, sevenMachines)
}

// n3 is in touch, and cannot vote.
func TestVoterDoesNotCountOnAnUnconfirmedOneToReplaceAShakyNode(t *testing.T) {
	story(t, 3, func(s *stage) {
		s.block(sentBy(1), sentTo(2, 3), hasEntries)
		s.restore(3, emptyImage())
		s.runFor(2 * time.Second)
		s.write(1)
		s.free = true
		s.reset(1, 60*ms, 0)
		s.filters = nil
		s.expectNewLeader(100 * ms)
	})
}

func TestVotersDoNotWaitForACandidateWhoseConnectionCloses(t *testing.T) {
	story(t, 7, func(s *stage) {
		threeRegions(s, 180*ms)
		s.kill(1)
		votes := s.record(kind(consensus.KindVote))
		s.until("all have voted", func() bool { return len(votes.caught) == 5 })
		s.kill(votes.caught[0].to + 1)
		term := s.held.term
		s.expect(s.runUntil(90*ms+3*180*ms+40*ms, func() bool { return s.held.term > term }), "a new leader commits in time")
	}, sevenMachines)
}

func TestLeadIsNotPassedToANodeWhoseConnectionsClosedOfLate(t *testing.T) {
	story(t, 3, func(s *stage) {
		s.runFor(time.Second) // or it would pass for a restart
		s.reset(2, ms, 0)
		s.settle()
		s.input(s.node(1), s.node(1).PassLead)
		s.settle()
		s.expect(s.leader() == 3, "n%d leads", s.leader())
	})
}

func TestRandomResets(t *testing.T) { playSeeds(t, runWithResets, "elections") }

// runWithResets resets the connections of the leader and up to two others of seven voters, each up to a second apart.
// In half of the runs the other four are killed meanwhile, and start again. It times the oldest that the newest write grows.
func runWithResets(seed uint64, trace io.Writer) Result {
	s := newStage(7, rand.New(rand.NewPCG(seed, 1)), trace, sevenMachines)
	s.free = true
	if s.chance(0.5) {
		s.drawRegions()
	} else {
		oneWay := oneOf(s.random, ms, 40*ms, 40*ms)
		place(s, []int{0, 1, 2, 0, 1, 2, 0}, func(int, int) time.Duration { return oneWay })
	}
	violation := catch(func() {
		failing := nodes(s.leaderUnderLoad(1500 * ms))
		for range oneOf(s.random, 0, 1, 2, 2) {
			failing |= setOf(s.pick(s.all &^ failing))
		}
		for id := range failing.ids() {
			s.repeat(500*ms, func() bool { s.reset(id+1, 10*ms, 2); return true })
		}
		if s.chance(0.5) {
			s.runFor(s.upTo(time.Second))
			var killed set
			for killed.size() < 4 {
				killed |= setOf(s.pick(s.all &^ failing))
			}
			for id := range killed.ids() {
				s.kill(id + 1)
			}
			s.runFor(s.upTo(1500 * ms))
			for id := range killed.ids() {
				s.runFor(s.upTo(200 * ms))
				s.restart(id + 1)
			}
		}
		s.timeWrites(4 * time.Second)
	})
	return s.result(violation)
}

// timeWrites runs on, and holds to the promise the greatest age that the newest committed write reaches.
func (s *stage) timeWrites(length time.Duration) {
	began := epoch.Add(s.now)
	s.runUntil(length, func() bool {
		s.recovery = max(s.recovery, time.Duration(epoch.Add(s.now)-max(s.held.writtenAt, began))*ms)
		return false
	})
	if s.recovery > promisedWait {
		fail("two-seconds", "a write waited %v", s.recovery)
	}
}

// The leader is in the only sound majority, and the others may each take themselves for a quorum without it.
func TestANeededLeaderWhoseConnectionsCloseIsBackInTime(t *testing.T) {
	playSome(t, 15, func(seed uint64, trace io.Writer) Result {
		s := newStage(7, rand.New(rand.NewPCG(seed, 1)), trace, sevenMachines)
		s.free = true
		s.drawRegions()
		return s.result(catch(func() {
			leader := s.leaderUnderLoad(1500 * ms)
			sound := nodes(leader)
			for sound.size() < 4 {
				sound |= setOf(s.pick(s.all &^ sound))
			}
			for a := range (s.all &^ sound).ids() {
				for b := range (s.all &^ nodes(leader)).ids() {
					if a != b && s.chance(0.6) {
						s.sever(setOf(a), setOf(b))
					}
				}
			}
			s.runFor(s.upTo(2 * time.Second))
			s.reset(leader, s.upTo(100*ms), 2)
			s.timeWrites(4 * time.Second)
		}))
	})
}
