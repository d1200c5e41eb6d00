package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"

	"tidewater.example/tidewater/internal/lab/effort"
	"tidewater.example/tidewater/internal/lab/known"
	"tidewater.example/tidewater/internal/node/consensus"
	"tidewater.example/tidewater/internal/node/replica"
)

// In these stories a leader sends its heartbeats, and yet fails the writes.

func (s *stage) expectSavedInTime(n int) {
	began, c := s.now, s.call(s.node(n), s.newRequest(1))
	s.expectTold(c, toldSaved)
	s.expect(s.now-began < promisedWait, "a write at n%d took %v", n, s.now-began)
}

// moveLeadTo1 leaves n2 and n3 reluctant.
func (s *stage) moveLeadTo1() {
	s.elect(2)
	for _, n := range []int{2, 3} {
		s.runFor(time.Second)
		must(s.askToGiveWay(n))
		s.until("the next leads", func() bool { return s.leader() == n%3+1 })
	}
	s.runFor(time.Second)
}

func TestLeaderWhoseReadsHangPassesTheLead(t *testing.T) {
	for _, voters := range []int{3, 5} {
		for _, at := range []int{1, 2} {
			t.Run(fmt.Sprintf("%d voters, writes at n%d", voters, at), func(t *testing.T) {
				story(t, voters, func(s *stage) {
					s.free, s.machine(1).readsHang = true, true
					s.expectSavedInTime(at)
					s.expect(s.node(1).status.Impaired, "n1 sends its clients elsewhere")
					s.runFor(time.Minute)
					s.expect(s.leader() > 1 && s.counts["elections"] == 2, "n%d leads, after %d elections", s.leader(), s.counts["elections"])
				})
			})
		}
	}
}

func TestLeaderLosesTheLeadForAHungReadThoughOtherWritesCommit(t *testing.T) {
	story(t, 3, func(s *stage) {
		s.runFor(time.Second)
		s.load(10 * ms) // these need no read
		s.machine(1).readsHang = true
		s.expectSavedInTime(2)
	})
}

func TestLeaderWhoseHeirsAllFailResigns(t *testing.T) {
	story(t, 3, func(s *stage) {
		s.block(kind(consensus.KindInvite))
		s.free, s.machine(1).readsHang = true, true
		s.expectSavedInTime(2)
	})
}

func TestReadsThatAreSlowEverywhereDoNotSendTheLeadRound(t *testing.T) {
	story(t, 5, func(s *stage) {
		s.free = true
		for range 5 {
			leader := s.machine(s.leader())
			leader.readsHang = true
			s.call(leader.process, s.newRequest(1))
			s.runFor(1500 * ms)
			leader.readsHang = false
			s.runFor(100 * ms)
		}
		s.expect(s.counts["elections"] == 3, "the lead moved %d times", s.counts["elections"]-1)
	})
}

func TestAShortHangOfReadsMovesNothing(t *testing.T) {
	story(t, 3, func(s *stage) {
		s.free = true
		for range 10 {
			s.machine(1).readsHang = true
			c := s.call(s.node(2), s.newRequest(1))
			s.runFor(800 * ms)
			s.machine(1).readsHang = false
			s.expectTold(c, toldSaved)
		}
		s.expect(s.counts["elections"] == 1, "n1 leads throughout")
	})
}

func TestEveryNodeKnowsOfAStallThatNoHeirCanEnd(t *testing.T) {
	story(t, 3, func(s *stage) {
		s.kill(3)
		s.machine(1).readsHang = true
		s.call(s.node(1), s.newRequest(1))
		s.runFor(promisedWait + 200*ms)
		s.expect(s.node(1).Health(promisedWait).ReadWait > promisedWait && s.node(2).Health(promisedWait).LeaderStalls, "both nodes tell of the stall")
		s.machine(1).readsHang = false
		s.settle()
		s.expect(s.node(1).Health(promisedWait).ReadWait == 0 && !s.node(2).Health(promisedWait).LeaderStalls, "and of its end")
	})
}

func TestLeaderWhoseSyncsHangPassesTheLeadToVotersThatGaveWay(t *testing.T) {
	story(t, 3, func(s *stage) {
		s.moveLeadTo1()
		s.machine(1).syncDelay = time.Hour
		longestWait := s.load(10 * ms)
		s.runFor(10 * time.Second)
		s.expect(s.leader() > 1 && longestWait() < promisedWait, "n%d leads, and a write waited %v", s.leader(), longestWait())
	}, func(w *weather) { w.limits.UncommittedBytes = 20 << 10 })
}

func TestLeaderWhoseArchiveHangsLeavesALaggardToAnother(t *testing.T) {
	story(t, 3, func(s *stage) {
		s.kill(3)
		s.longHistory()
		s.machine(1).readsHang = true
		s.restart(3)
		s.free = true
		s.until("n3 catches up", func() bool { return s.node(3).status.Commit == s.held.size })
	})
}

func TestLeaderWhoseArchiveHangsResignsIfCommitNeedsALaggardThatGaveWay(t *testing.T) {
	story(t, 5, func(s *stage) {
		s.runFor(time.Second)
		for _, n := range []int{1, 2, 3} {
			must(s.askToGiveWay(n))
			s.runFor(time.Second)
		}
		s.elect(1)
		missed := s.block(sentTo(2, 3), hasEntries)
		s.longHistory()
		s.runFor(time.Second)
		s.free, s.machine(1).readsHang, missed.lifted = true, true, true
		s.kill(5)
		longestWait := s.load(10 * ms)
		s.runFor(4 * time.Second)
		s.expect(longestWait() < promisedWait, "a write waited %v", longestWait())
	})
}

// n3 has given way, and is needed while it catches up over a long time. No disk is slow.
func TestLeadStaysWhileANeededVoterCatchesUp(t *testing.T) {
	story(t, 5, func(s *stage) {
		s.elect(3)
		s.runFor(time.Second)
		must(s.askToGiveWay(3))
		s.runFor(time.Second)
		s.elect(1)
		missed := s.block(sentTo(3), hasEntries)
		s.longHistory()
		s.kill(4, 5)
		s.free, s.line[0][2], missed.lifted = true, 5000, true
		s.line[1][2] = s.line[0][2]
		began, elections := s.now, s.counts["elections"]
		s.save(1)
		s.expect(s.now-began > promisedWait && s.counts["elections"] == elections, "%d elections in %v", s.counts["elections"]-elections, s.now-began)
	}, oneUnitPerMessage)
}

func TestLeaderThatGivesWayTriesEveryHeir(t *testing.T) {
	story(t, 5, func(s *stage) {
		s.runFor(2 * time.Second)
		s.block(sentBy(2), kind(consensus.KindAskPreVote))
		must(s.askToGiveWay(1))
		s.runFor(time.Second)
		s.expect(s.leader() > 2, "n%d leads", s.leader())
	})
}

func TestLeaderBehindSlowLinksIsReplacedByVotersThatGaveWay(t *testing.T) {
	story(t, 3, func(s *stage) {
		s.moveLeadTo1()
		s.free = true
		s.load(10 * ms)
		for range 4 { // by steps, so that nobody takes it for silent
			for other := 1; other < 3; other++ {
				s.distance[0][other] += 50 * ms
				s.distance[other][0] += 50 * ms
			}
			s.runFor(100 * ms)
		}
		s.runFor(4 * time.Second)
		s.expect(s.leader() > 1, "n%d leads", s.leader())
	})
}

// apart puts each of five voters in a site of its own.
func apart(s *stage, oneWay time.Duration) {
	place(s, []int{0, 1, 2, 3, 4}, func(int, int) time.Duration { return oneWay })
	s.free = true
	s.runFor(10 * time.Second)
}

// narrowLines limits every link that has one of the nodes at an end.
func (s *stage) narrowLines(rate int, numbers ...int) {
	for a := range nodes(numbers...).ids() {
		for b := range s.all.ids() {
			s.line[a][b], s.line[b][a] = rate, rate
		}
	}
}

// heavyLoad offers the leader 1,500 writes a second. The result tells for how long the log has been uncommitted at worst.
func (s *stage) heavyLoad(length time.Duration) (worst time.Duration) {
	type offered struct {
		at, size uint64
	}
	var waiting []offered
	for end := s.now + length; s.now < end; s.runFor(20 * ms) {
		for len(waiting) > 0 && s.held.size >= waiting[0].size {
			waiting = waiting[1:]
		}
		if len(waiting) > 0 {
			worst = max(worst, s.now-time.Duration(waiting[0].at))
		}
		if n := s.leader(); n != 0 && s.running(n-1) != nil {
			s.offer(s.node(n), s.newRequest(30))
			waiting = append(waiting, offered{uint64(s.now), s.node(n).status.Size})
		}
	}
	return worst
}

func TestLeaderWithANarrowLineOfItsOwnResigns(t *testing.T) {
	effort.Medium(t)
	for _, oneWay := range []time.Duration{0, 20 * ms, 80 * ms} {
		t.Run(oneWay.String(), func(t *testing.T) {
			story(t, 5, func(s *stage) {
				apart(s, oneWay)
				s.narrowLines(30_000, 1)
				worst := s.heavyLoad(6 * time.Second)
				s.expect(s.leader() > 1 && s.counts["elections"] == 2 && worst < promisedWait, "n%d leads after %d elections, and a write waited %v", s.leader(), s.counts["elections"], worst)
			})
		})
	}
}

func TestLeaderWhoseWordsWaitBehindItsEntriesIsOusted(t *testing.T) {
	effort.Medium(t)
	story(t, 5, func(s *stage) {
		apart(s, 0)
		s.narrowLines(30_000, 1)
		s.oneLane = true
		var impaired bool
		s.after(promisedWait, func() { impaired = s.leader() > 1 && s.node(1).status.Impaired })
		s.heavyLoad(4 * time.Second)
		s.expect(impaired && s.counts["elections"] == 2, "n%d leads after %d elections; in time: %v", s.leader(), s.counts["elections"], impaired)
	})
}

func TestLeadLeavesASiteWhoseLineIsNarrow(t *testing.T) {
	for _, c := range []struct {
		voters  int
		site    set
		oneLane bool
	}{{5, nodes(1, 2), false}, {5, nodes(1, 2), true}, {7, nodes(1, 2, 3), false}} {
		t.Run(fmt.Sprintf("%d voters, one lane: %v", c.voters, c.oneLane), func(t *testing.T) {
			story(t, c.voters, func(s *stage) {
				s.free, s.oneLane = true, c.oneLane
				s.runFor(10 * time.Second)
				for a := range c.site.ids() {
					for b := range s.all.ids() {
						if !c.site.has(b) {
							s.line[a][b], s.line[b][a] = 30_000, 30_000
						}
					}
				}
				s.heavyLoad(promisedWait)
				s.expect(s.leader() > 0 && !c.site.has(s.leader()-1), "n%d leads", s.leader())
				s.heavyLoad(3 * time.Second)
				s.expect(s.counts["elections"] == 2, "the lead moved %d times", s.counts["elections"]-1)
			})
		})
	}
}

func TestLeaderThatOneVoterAloneOustsIsFollowedAgain(t *testing.T) {
	story(t, 5, func(s *stage) {
		s.free = true
		s.forge(2, 3, replica.Message{Kind: consensus.KindOust, Term: s.node(1).status.Term})
		s.settle()
		s.expect(s.node(3).status.Leader == "", "n3 gives n1 up")
		s.runFor(time.Second)
		s.expect(s.node(3).status.Leader == "n1" && s.counts["elections"] == 1, "n3 follows %q", s.node(3).status.Leader)
	})
}

func TestLinesThatAreAllNarrowCauseNoElection(t *testing.T) {
	effort.Medium(t)
	story(t, 5, func(s *stage) {
		apart(s, 20*ms)
		s.narrowLines(30_000, 1, 2, 3, 4, 5)
		ballast := s.record(kind(consensus.KindBallast))
		s.heavyLoad(6 * time.Second)
		s.expect(s.counts["elections"] == 1 && len(ballast.caught) > 0 && len(ballast.caught) <= 3*3*8, "%d elections, %d pieces of ballast", s.counts["elections"], len(ballast.caught))
		trials := map[time.Duration]bool{} // by when each began
		for _, l := range ballast.caught {
			trials[l.SentAt] = true
		}
		s.expect(len(trials) <= 3, "%d trials", len(trials))
		encoder, err := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1))
		must(err)
		piece := ballast.caught[0].Ballast
		s.expect(len(encoder.EncodeAll(piece, nil)) >= len(piece), "a link that compresses carries all of the ballast")
	})
}

func TestLinesThatAllWidenDuringATrialCauseNoElection(t *testing.T) {
	effort.Long(t)
	story(t, 5, func(s *stage) {
		apart(s, 20*ms)
		began, narrow, rate := s.now, 10_000, 10_000
		for n := 2; n <= 5; n++ {
			queue := s.block(sentBy(1), sentTo(n), func(l letter) bool { return l.InStream() })
			var carry func()
			carry = func() {
				took := ms
				if len(queue.caught) > 0 {
					took = time.Duration(len(queue.caught[0].Append(nil))) * time.Second / time.Duration(rate)
					s.deliver(20*ms, queue.caught[0])
					queue.caught = queue.caught[1:]
				}
				s.after(took, carry)
			}
			carry()
		}
		s.block(kind(consensus.KindBallast), func(l letter) bool {
			if s.now-began > 6*time.Second {
				rate = 50 * narrow
				s.deliver(200*ms, l)
			}
			return true
		})
		s.heavyLoad(10 * time.Second)
		s.expect(rate > narrow && s.counts["elections"] == 1, "the lead moved %d times", s.counts["elections"]-1)
	}, func(w *weather) { w.limits.MessageBytes = 1 })
}

// lengthen adds to each way that has one of the nodes at an end.
func (s *stage) lengthen(by time.Duration, ends set) {
	for a := range s.all.ids() {
		for b := range s.all.ids() {
			if a != b && (ends.has(a) || ends.has(b)) {
				s.distance[a][b] += by
			}
		}
	}
}

func TestLongerRoutesCauseNoElection(t *testing.T) {
	effort.Medium(t)
	for name, c := range map[string]struct {
		ends set
		by   time.Duration
		cut  bool // the leader's links slow down for a second, until they find that it does not help
	}{
		"all":             {ends: nodes(1, 2, 3, 4, 5), by: 94 * ms},
		"all, with a cut": {ends: nodes(1, 2, 3, 4, 5), by: 50 * ms, cut: true},
		"all, by more":    {ends: nodes(1, 2, 3, 4, 5), by: 110 * ms},
		"the leader's":    {ends: nodes(1), by: 80 * ms},
	} {
		t.Run(name, func(t *testing.T) {
			story(t, 5, func(s *stage) {
				apart(s, 6*ms)
				s.heavyLoad(time.Second)
				if s.lengthen(c.by, c.ends); c.cut {
					s.narrowLines(30_000, 1)
					s.after(time.Second, func() { s.narrowLines(0, 1) })
				}
				s.heavyLoad(4 * time.Second)
				s.expect(s.counts["elections"] == 1, "the lead moved")
			})
		})
	}
}

// The leader's links are busy with their backlog, and take two seconds to find the new room.
func TestLinesThatWidenLastAtTheLeaderCauseNoElection(t *testing.T) {
	effort.Medium(t)
	for _, oneLane := range []bool{false, true} {
		t.Run(fmt.Sprint("one lane: ", oneLane), func(t *testing.T) {
			story(t, 5, func(s *stage) {
				apart(s, 20*ms)
				s.narrowLines(50_000, 1, 2, 3, 4, 5)
				s.oneLane = oneLane
				s.heavyLoad(2 * time.Second)
				s.narrowLines(0, 2, 3, 4, 5)
				s.narrowLines(50_000, 1)
				s.freeAt = [maxMachines][maxMachines]time.Duration{0: s.freeAt[0]}
				s.heavyLoad(2 * time.Second)
				s.narrowLines(0, 1)
				s.heavyLoad(4 * time.Second)
				s.expect(s.counts["elections"] == 1, "the lead moved")
			})
		})
	}
}

func TestAFirstTrialDecidesThoughItsRequestWaitedInThePath(t *testing.T) {
	story(t, 5, func(s *stage) {
		apart(s, 20*ms)
		s.narrowLines(30_000, 1)
		s.block(sentBy(1), func(l letter) bool {
			if l.Trial > 0 {
				s.deliver(1100*ms, l)
				beat := *l.Message
				beat.Trial, beat.Traits = 0, 0
				s.deliver(20*ms, letter{l.from, l.to, &beat})
			}
			return l.Trial > 0
		})
		s.heavyLoad(3 * time.Second)
		s.expect(s.leader() > 1, "n%d leads", s.leader())
	})
}

func TestLeaderWhoseLineAloneStaysNarrowResigns(t *testing.T) {
	effort.Medium(t)
	story(t, 5, func(s *stage) {
		apart(s, 20*ms)
		s.narrowLines(30_000, 1)
		lost := s.block(kind(consensus.KindBallast))
		s.heavyLoad(time.Second)
		lost.lifted = true
		s.heavyLoad(7 * time.Second)
		s.expect(s.leader() > 1 && s.counts["elections"] == 2, "n%d leads after %d elections", s.leader(), s.counts["elections"])
	})
}

// Entries are late for a moment, which brings a trial about. The leader then answers no ping for a while.
func TestLeaderThatHesitatesDuringATrialIsNotOusted(t *testing.T) {
	for name, hesitate := range map[string]func(*stage){
		"paused": func(s *stage) { s.pause(s.machine(1), 300*ms) },
		"busy": func(s *stage) {
			held := s.block(sentTo(1), kind(consensus.KindPing))
			s.after(400*ms, func() { s.release(held) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			story(t, 5, func(s *stage) {
				apart(s, 0)
				s.narrowLines(30_000, 1)
				asked := false
				s.tamper(func(l letter) {
					if l.Trial > 0 && !asked {
						asked = true
						s.narrowLines(0, 1)
						s.after(0, func() { hesitate(s) })
					}
				}, sentBy(1))
				s.heavyLoad(3 * time.Second)
				s.expect(asked && s.counts["elections"] == 1, "a trial was asked for: %v; the lead moved %d times", asked, s.counts["elections"]-1)
			})
		})
	}
}

// Ballast passes every link at once, and entries pass none.
func TestTrialsThatMisleadCostTwoElectionsAtMost(t *testing.T) {
	effort.Medium(t)
	story(t, 5, func(s *stage) {
		apart(s, 20*ms)
		s.narrowLines(30_000, 1, 2, 3, 4, 5)
		s.block(kind(consensus.KindBallast), func(l letter) bool { s.deliver(20*ms, l); return true })
		s.heavyLoad(12 * time.Second)
		s.expect(s.counts["elections"] <= 3, "the lead moved %d times", s.counts["elections"]-1)
	})
}

// Each append takes the followers a long time, as on a crowded machine.
func TestBusyFollowersDoNotPassForANarrowLine(t *testing.T) {
	story(t, 5, func(s *stage) {
		apart(s, 0)
		var free [maxMachines]time.Duration
		s.block(sentBy(1), hasEntries, func(l letter) bool {
			p := s.machines[l.to].process
			m, err := replica.Decode(l.Append(nil))
			must(err)
			free[l.to] = max(free[l.to], s.now)
			m.Arrived = free[l.to] - p.began
			free[l.to] += time.Duration(len(l.Entries)) * 2 * ms
			s.after(free[l.to]-s.now, func() { s.input(p, func(now replica.Now) { p.Step(now, "n1", m) }) })
			return true
		})
		ballast := s.record(kind(consensus.KindBallast))
		worst := s.heavyLoad(3 * time.Second)
		s.expect(worst > time.Second && s.counts["elections"] == 1 && len(ballast.caught) == 0, "%d elections, %d pieces of ballast, and a wait of %v", s.counts["elections"], len(ballast.caught), worst)
	})
}

// One answer to a ping is seconds late, just before the lead is passed. The word to stand is then lost.
func TestOneLateAnswerDoesNotHaltWritesForAnHeir(t *testing.T) {
	story(t, 3, func(s *stage) {
		s.runFor(2 * time.Second)
		held := s.block(sentBy(2), sentTo(1), kind(consensus.KindPong))
		s.runFor(4 * time.Second)
		held.caught = held.caught[:1]
		s.release(held)
		s.runFor(ms)
		lost, longestWait := s.block(kind(consensus.KindTakeLead)), s.load(10*ms)
		must(s.askToGiveWay(1))
		s.until("the heir is told to stand", func() bool { return len(lost.caught) > 0 })
		lost.lifted = true
		s.runFor(5 * time.Second)
		s.expect(longestWait() < promisedWait, "a write waited %v", longestWait())
	})
}

// Remoteness stops counting 1.5 s after the leader was last heard. A candidate that took a better rank than it had told
// its rivals would stand together with one that took itself for the best.
func TestCandidateKeepsTheRankThatItHasToldItsRivals(t *testing.T) {
	story(t, 3, func(s *stage) {
		s.tamper(func(l letter) { l.Reach = 0 }, kind(consensus.KindAck))
		place(s, []int{0, 1, 1}, func(int, int) time.Duration { return 40 * ms })
		s.runFor(10 * time.Second)
		var heardAt time.Duration
		s.tamper(func(letter) { heardAt = s.now + 40*ms }, sentBy(1), sentTo(2), kind(consensus.KindAppend))
		s.runFor(100 * ms)
		s.kill(1)
		s.free = true
		s.block(sentBy(3), kind(consensus.KindAskPreVote))
		held := s.block(kind(consensus.KindPreVote))
		told, asked := s.record(sentBy(2), kind(consensus.KindAskPreVote)), s.record(sentBy(2), kind(consensus.KindAskVote))
		s.runFor(heardAt + 1501*ms - s.now)
		rank := told.caught[len(told.caught)-1].Remoteness
		s.release(held)
		s.until("n2 stands", func() bool { return len(asked.caught) > 0 })
		s.expect(rank > 0 && asked.caught[0].Remoteness == rank, "it said %d, and stood with %d", rank, asked.caught[0].Remoteness)
	})
}

// The others' lines would carry the load, but do not pass the trial.
func TestLeaderLeavesANarrowLineForOnesThatJustCarryTheLoad(t *testing.T) {
	effort.Medium(t)
	story(t, 5, func(s *stage) {
		apart(s, 20*ms)
		s.narrowLines(110_000, 2, 3, 4, 5)
		s.narrowLines(40_000, 1)
		known.Bug(t, "narrow-leader-little-wider", func() error {
			return known.Excess("the longest wait", s.heavyLoad(10*time.Second), promisedWait, 4500*ms)
		})
	})
}

// The others' lines carry the load, but are not four times as wide.
func TestLeaderLeavesANarrowLineForOnesThatAreALittleWider(t *testing.T) {
	effort.Medium(t)
	story(t, 5, func(s *stage) {
		apart(s, 20*ms)
		s.narrowLines(150_000, 2, 3, 4, 5)
		s.narrowLines(40_000, 1)
		worst := s.heavyLoad(10 * time.Second)
		s.expect(worst <= promisedWait, "a write waited %v", worst)
	})
}

// The request for a trial would wait in the full path, and the trial and the election each take round trips.
func TestLeaderLeavesANarrowLineInTimeOnLongLinks(t *testing.T) {
	story(t, 5, func(s *stage) {
		apart(s, 80*ms)
		s.narrowLines(30_000, 1)
		s.oneLane = true
		s.heavyLoad(promisedWait)
		s.expect(s.leader() > 1, "no other voter leads after %v", promisedWait)
	})
}

// On a crowded machine entries wait for a processor, wherever they are. That looks like a queue in the links. A leader that
// stops for 110 ms at a time is excused for three times that, and TestALeadersHiccupsExcuseNoDelayThatIsFarLonger has the rest.
func TestNodesThatAreShortOfTimeBlameNoLine(t *testing.T) {
	for name, starved := range map[string]set{"leader": nodes(1), "followers": nodes(2, 3, 4, 5)} {
		t.Run(name, func(t *testing.T) {
			story(t, 5, func(s *stage) {
				apart(s, 0)
				s.oneLane = true
				var starve func()
				starve = func() {
					for id := range starved.ids() {
						s.pause(s.machines[id], 110*ms)
					}
					s.after(400*ms, starve)
				}
				if starved.has(0) {
					starve()
					for other := 1; other < 5; other++ {
						s.bend(0, other, func(since time.Duration) time.Duration { return min(since/2, 330*ms) })
					}
				} else {
					s.narrowLines(30_000, 1)
					s.after(500*ms, starve) // they were idle when the trial was asked for
				}
				s.heavyLoad(3 * time.Second)
				s.expect(s.counts["elections"] == 1, "the lead moved")
			})
		})
	}
}

// Its pauses excuse nothing here, since the line holds writes for seconds. But no further election may follow.
func TestALeaderThatIsShortOfTimeOnAFarTooNarrowLineCostsOneElection(t *testing.T) {
	story(t, 5, func(s *stage) {
		apart(s, 0)
		s.narrowLines(30_000, 1)
		s.oneLane = true
		var starve func()
		starve = func() {
			s.pause(s.machines[0], 110*ms)
			s.after(400*ms, starve)
		}
		starve()
		s.heavyLoad(3 * time.Second)
		s.expect(s.counts["elections"] == 2 && s.leader() > 1, "n%d leads after %d elections", s.leader(), s.counts["elections"])
	})
}
